"""The second release stores one call under two versions' messages. The instance takes one, and is migrated to the other after the upgrade."""
from lib import *

WEBHOOK_PORT = 8085
HOOK = extensions("<zeebe:properties>" + "".join(f'<zeebe:property name="{name}" value="{value}"/>' for name, value in {
    "inbound.type": "io.camunda:webhook:1", "inbound.context": "w", "messageTtl": "PT1H", "consumeUnmatchedEvents": "true",
    "correlationKeyExpression": "=request.body.k", "resultExpression": "={n: request.body.n}"}.items()) + "</zeebe:properties>")


def deploy(message, ids):
    waits = [element("intermediateCatchEvent", id, HOOK + '<messageEventDefinition messageRef="m"/>') for id in ids]
    named = f'<message id="m" name="{message}">' + extensions('<zeebe:subscription correlationKey="=k"/>') + "</message>"
    return c.deploy(model(process("p", chain(start(), *waits, end())), named))[0]


def connect():
    running = subprocess.Popen([rig.BIN, "connect", "--grpc-address", f"127.0.0.1:{c.grpc(0)}", "--status-listen", "127.0.0.1:0"])
    atexit.register(running.kill)
    return running


def is_accepted(n):
    connection = http.client.HTTPConnection("127.0.0.1", WEBHOOK_PORT, timeout=20)
    try:
        connection.request("POST", "/inbound/w", json.dumps({"k": "a", "n": n}), {"Content-Type": "application/json", "Idempotency-Key": f"call-{n}"})
        return connection.getresponse().status == 200
    except OSError:
        return False


def taken():
    return [e["variables"]["n"] for e in c.events(key, "MESSAGE_RECEIVED")]


c = OldCluster(release="-v2")
deploy("A", "cd")
key = c.start("p", {"k": "a"})
deploy("B", "cd")
old = connect()
assert until(30, lambda: is_accepted(1)) and until(30, taken) == [1]
old.kill()
old.wait()
c.upgrade()
connect()
plan = {"targetProcessDefinitionKey": deploy("B", "cdf"), "mappingInstructions": [{"sourceElementId": "d", "targetElementId": "d"}]}
c.must("POST", f"/v2/process-instances/{key}/migration", plan)
assert until(30, lambda: is_accepted(2)) and until(30, lambda: 2 in taken())
assert taken() in ([1, 2], [1, 2, 1]), taken()
verdict(taken() != [1, 2], f"the instance has taken the calls {taken()}")
