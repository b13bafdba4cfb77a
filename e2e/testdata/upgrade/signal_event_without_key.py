"""The first release delivers signals while two of four nodes are paused. After the upgrade, each is searched for by its key, and must be found whole or refused."""
from lib import *

names = [f"n{i}" for i in range(8)]
c = OldCluster(nodes=4)
for name in names:
    c.deploy(model(signal_named(name), process(name, chain(start(), hear("h", name), job("j"), end()))))
waiting = {name: [c.start(name) for _ in range(12)] for name in names}
send = lambda name, call: call("POST", "/v2/signals/broadcast", {"signalName": name}, headers={"Idempotency-Key": name})
# This one is sent in calm, and reaches every shard with its key, so nothing excuses a refusal.
c.deploy(model(signal_named("calm"), process("calm", chain(start(), hear("h", "calm"), job("j"), end()))))
for _ in range(96):
    c.start("calm")
calm = send("calm", c.must)["signalKey"]
time.sleep(2)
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


def search(key):
    """Returns how many instances a whole answer has, or None for a refusal."""
    for _ in range(20):
        status, page = c.call("POST", "/v2/process-instances/search", {"filter": {"signalKey": key}})
        if status == 409 or status == 200 and not page["missingShards"]:
            return len(page["items"]) if status == 200 else None
        time.sleep(1)
    raise AssertionError(page)


assert search(calm) == 96, "a signal whose deliveries all have its key is not found whole"
found = [search(key) for key in keys.values()]
# A refusal needs a shard that has no delivery with the signal's key. Those that have it on every shard must be found.
shards = c.must("GET", "/api/v1/cluster")["shards"]
for name, count in zip(names, found):
    keyed = [int(key) for key in waiting[name] if c.events(key, "SIGNAL_RECEIVED")[0].get("key") == keys[name]]
    is_everywhere = all(any(int(s["firstKey"]) <= key <= int(s["lastKey"]) for key in keyed) for s in shards)
    assert count is not None or len(keyed) < 12 or not is_everywhere, f"{name} is refused, although all its deliveries have its key"
erasures = [c.call("POST", "/v2/process-instances/deletion", {"filter": {"signalKey": key}})[0] for key in keys.values()]
assert erasures == [200 if count is not None else 409 for count in found], (found, erasures)
time.sleep(2)
c.start("n0")
later = search(c.must("POST", "/v2/signals/broadcast", {"signalName": "n0"})["signalKey"])
verdict(later != 1 or set(found) - {12, None}, f"searches by signalKey find {found} of 12 instances each, and {later} of 1 for a later signal")
