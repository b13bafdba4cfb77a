"""A subprocess with a local variable completes under the first release, and is compensated after the upgrade."""
from lib import *

booking = element("subProcess", "booking", extensions('<zeebe:ioMapping><zeebe:input source="=&quot;Ritz&quot;" target="hotel"/></zeebe:ioMapping>')
                  + chain(start("s1"), job("book"), end("e1"))
                  + '<boundaryEvent id="b" attachedToRef="book"><compensateEventDefinition/></boundaryEvent>'
                  + element("serviceTask", "undo", extensions('<zeebe:taskDefinition type="undo"/>'), 'isForCompensation="true"')[1]
                  + '<association id="a" sourceRef="b" targetRef="undo"/>')
c = OldCluster()
c.deploy(model(process("p", chain(start(), booking, job("pay"), element("intermediateThrowEvent", "t", "<compensateEventDefinition/>"), end()))))
c.start("p")
c.must("POST", f"/v2/jobs/{c.job('book')['jobKey']}/completion", {})
c.upgrade()
c.must("POST", f"/v2/jobs/{c.job('pay')['jobKey']}/completion", {})
seen = c.job("undo")["variables"]
verdict(seen.get("hotel") != "Ritz", f"the handler sees {seen}")
