"""G70, A19: no token enters an element that holdBefore names, and statistics say how many runs have ended and how long they took.

Two tokens are held before the script `=1` for 3 s. One instance is resumed and the other cancelled.
CONTROL=1 suspends them for as long, but before the preceding job completes and without holdBefore.
"""
from rig import *

control = setting("CONTROL", 0)
c = Cluster("--cores", "1")
c.deploy(model(process("p", chain(start(), job("a"), script("x", "=1"), end()))))
resumed, cancelled = keys = [c.start("p"), c.start("p")]
def complete(key): assert c.post(f"/v2/jobs/{c.get(f'/api/v1/instances/{key}')[1]['waits'][0]['key']}/completion")[0] == 204
for key in keys:
    assert c.post(f"/v2/process-instances/{key}/suspension", {} if control else {"holdBefore": ["x"]})[0] == 204
    control or complete(key)
time.sleep(3)
c.post(f"/v2/process-instances/{resumed}/resumption"), c.post(f"/v2/process-instances/{cancelled}/cancellation")
control and complete(resumed)
(g,) = c.post("/api/v1/statistics", {"processDefinitionId": "p", "elementId": "x"})[1]["groups"]
verdict(g["meanMs"] > 1000 or g["terminated"], f"the script ran once, and its statistics show {g['completed']} completed run of {g['meanMs']} ms and {g['terminated']} terminated")
