"""An earlier release renames the message of a wait and of a start, and recognises the repeat of an earlier call. So must this one, after the upgrade."""
from webhooks import *


def deploy(name: str) -> None:
    c.deploy(model(process("waiting", chain(start(), element("intermediateCatchEvent", "on", hook("wait") + ON_MESSAGE), end())), message("wait" + name)))
    c.deploy(model(process("started", chain(start("on", hook("start") + ON_MESSAGE), end())), message("start" + name)))


def call() -> int:
    """Sends one call to each webhook, and returns how many instances have been started."""
    send("wait", 1)
    send("start", 1)
    time.sleep(1)
    return len(c.must("POST", "/v2/process-instances/search", {"filter": {"processDefinitionId": "started"}})["items"])


c = OldCluster(release="-v3")
deploy("A")
first = c.start("waiting", {"k": "a"})
connectors = connect(c)
assert (call(), taken(c, first)) == (1, [1])
deploy("B")
second = c.start("waiting", {"k": "a"})
assert (call(), taken(c, second)) == (1, [])

c.upgrade()
stop(connectors)
connect(c)
outcome = call(), taken(c, second)
verdict(outcome != (1, []), "one call has started %d instances, and a second waiting instance has taken %s" % outcome)
