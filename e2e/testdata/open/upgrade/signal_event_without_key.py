"""The first release delivers signals while two of four nodes are paused. After the upgrade, each is searched for by its key."""
from lib import *

names = [f"n{i}" for i in range(8)]
c = OldCluster(nodes=4)
for name in names:
    c.deploy(model(signal_named(name), process(name, chain(start(), hear("h", name), job("j"), end()))))
waiting = {name: [c.start(name) for _ in range(12)] for name in names}
send = lambda name, call: call("POST", "/v2/signals/broadcast", {"signalName": name}, headers={"Idempotency-Key": name})
for node in 2, 3:
    c.procs[node].send_signal(signal.SIGSTOP)
time.sleep(4)
parallel(len(names), lambda n: send(names[n], c.call))
for node in 2, 3:
    c.procs[node].send_signal(signal.SIGCONT)
assert c.ready(40)
keys = {name: send(name, c.must)["signalKey"] for name in names}
c.upgrade()
assert all(len(c.events(key, "SIGNAL_RECEIVED")) == 1 for name in names for key in waiting[name])
found = lambda: sum(len(c.must("POST", "/v2/process-instances/search", {"filter": {"signalKey": key}})["items"]) for key in keys.values())
verdict(not until(8, lambda: found() == 96), f"searches by signalKey find {found()} of 96 instances")
