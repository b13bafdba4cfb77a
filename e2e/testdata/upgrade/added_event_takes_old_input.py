"""An instance takes two calls under an earlier release. After the upgrade a migration adds an event for the same webhook, which must take neither."""
from webhooks import *


def deploy(**conditions: str) -> str:
    """Each keyword is the name of an event and its message."""
    events = "".join(element("boundaryEvent", name, hook("w", activationCondition=condition) + ON_MESSAGE.replace('"m"', f'"m{name}"'),
                             'attachedToRef="hold" cancelActivity="false"')[1] for name, condition in conditions.items())
    messages = [message(name).replace('id="m"', f'id="m{name}"') for name in conditions]
    return c.deploy(model(process("p", chain(start(), job("hold"), end()), events), *messages), query="?acceptRepeats=true")[0]


c = OldCluster(release="-v3")
deploy(old="=true")
key = c.start("p", {"k": "a"})
connectors = connect(c)
send("w", 1)
both = deploy(old="=false", new="=true")
send("w", 2)
assert until(10, lambda: taken(c, key) == [1, 2])

os.environ["MILLRACE_ACCEPT_OLD_REPEATS"] = "true"  # The switch would wait for the change of messages.
c.upgrade()
stop(connectors)
connect(c)
mappings = [{"sourceElementId": id, "targetElementId": id} for id in ("hold", "old")]
status, _ = c.post(f"/v2/process-instances/{key}/migration", {"targetProcessDefinitionKey": both, "mappingInstructions": mappings})
assert status in (204, 409), status
send("w", 1)
send("w", 3)
assert until(10, lambda: 3 in taken(c, key))
verdict(taken(c, key) != [1, 2, 3], f"the instance has taken the calls {taken(c, key)}")
