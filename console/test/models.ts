// These build the small models of tests that need one each. An Element is an id and its XML.
export type Element = [id: string, xml: string];

export const element = (tag: string, id: string, inside = ""): Element => [id, `<${tag} id="${id}">${inside}</${tag}>`];

const extensions = (xml: string) => `<extensionElements>${xml}</extensionElements>`;

export const job = (id: string, type = id) => element("serviceTask", id, extensions(`<zeebe:taskDefinition type="${type}"/>`));

/** times makes the element that it is put in a parallel multi-instance. */
export function times(count: number) {
  const items = extensions(`<zeebe:loopCharacteristics inputCollection="=for n in 1..${count} return n"/>`);
  return `<multiInstanceLoopCharacteristics>${items}</multiInstanceLoopCharacteristics>`;
}

/** manyJobs has so many jobs at once. */
export const manyJobs = (id: string, count: number) =>
  element("serviceTask", id, extensions(`<zeebe:taskDefinition type="${id}"/>`) + times(count));

/** userTask has a listener for each of some events, whose job type is the event's name. */
export function userTask(id: string, formId?: string, events: string[] = []) {
  const form = formId ? `<zeebe:formDefinition formId="${formId}"/>` : "";
  const listeners = events.map((event) => `<zeebe:taskListener eventType="${event}" type="${event}"/>`).join("");
  return element(
    "userTask",
    id,
    extensions(`<zeebe:userTask/>${form}${listeners && `<zeebe:taskListeners>${listeners}</zeebe:taskListeners>`}`),
  );
}

export const calls = (process: string) =>
  element("callActivity", `call-${process}`, extensions(`<zeebe:calledElement processId="${process}"/>`));

export const timer = (id: string, duration: string) =>
  element("intermediateCatchEvent", id, `<timerEventDefinition><timeDuration>${duration}</timeDuration></timerEventDefinition>`);

/** awaits waits for the message that has its id for a name, and the variable ref for a key. */
export const awaits = (id: string) =>
  element("intermediateCatchEvent", id, `<messageEventDefinition messageRef="message-${id}"/>`);

export const awaitsSignal = (id: string) =>
  element("intermediateCatchEvent", id, `<signalEventDefinition signalRef="signal-${id}"/>`);

/** definitionOf returns the message or the signal that an element refers to, if any. */
function definitionOf([id, xml]: Element) {
  if (xml.includes("signalRef")) return `<signal id="signal-${id}" name="${id}"/>`;
  const subscription = extensions('<zeebe:subscription correlationKey="=ref"/>');
  return xml.includes("messageRef") ? `<message id="message-${id}" name="${id}">${subscription}</message>` : "";
}

/** model returns a process whose branches run side by side, each through its elements in order. */
export function model(id: string, ...branches: Element[][]) {
  const flow = (from: string, to: string) => `<sequenceFlow id="${from}-${to}" sourceRef="${from}" targetRef="${to}"/>`;
  const body = branches.flatMap((branch) => branch.map(([id, xml], n) => xml + flow(branch[n - 1]?.[0] ?? "start", id)));
  return `<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" xmlns:zeebe="http://camunda.org/schema/zeebe/1.0"
    id="models" targetNamespace="test">
    ${branches.flat().map(definitionOf).join("")}
    <process id="${id}" isExecutable="true"><startEvent id="start"/>${body.join("")}</process>
  </definitions>`;
}
