"""An operator resolves the incidents of two instances, under the number of one ticket as the request id.

CASE=process suspends two processes instead. CONTROL=1 suspends the two instances under that id.
"""
from core_lib import *

c = Core()
keys = [c.run(process(id, start(), job("work", for_each("=missing")), flows("start work"))) for id in ("a", "b")]
if CONTROL:
    calls = [(f"/v2/process-instances/{key}/suspension", {}) for key in keys]
elif CASE == "process":
    calls = [("/v2/process-definitions/suspension", {"processDefinitionId": id}) for id in ("a", "b")]
else:
    calls = [(f"/v2/process-instances/{key}/incident-resolution", {}) for key in keys]
statuses = [c.post(path, body, headers={"Idempotency-Key": "ticket-17"})[0] for path, body in calls]
assert statuses[0] in (200, 204)
verdict(statuses[1] == 422, f"one id for two different targets got {statuses}")
