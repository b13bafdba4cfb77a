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
        self.renamed_at = time.time()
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
        return len(self.must("POST", "/v2/process-instances/search", {"filter": {"processDefinitionId": "started"}})["items"]), taken(self, waiting)
