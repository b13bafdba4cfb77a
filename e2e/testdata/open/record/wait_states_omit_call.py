"""A45: wait states list what an instance's elements wait for. A parent waits for its child. CONTROL=1 asks the child, which waits for a job."""
from rig import *

c = Cluster("--cores", "1")
c.deploy(model(process("child", chain(start(), job("j"), end())), process("parent", chain(start("s2"), call("c", "child"), end("e2")))))
key = c.start("child" if setting("CONTROL", 0) else "parent")
waits = [w["kind"] for w in c.get(f"/api/v1/instances/{key}")[1]["waits"]]
found = c.post("/v2/element-instances/wait-states/search", {"filter": {"processInstanceKey": key}})[1]["items"]
counted = c.get(f"/v2/process-instances/{key}/statistics/wait-states")[1]["items"]
verdict(not found or not counted, f"the instance waits for {waits}, and has {len(found)} wait states in the search and {len(counted)} in the statistics")
