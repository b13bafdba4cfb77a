"""An earlier release migrates waits to other messages, keys and webhooks. After the upgrade each takes every call once, in order."""
from webhooks import *

RELEASE = globals().get("RELEASE", "-v3")
BY_BOOKING = {"key": "booking", "correlationKeyExpression": "=request.body.booking"}


def boundary(connector: str) -> str:
    return chain(start(), job("hold"), end()) + element("boundaryEvent", "on", connector + ON_MESSAGE, 'attachedToRef="hold" cancelActivity="false"')[1]


def subprocess_of(connector: str) -> str:
    inside = chain(start("on", connector + ON_MESSAGE, 'isInterrupting="false"'), end("done"))
    return chain(start(), job("hold"), end()) + element("subProcess", "events", inside, 'triggeredByEvent="true"')[1]


def loop(connector: str) -> str:
    return chain(start(), element("exclusiveGateway", "again"), element("intermediateCatchEvent", "on", connector + ON_MESSAGE)) + flow("on", "again")


class Case:
    """One instance, whose process, webhook and messages are its own. after says how the second version differs."""

    def __init__(self, id: str, shape, after: dict[str, str], lacks_key: bool = False, **both: str) -> None:
        self.id, self.shape, self.lacks_key, self.both = id, shape, lacks_key, both
        self.deploy()
        self.key = c.start(id, {"k": "a"} if lacks_key else {"k": "a", "booking": "b"})
        self.hook = id + after.get("moved", "")
        self.target = self.deploy(**after)

    def xml(self, name: str = "A", key: str = "k", moved: str = "", to: str = "", **more: str) -> str:
        return model(process(self.id + to, self.shape(hook(self.id + moved, **{**self.both, **more}))), message(self.id + name, key))

    def deploy(self, **after: str) -> str:
        return c.deploy(self.xml(**after))[0]

    def incidents(self) -> list[dict]:
        return [w for w in c.must("GET", f"/api/v1/instances/{self.key}")["waits"] if w["kind"] == "INCIDENT"]


c = OldCluster(release=RELEASE)
cases = [Case("same", boundary, {"activationCondition": "=request.body.n > 0"}), Case("brief", boundary, {"name": "B"}, messageTtl="PT0S")]
for shape in boundary, subprocess_of, loop:
    id = shape.__name__
    cases += [Case(id + "-renamed", shape, {"name": "B"}), Case(id + "-rekeyed", shape, BY_BOOKING), Case(id + "-keyless", shape, BY_BOOKING, True)]
if RELEASE == "-v3":
    cases += [Case("moved", boundary, {"name": "B", "moved": "2"}), Case("suspended", boundary, {"name": "B"}),
              Case("starved", boundary, {"name": "B", "moved": "2", **BY_BOOKING}), Case("handed-over", boundary, {"name": "B", "moved": "2", "to": "2"})]
else:  # It gives a wait for a new message what the instance has taken under the old, so only the boundary events are sound there.
    cases = [case for case in cases if case.shape != loop and "key" not in case.id]
connectors = connect(c)
for case in cases:
    send(case.id, 1)
    assert until(10, lambda: taken(c, case.key)) == [1], case.id
    mappings = [{"sourceElementId": id, "targetElementId": id} for id in (["on"] if case.shape == loop else ["hold", "on"])]
    c.must("POST", f"/v2/process-instances/{case.key}/migration", {"targetProcessDefinitionKey": case.target, "mappingInstructions": mappings})
    if case.id == "suspended":
        c.must("POST", f"/v2/process-instances/{case.key}/suspension", {})
    send(case.hook, 2)
    assert case.id != "starved" or taken(c, case.key) == [1], "that release serves it"

os.environ["MILLRACE_ACCEPT_OLD_REPEATS"] = "true"  # The switch would wait a day after these renamings.
c.upgrade()
if RELEASE == "-v2":
    stop(connectors)
    connectors = connect(c)
for case in cases:  # The nodes are upgraded first, so the connect of version 3 goes on for a while, and repeats a call.
    send(case.hook, 2)
    send(case.hook, 3)
stop(connectors)
connect(c)
wrong = {}
for case in cases:
    for n in 3, 4:
        send(case.hook, n)
    if case.lacks_key:
        for is_mended in False, True:
            incident, = until(10, case.incidents)
            assert "an earlier release has migrated" in incident["errorMessage"] or case.shape == loop, incident
            if is_mended:
                c.must("PUT", f"/v2/element-instances/{case.key}/variables", {"variables": {"booking": "b"}})
            c.must("POST", f"/v2/incidents/{incident['key']}/resolution", {})
    send(case.hook, 5)
    until(10, lambda: 5 in taken(c, case.key))
    if taken(c, case.key) != [1, 2, 3, 4, 5] or case.incidents():
        wrong[case.id] = taken(c, case.key), case.incidents()

with open(f"{c.dir}/changed.bpmn", "w") as changed:  # The earlier release has stored no digests of its versions.
    changed.write(cases[0].xml(messageIdExpression="=request.body.n"))
deploy = [rig.BIN, "deploy", "--address", f"127.0.0.1:{c.http(0)}", changed.name]
assert "--accept-repeats" in subprocess.run(deploy, capture_output=True, text=True).stderr
accepted = json.loads(subprocess.check_output([*deploy, "--accept-repeats", "--json"]))["deployments"][0]["processDefinition"]["processDefinitionKey"]
assert c.post(f"/v2/resources/{accepted}/deletion")[0] == 409
c.must("POST", f"/v2/resources/{accepted}/deletion?acceptRepeats=true", {})
c.must("POST", f"/v2/resources/{cases[0].target}/deletion", {})
verdict(bool(wrong), f"of {len(cases)} cases, these are wrong: {wrong}")
