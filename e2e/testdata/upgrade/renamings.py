"""An earlier release renames the message of a wait and of a start, after a call to each."""
from webhooks import *

WAITS = "waits while a webhook's earlier calls may be repeated"
HANDS_OVER = "handing over"


class Renamed(OldCluster):
    def __init__(self, *flags: str, **properties: str) -> None:
        super().__init__(*flags, release="-v3")
        self.properties = properties
        self.deploy_both("A")
        first = self.start("waiting", {"k": "a"})
        self.connectors = connect(self)
        assert self.call_both(first) == (1, [1])
        self.deploy_both("B")
        self.second = self.start("waiting", {"k": "a"})

    def deploy_both(self, name: str) -> None:
        wait = element("intermediateCatchEvent", "on", hook("wait", **self.properties) + ON_MESSAGE)
        self.deploy(model(process("waiting", chain(start(), wait, end())), message("wait" + name)))
        self.deploy(model(process("started", chain(start("on", hook("start", **self.properties) + ON_MESSAGE), end())), message("start" + name)))

    def call_both(self, waiting: str, n: int = 1) -> tuple[int, list[int]]:
        """Returns how many instances have been started, and what a waiting one has taken."""
        send("wait", n)
        send("start", n)
        time.sleep(1)
        return self.count("started"), taken(self, waiting)

    def count(self, process_id: str) -> int:
        return len(self.must("POST", "/v2/process-instances/search", {"filter": {"processDefinitionId": process_id}})["items"])


class LongRenamed(Renamed):
    """Two starts without a message also get an id and a message. Then the time to live and the dedup window pass.
    With PAUSE=75, so does the minute for which any id is remembered."""
    CHANGES = {"id": (hook("id", messageTtl="PT1S", messageIdExpression="=request.body.n"), ""),
               "message": (hook("message", messageTtl="PT1S") + ON_MESSAGE, message("arrived"))}

    def __init__(self, *flags: str) -> None:
        super().__init__("--dedup-window", "5s", *flags, messageTtl="PT1S")
        for name, (event, declaration) in self.CHANGES.items():
            self.deploy(model(process(name, chain(start("on", hook(name, messageTtl="PT1S")), end()))))
            send(name, 1)
            self.deploy(model(process(name, chain(start("on", event), end())), declaration))
        time.sleep(setting("PAUSE", 8))
        assert not self.doubled(), "the earlier release does not recognise the repeats either"

    def doubled(self) -> list[str]:
        """Repeats each call, and returns the processes for which that has acted again."""
        for name in self.CHANGES:
            send(name, 1)
        _, taken_again = self.call_both(self.second)
        counts = {name: self.count(name) for name in (*self.CHANGES, "started")}
        assert all(counts.values()), counts
        return [name for name, count in counts.items() if count > 1] + ["waiting" for _ in taken_again]
