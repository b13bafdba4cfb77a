"""Models with the Webhook connector, and calls to them."""
from lib import *

WEBHOOK_PORT = PORT + 5  # Between the ports of two nodes.


def hook(id: str, **more: str) -> str:
    properties = {"inbound.type": "io.camunda:webhook:1", "inbound.context": id, "messageTtl": "PT1H", "consumeUnmatchedEvents": "true",
                  "correlationKeyExpression": "=request.body.k", "resultExpression": "={n: request.body.n}", **more}
    return extensions("<zeebe:properties>" + "".join(f'<zeebe:property name="{name}" value={q(value)}/>' for name, value in properties.items()) + "</zeebe:properties>")


def message(name: str, key: str = "k") -> str:
    return f'<message id="m" name="{name}">' + extensions(f'<zeebe:subscription correlationKey="={key}"/>') + "</message>"


ON_MESSAGE = '<messageEventDefinition messageRef="m"/>'


def connect(c: Cluster) -> subprocess.Popen:
    running = subprocess.Popen([rig.BIN, "connect", "--grpc-address", f"127.0.0.1:{c.grpc(0)}", "--status-listen", "127.0.0.1:0",
                                "--webhook-listen", f"127.0.0.1:{WEBHOOK_PORT}"], stderr=subprocess.DEVNULL)
    atexit.register(running.kill)
    return running


def stop(running: subprocess.Popen) -> None:
    running.kill()
    running.wait()


def send(id: str, n: int) -> None:
    """Repeats a call until it is accepted. Its instance has k = a, and perhaps booking = b."""
    def is_accepted() -> bool:
        connection = http.client.HTTPConnection("127.0.0.1", WEBHOOK_PORT, timeout=20)
        try:
            body = json.dumps({"k": "a", "booking": "b", "n": n})
            connection.request("POST", "/inbound/" + id, body, {"Content-Type": "application/json", "Idempotency-Key": f"call-{n}"})
            return connection.getresponse().status == 200
        except OSError:
            return False
    assert until(30, is_accepted), (id, n)


def taken(c: OldCluster, key: str) -> list[int]:
    return [e["variables"]["n"] for e in c.events(key, "MESSAGE_RECEIVED")]
