"""G47: only searches, batch operations, backups, upgrades and changes to message start events need every shard.

Two nodes of the cell without the catalog are killed. A node of the other cell is asked to set a cluster variable, to index a
variable, and to take uploads that name neither an id nor an instance. CONTROL=1 kills one node, so every shard has a quorum.
"""
from rig import *

store = tempfile.mkdtemp()
atexit.register(shutil.rmtree, store, True)
c = Cluster("--cores", "1", "--documents", store, nodes=6)
c.deploy(model(process("p", chain(start(), job("j"), end()))))
def upload(node): return c.call("POST", "/v2/documents", b'--B\r\nContent-Disposition: form-data; name="file"; filename="f"\r\n\r\nx\r\n--B--\r\n', node=node, headers={"Content-Type": "multipart/form-data; boundary=B"})[0]
assert {upload(i) for i in range(6)} == {201}
info = c.get("/api/v1/cluster")[1]
index = {n["id"]: (int(n["address"].split(":")[1]) - PORT) // 10 for n in info["nodes"]}
cell = next(s["replicas"] for s in info["shards"] if len(set(s["replicas"]) & set(info["catalogReplicas"])) < 2)
for n in [n for n in cell if n not in info["catalogReplicas"]][:2 - setting("CONTROL", 0)]:
    c.procs[index[n]].kill()
door = index[next(n for n in index if n not in cell)]
time.sleep(6)
starts = [c.post("/v2/process-instances", {"processDefinitionId": "p"}, node=door)[0] for _ in range(20)]
uploads = [upload(door) for _ in range(20)]
variable = c.post("/v2/cluster-variables/global", {"name": "v", "value": 1}, node=door)[0]
indexed = c.post("/api/v1/variable-indexes", {"processDefinitionId": "p", "variable": "v"}, node=door)[0]
verdict(variable > 299 or indexed > 299 or uploads.count(201) < 20, f"the cluster variable got {variable} and the index {indexed}; {uploads.count(201)} of 20 uploads and {starts.count(200)} of 20 starts without ids were taken")
