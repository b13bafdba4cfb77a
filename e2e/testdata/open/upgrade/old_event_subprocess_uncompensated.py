"""An event subprocess completes under the first release, and a compensation is thrown after the upgrade."""
from lib import *

undone = ('<boundaryEvent id="b" attachedToRef="book"><compensateEventDefinition/></boundaryEvent>'
          + element("serviceTask", "undo", extensions('<zeebe:taskDefinition type="undo"/>'), 'isForCompensation="true"')[1]
          + '<association id="a" sourceRef="b" targetRef="undo"/>')
soon = element("startEvent", "s1", "<timerEventDefinition><timeDuration>PT0.1S</timeDuration></timerEventDefinition>", 'isInterrupting="false"')
aside = element("subProcess", "aside", chain(soon, job("book"), end("e1")) + undone, 'triggeredByEvent="true"')[1]
c = OldCluster()
c.deploy(model(process("p", chain(start(), job("pay"), element("intermediateThrowEvent", "t", "<compensateEventDefinition/>"), end()), aside)))
key = c.start("p")
c.must("POST", f"/v2/jobs/{c.job('book')['jobKey']}/completion", {})
c.upgrade()
c.must("POST", f"/v2/jobs/{c.job('pay')['jobKey']}/completion", {})
jobs = [e["elementId"] for e in c.events(key, "JOB_CREATED")]
assert c.events(key, "COMPENSATION_THROWN")
verdict("undo" not in jobs, f"the instance has had the jobs {jobs}")
