"""rig.py's cluster with the calls and the model builders that the core's cases need."""
import rig
from rig import *
from xml.sax.saxutils import escape, quoteattr

CONTROL, CASE = setting("CONTROL", 0), setting("CASE", "")


class Core(Cluster):
    def __init__(self, *flags):
        super().__init__("--cores", "1", "--memory", "1GiB", *flags, nodes=setting("NODES", 3),
                         prepare=lambda c: c.flags.extend(["--state-dir", c.dir + "/state"]))

    def must(self, method, path, body=None, **more):
        for _ in range(40):
            status, reply = self.call(method, path, body, **more)
            if status != 503:
                break
            time.sleep(0.25)
        if not 200 <= status < 300:
            raise RuntimeError(f"{method} {path}: {status} {reply}")
        return reply

    def do(self, path, **body): return self.must("POST", "/v2/" + path, body)
    def run(self, xml, **variables): return self.do("process-instances", processDefinitionKey=self.define(xml), variables=variables)["processInstanceKey"]
    def read(self, key): return self.must("GET", f"/api/v1/instances/{key}")
    def waits(self, key, kind): return [w for w in self.read(key)["waits"] if w["kind"] == kind]
    def key_of(self, key, kind, element): return next(w["key"] for w in self.waits(key, kind) if w["elementId"] == element)
    def jobs(self, key): return sorted(w["name"] for w in self.waits(key, "JOB"))
    def complete(self, key, element, **variables): self.do(f"jobs/{self.key_of(key, 'JOB', element)}/completion", variables=variables)
    def finish_task(self, key, element, **variables): self.do(f"user-tasks/{self.key_of(key, 'USER_TASK', element)}/completion", variables=variables)
    def set(self, key, **variables): self.must("PUT", f"/v2/element-instances/{key}/variables", {"variables": variables})
    def suspend(self, key): self.do(f"process-instances/{key}/suspension")
    def resume(self, key): self.do(f"process-instances/{key}/resumption")
    def send(self, key, name, **variables): self.must("POST", f"/api/v1/instances/{key}/messages", {"name": name, "variables": variables})
    def publish(self, name, key, ttl=0, **variables): return self.do("messages/publication", name=name, correlationKey=key, timeToLive=ttl, variables=variables)["messageKey"]
    def signal(self, name, **variables): return self.do("signals/broadcast", signalName=name, variables=variables)["signalKey"]
    def journal(self, key): return self.must("GET", f"/api/v1/instances/{key}/journal?limit=1000")["events"]

    def define(self, xml):
        status, reply = self.try_deploy(xml)
        if status != 200:
            raise RuntimeError(f"deployment: {status} {reply}")
        return reply["deployments"][0]["processDefinition"]["processDefinitionKey"]

    def modify(self, key, terminate=(), activate=()):
        self.do(f"process-instances/{key}/modification", terminateInstructions=[{"elementId": id} for id in terminate], activateInstructions=[{"elementId": id} for id in activate])

    def migrate(self, key, xml, **mappings):
        self.do(f"process-instances/{key}/migration", targetProcessDefinitionKey=self.define(xml), mapUnchanged=True,
                mappingInstructions=[{"sourceElementId": a, "targetElementId": b} for a, b in mappings.items()])


def no_verdict(*error):
    sys.__excepthook__(*error)
    sys.exit(2)


sys.excepthook = no_verdict


def xml(_tag, *inside, **attributes): return f"<{_tag}{''.join(f' {k}={quoteattr(v)}' for k, v in attributes.items())}>{''.join(inside)}</{_tag}>"
def zeebe(_tag, *inside, **attributes): return xml("zeebe:" + _tag, *inside, **attributes)


def element(kind, id, *inside, **attributes):
    """The parts that are zeebe: extensions go into its extensionElements."""
    extensions = [part for part in inside if part.startswith("<zeebe:")]
    return xml(kind, xml("extensionElements", *extensions) if extensions else "", *(part for part in inside if part not in extensions), id=id, **attributes)


def start(id="start", *inside, **attributes): return element("startEvent", id, *inside, **attributes)
def job(id, *inside, **attributes): return element("serviceTask", id, zeebe("taskDefinition", type=id), *inside, **attributes)
def user_task(id, *inside): return element("userTask", id, zeebe("userTask"), *inside)
def script(id, feel, result="r"): return element("scriptTask", id, zeebe("script", expression=feel, resultVariable=result))
def call(id, process, *inside, **flags): return element("callActivity", id, zeebe("calledElement", processId=process, **flags), *inside)
def catch(id, *inside): return element("intermediateCatchEvent", id, *inside)
def boundary(id, on, *inside, interrupting=True): return element("boundaryEvent", id, *inside, attachedToRef=on, cancelActivity=str(interrupting).lower())
def inputs(**sources): return zeebe("ioMapping", *(zeebe("input", target=t, source=s) for t, s in sources.items()))
def outputs(**sources): return zeebe("ioMapping", *(zeebe("output", target=t, source=s) for t, s in sources.items()))
def listeners(**types): return zeebe("executionListeners", *(zeebe("executionListener", eventType=e, type=t) for e, t in types.items()))
def task_listeners(**types): return zeebe("taskListeners", *(zeebe("taskListener", eventType=e, type=t) for e, t in types.items()))
def after(duration): return time_of("timeDuration", duration)
def when(condition): return xml("conditionalEventDefinition", xml("condition", escape(condition)))
def on_message(name): return xml("messageEventDefinition", messageRef="msg_" + name)
def message_named(name, key="=k"): return element("message", "msg_" + name, zeebe("subscription", correlationKey=key), name=name)


def for_each(items, until="", sequential=False, **more):
    return xml("multiInstanceLoopCharacteristics", xml("extensionElements", zeebe("loopCharacteristics", inputCollection=items, inputElement="item", **more)),
               xml("completionCondition", escape(until)) if until else "", isSequential=str(sequential).lower())


def event_subprocess(id, trigger, task, interrupting):
    return element("subProcess", id, start(id + "_start", trigger, isInterrupting=str(interrupting).lower()), job(task), flows(f"{id}_start {task}"), triggeredByEvent="true")


def flows(*paths):
    """Each path is the ids of its elements, with spaces between them."""
    return "".join(xml("sequenceFlow", id=f"{a}-{b}", sourceRef=a, targetRef=b) for path in paths for a, b in zip(path.split(), path.split()[1:]))


def process(id, *inside, beside=""): return model(beside, element("process", id, *inside, isExecutable="true"))
