"""An event subprocess completes under the first release, and a compensation is thrown after the upgrade and a migration."""
from lib import *

undone = ('<boundaryEvent id="b" attachedToRef="book"><compensateEventDefinition/></boundaryEvent>'
          + element("serviceTask", "undo", extensions('<zeebe:taskDefinition type="undo"/>'), 'isForCompensation="true"')[1]
          + '<association id="a" sourceRef="b" targetRef="undo"/>')
soon = element("startEvent", "s1", "<timerEventDefinition><timeDuration>PT0.1S</timeDuration></timerEventDefinition>", 'isInterrupting="false"')
aside = element("subProcess", "aside", extensions('<zeebe:ioMapping><zeebe:input source="=7" target="room"/></zeebe:ioMapping>')
                + chain(soon, job("book"), end("e1")) + undone, 'triggeredByEvent="true"')[1]
c = OldCluster()
source = model(process("p", chain(start(), job("pay"), element("intermediateThrowEvent", "t", "<compensateEventDefinition/>"), end()), aside))
c.deploy(source)
complete = lambda kind: c.must("POST", f"/v2/jobs/{c.job(kind)['jobKey']}/completion", {})
state = lambda key: c.must("GET", f"/api/v1/instances/{key}")["state"]
thrown_before = c.start("p")
complete("book")
complete("pay")
key = c.start("p")
complete("book")
for n in range(3 * ("HAS_SNAPSHOT" in globals())):
    c.must("PUT", f"/v2/element-instances/{key}/variables", {"variables": {"text": str(n) * 20_000 * (n < 2)}})
if "IS_MIGRATED_BEFORE" in globals():
    c.deploy(source + "<!-- A version in between. -->")
    between = until(8, lambda: c.must("POST", "/v2/process-definitions/search", {"filter": {"version": 2}})["items"])[0]["processDefinitionKey"]
    c.must("POST", f"/v2/process-instances/{key}/migration", {"targetProcessDefinitionKey": between, "mappingInstructions": [{"sourceElementId": id, "targetElementId": id} for id in ("pay", "s1")]})
c.upgrade()
assert state(thrown_before) == "COMPLETED"
c.deploy(source + "<!-- The second version. -->")
latest = until(8, lambda: c.must("POST", "/v2/process-definitions/search", {"filter": {"version": 2 + ("IS_MIGRATED_BEFORE" in globals())}})["items"])[0]["processDefinitionKey"]
c.must("POST", f"/v2/process-instances/{key}/migration", {"targetProcessDefinitionKey": latest, "mappingInstructions": [], "mapUnchanged": True})
complete("pay")
jobs = [e["elementId"] for e in c.events(key, "JOB_CREATED")]
assert c.events(key, "COMPENSATION_THROWN")
if "undo" in jobs:
    c.upgrade()  # It folds the journal anew.
    handler = c.job("undo")
    assert handler["variables"]["room"] == 7, handler
    c.must("POST", f"/v2/jobs/{handler['jobKey']}/completion", {})
    assert state(key) == "COMPLETED"
verdict("undo" not in jobs, f"the instance has had the jobs {jobs}")
