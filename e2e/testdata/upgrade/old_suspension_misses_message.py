"""A suspended instance gets two messages under the first release. The first leads to the wait for the second, which has no time to live."""
from lib import *

message = lambda name: f'<message id="m_{name}" name="{name}">' + extensions('<zeebe:subscription correlationKey="=&quot;k&quot;"/>') + "</message>"
catch = lambda name: element("intermediateCatchEvent", name, f'<messageEventDefinition messageRef="m_{name}"/>')
c = OldCluster()
c.deploy(model(message("a"), message("b"), process("p", chain(start(), catch("a"), catch("b"), end()))))
key = c.start("p")
c.must("POST", f"/v2/process-instances/{key}/suspension", {})
for name in "ab":
    c.must("POST", "/v2/messages/publication", {"name": name, "correlationKey": "k"})
    time.sleep(1)
if "IS_FOLLOWED" in globals():
    c.must("PUT", f"/v2/element-instances/{key}/variables", {"variables": {"x": 1}})
for n in range(3 * ("HAS_SNAPSHOT" in globals())):
    c.must("PUT", f"/v2/element-instances/{key}/variables", {"variables": {"text": str(n) * 20_000 * (n < 2)}})
c.upgrade()
c.must("POST", f"/v2/process-instances/{key}/resumption", {})
ended = until(8, lambda: c.must("GET", f"/api/v1/instances/{key}")["state"] == "COMPLETED")
received = [e["name"] for e in c.events(key, "MESSAGE_RECEIVED")]
assert received[:1] == ["a"], received
verdict(not ended, f"the instance has received {received}")
