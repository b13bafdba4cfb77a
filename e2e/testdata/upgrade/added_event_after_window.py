"""A migration that adds a connector's event must be accepted once the inputs from before the upgrade have run out, and take none of them."""
from webhooks import *


def deploy(*names: str) -> str:
    events = "".join(element("boundaryEvent", name, hook("w", messageTtl="PT8S", activationCondition="=true" if name == names[-1] else "=false")
                             + ON_MESSAGE.replace('"m"', f'"m{name}"'), 'attachedToRef="hold" cancelActivity="false"')[1] for name in names)
    messages = [message(name).replace('id="m"', f'id="m{name}"') for name in names]
    return c.deploy(model(process("p", chain(start(), job("hold"), end()), events), *messages), query="?acceptRepeats=true")[0]


os.environ["MILLRACE_ACCEPT_OLD_REPEATS"] = "true"
c = OldCluster("--dedup-window", "5s", release="-v3")
deploy("old")
key = c.start("p", {"k": "a"})
both = deploy("old", "new")
connectors = connect(c)
send("w", 1)
assert until(10, lambda: taken(c, key) == [1])

c.upgrade()
stop(connectors)
connect(c)
plan = {"targetProcessDefinitionKey": both, "mappingInstructions": [{"sourceElementId": id, "targetElementId": id} for id in ("hold", "old")]}
assert until(40, lambda: c.post(f"/v2/process-instances/{key}/migration", plan)[0] == 204)
send("w", 2)
assert until(10, lambda: 2 in taken(c, key))
verdict(taken(c, key) != [1, 2], f"the instance has taken the calls {taken(c, key)}")
