"""An instance declines another process's message, and an earlier release migrates it to that process. After the upgrade it takes the copy for its former one, once."""
from webhooks import *


def xml(id: str) -> str:
    waiting = element("boundaryEvent", "on", hook(id, messageIdExpression="=request.body.n") + ON_MESSAGE, 'attachedToRef="hold" cancelActivity="false"')[1]
    return model(process(id, chain(start(), job("hold"), end()) + waiting), message("scan"))


c = OldCluster(release="-v3")
c.deploy(xml("former"))
target = c.deploy(xml("present"))[0]
key = c.start("former", {"k": "a"})
connectors = connect(c)
send("present", 1)
other = c.start("present", {"k": "a"})
assert until(10, lambda: taken(c, other)) == [1]
c.must("POST", f"/v2/process-instances/{other}/cancellation", {})
mappings = [{"sourceElementId": id, "targetElementId": id} for id in ("hold", "on")]
c.must("POST", f"/v2/process-instances/{key}/migration", {"targetProcessDefinitionKey": target, "mappingInstructions": mappings})
assert taken(c, key) == []

c.upgrade()
stop(connectors)
connect(c)
for id, n in ("former", 1), ("former", 1), ("present", 1), ("former", 2), ("present", 3):
    send(id, n)
until(10, lambda: 3 in taken(c, key))
verdict(taken(c, key) != [1, 3], f"the instance has taken {taken(c, key)}")
