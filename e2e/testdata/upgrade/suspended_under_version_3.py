"""Under cluster version 3, a suspended instance queues a result, is repaired, and is owed two messages without a time to live."""
import subprocess

from lib import *

message = lambda name: f'<message id="m_{name}" name="{name}">' + extensions('<zeebe:subscription correlationKey="=ref"/>') + "</message>"
catch = lambda name: element("intermediateCatchEvent", name, f'<messageEventDefinition messageRef="m_{name}"/>')
c = OldCluster(release="-v3")
c.deploy(model(message("a"), message("b"), process("p", chain(start(), job("book"), catch("a"), catch("b"), job("ship"), end()))))
key = c.start("p")
booking = c.job("book")
c.must("POST", f"/v2/process-instances/{key}/suspension", {})
c.must("POST", f"/v2/jobs/{booking['jobKey']}/completion", {"variables": {"ref": "k", "n": 1}})
for name in "ab":
    c.must("POST", "/v2/messages/publication", {"name": name, "correlationKey": "k"})
c.must("PUT", f"/v2/element-instances/{key}/variables", {"variables": {"n": 2}})
assert len(c.events(key, "INPUT_QUEUED")) == 1
listed = subprocess.check_output([NEW, "instances", "--state", "suspended", "--address", f"127.0.0.1:{c.http(0)}"], text=True)
assert str(key) in listed, listed
c.upgrade()
thawed = until(10, lambda: len(c.events(key, "JOB_CREATED")) == 2)
handed_out = c.must("POST", "/v2/jobs/activation", {"type": "ship", "timeout": 60000, "maxJobsToActivate": 1, "requestTimeout": 1500})["jobs"]
state = c.must("GET", f"/api/v1/instances/{key}")["state"]
c.must("POST", f"/v2/process-instances/{key}/resumption", {})
seen = c.job("ship")["variables"]
verdict(not thawed or bool(handed_out) or state != "SUSPENDED" or seen["n"] != 2, f"thawed: {thawed}, state: {state}, jobs meanwhile: {handed_out}, the next job sees {seen}")
