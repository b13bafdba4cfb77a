"""A subprocess with a local variable completes under the first release, and is compensated after the upgrade."""
from lib import *


def undone(activity):
    return (f'<boundaryEvent id="b_{activity}" attachedToRef="{activity}"><compensateEventDefinition/></boundaryEvent>'
            + element("serviceTask", f"undo_{activity}", extensions(f'<zeebe:taskDefinition type="undo_{activity}"/>'), 'isForCompensation="true"')[1]
            + f'<association id="a_{activity}" sourceRef="b_{activity}" targetRef="undo_{activity}"/>')


def complete(*kinds):
    for kind in kinds:
        c.must("POST", f"/v2/jobs/{c.job(kind)['jobKey']}/completion", {})


booking = element("subProcess", "booking", extensions('<zeebe:ioMapping><zeebe:input source="=&quot;Ritz&quot;" target="hotel"/></zeebe:ioMapping>')
                  + chain(start("s1"), job("book"), end("e1")) + undone("book"))
c = OldCluster()
c.deploy(model(process("p", chain(start(), job("plan"), booking, job("pay"), element("intermediateThrowEvent", "t", "<compensateEventDefinition/>"), end()), undone("plan"))))
compensated = c.start("p")
complete("plan", "book", "pay", "undo_book", "undo_plan")
compensating = c.start("p")
complete("plan", "book", "pay")
begun = c.job("undo_book")
key = c.start("p")
complete("plan", "book")
for n in range(3 * ("HAS_SNAPSHOT" in globals())):
    c.must("PUT", f"/v2/element-instances/{key}/variables", {"variables": {"text": str(n) * 20_000 * (n < 2)}})
c.upgrade()
assert c.must("GET", f"/api/v1/instances/{compensated}")["state"] == "COMPLETED"
c.must("POST", f"/v2/jobs/{begun['jobKey']}/completion", {"variables": {"hotel": "refunded"}})
assert c.must("GET", f"/api/v1/instances/{compensating}")["variables"] == {"hotel": "refunded"}, "a running handler has lost its result"
complete("pay")
seen = c.job("undo_book")["variables"]
verdict(seen.get("hotel") != "Ritz", f"the handler sees {seen}")
