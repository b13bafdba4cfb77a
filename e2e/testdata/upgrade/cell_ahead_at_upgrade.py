"""One cell's wall clocks are 30 s ahead under cluster version 3. The upgrade must wait for its shards and name them, and go on once the clocks are corrected. No timer may be late."""
import subprocess
from lib import *

popen = subprocess.Popen
subprocess.Popen = lambda args, **more: popen([*args, "--test-clock-file", args[3] + ".clock"], **more)


def set_clocks(c, nodes, by):
    for i in nodes:
        with open(f"{c.dir}/{i}.clock", "w") as f:
            f.write(by)


def late_timers():
    keys = [c.start("p") for _ in range(60)]
    time.sleep(8)
    return sum(not c.events(key, "TIMER_FIRED") for key in keys)


c = OldCluster(release="-v3", nodes=9, prepare=lambda c: set_clocks(c, range(9), "0s"))
c.deploy(model(process("p", chain(start(), timer("nap", "PT1S"), end()))))
cluster = c.must("GET", "/api/v1/cluster")
index = {n["id"]: (int(n["peerAddress"].split(":")[1]) - PORT) // 10 for n in cluster["nodes"]}
cell = min((shard["replicas"] for shard in cluster["shards"]), key=lambda cell: len(set(cell) & set(cluster["catalogReplicas"])))
c.stop()
set_clocks(c, [index[node] for node in cell], "30s")
c.restart()
assert c.ready(40)
before = late_timers()
c.stop()
rig.BIN = NEW
c.restart()
named = until(30, lambda: any("waits for shards whose time is over 2 s" in c.log(i) for i in range(9)))
meanwhile = late_timers()
waited = not any("handing over" in c.log(i) for i in range(9)) and c.must("GET", "/api/v1/cluster")["clusterVersion"] == 3
set_clocks(c, range(9), "0s")
assert until(90, lambda: all("handing over" in c.log(i) for i in range(9))) and c.ready(40)
after = late_timers()
verdict(meanwhile > 0 or after > 0 or not named or not waited,
        f"of 60 timers, {before} were more than 7 s late before the upgrade, {meanwhile} during it and {after} after it; it waited: {waited}; a shard was named: {named}")
