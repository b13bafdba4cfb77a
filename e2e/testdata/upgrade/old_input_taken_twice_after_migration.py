"""The second release stores one call under two versions' messages. The instance takes one, and must not be migrated to the other after the upgrade."""
from webhooks import *


def deploy(name: str, ids: str, query: str = "") -> str:
    waits = [element("intermediateCatchEvent", id, hook("w") + ON_MESSAGE) for id in ids]
    return c.deploy(model(process("p", chain(start(), *waits, end())), message(name)), query=query)[0]


def migrate(definition: str) -> int:
    plan = {"targetProcessDefinitionKey": definition, "mappingInstructions": [{"sourceElementId": "d", "targetElementId": "d"}]}
    return c.post(f"/v2/process-instances/{key}/migration", plan)[0]


c = OldCluster(release="-v2")
deploy("A", "cd")
key = c.start("p", {"k": "a"})
deploy("B", "cd")
old = connect(c)
send("w", 1)
assert until(30, lambda: taken(c, key)) == [1]
stop(old)
os.environ["MILLRACE_ACCEPT_OLD_REPEATS"] = "true"  # The switch would wait for the change of messages.
c.upgrade()
connect(c)
renamed = migrate(deploy("B", "cdf"))
assert migrate(deploy("A", "cdf", "?acceptRepeats=true")) == 204
send("w", 2)
assert until(30, lambda: 2 in taken(c, key))
verdict(renamed != 409 or taken(c, key) != [1, 2], f"the migration to another message got {renamed}, and the instance has taken the calls {taken(c, key)}")
