import { getText } from "./api";
import { useRead } from "./hooks";
import type { OfDefinition } from "./replies";

const bpmn = "http://www.omg.org/spec/BPMN/20100524/MODEL";
const diagrams = "http://www.omg.org/spec/BPMN/20100524/DI";

export interface ModelElement {
  id: string;
  name: string;
  type: string;
  /** scope is the id of the subprocess or the process around it. */
  scope: string;
  /** expanded says that the diagram shows what is inside it. */
  expanded: boolean;
  /** isEntered is false for an event that happens by itself, and for an event subprocess. */
  isEntered: boolean;
}

/** A Model is one process of a BPMN file. */
export interface Model {
  name: string;
  /** elements are the activities, events and gateways by id, in the order of the file. */
  elements: Map<string, ModelElement>;
  /** flows has the names of the sequence flows by id. */
  flows: Map<string, string>;
  hasCancelingListeners: boolean;
  xml: string;
  /** drawn is false if the file gives the process no shapes. Then xml is ready for a layout. */
  drawn: boolean;
}

const all = (parent: Document | Element, name: string, namespace = bpmn) => [...parent.getElementsByTagNameNS(namespace, name)];

const isFlowNode = (element: Element) =>
  /([tT]ask|Event|Gateway|[sS]ubProcess|^transaction|^callActivity)$/.test(element.localName);

function parseModel(xml: string, processId: string): Model {
  const file = new DOMParser().parseFromString(xml, "text/xml");
  const process = all(file, "process").find((process) => process.id === processId);
  if (!process) throw new Error(`the browser cannot read the process ${processId} from its file`);
  const nodes = all(process, "*").filter(isFlowNode);
  const shapes = shapesIn(file);
  const elements = new Map(nodes.map((node) => [node.id, describe(node, shapes.get(node.id))]));
  const nameAt = (node: Element, attribute: string) => elements.get(node.getAttribute(attribute) ?? "")?.name;
  for (const event of all(process, "boundaryEvent").filter((event) => all(event, "compensateEventDefinition").length > 0))
    elements.get(event.id)!.name = `Compensation of ${nameAt(event, "attachedToRef")}`;
  for (const flow of all(process, "sequenceFlow")) {
    const [source, target] = ["sourceRef", "targetRef"].map((end) => elements.get(flow.getAttribute(end) ?? ""));
    if (target && source?.type === "eventBasedGateway") target.isEntered = false;
  }
  const flows = new Map(all(process, "sequenceFlow").map((flow) => [flow.id, `Flow from ${nameAt(flow, "sourceRef")}`]));
  const outermost = nodes.find((node) => node.parentElement === process && shapes.has(node.id));
  const diagram = outermost && shapes.get(outermost.id)!.closest("BPMNDiagram");
  const name = process.getAttribute("name") || processId;
  const hasCancelingListeners = all(process, "taskListener", "*").some((l) => /^cancel/.test(l.getAttribute("eventType") ?? ""));
  return {
    name,
    elements,
    flows,
    hasCancelingListeners,
    drawn: !!diagram,
    xml: diagram ? withFirst(file, diagram) : forLayout(file, process, nodes),
  };
}

const shapesIn = (file: Document) =>
  new Map(all(file, "BPMNShape", diagrams).map((shape) => [shape.getAttribute("bpmnElement"), shape]));

const describe = (node: Element, shape?: Element): ModelElement => ({
  id: node.id,
  name: node.getAttribute("name") || node.id,
  type: node.localName,
  scope: node.parentElement!.id,
  expanded: shape?.getAttribute("isExpanded") === "true",
  isEntered: !["startEvent", "boundaryEvent"].includes(node.localName) && node.getAttribute("triggeredByEvent") !== "true",
});

/** withFirst suits bpmn-js, which opens a file's first diagram. */
function withFirst(file: Document, diagram: Element): string {
  all(file, "BPMNDiagram", diagrams)[0]!.before(diagram);
  return new XMLSerializer().serializeToString(file);
}

/** forLayout suits bpmn-auto-layout, which takes a file's first process and follows the optional lists of each element's flows. */
function forLayout(file: Document, process: Element, nodes: Element[]): string {
  const others = all(file, "process").filter((other) => other !== process);
  for (const unwanted of [others, all(file, "collaboration"), all(file, "incoming"), all(file, "outgoing")].flat())
    unwanted.remove();
  const byId = new Map(nodes.map((node) => [node.id, node]));
  for (const flow of all(process, "sequenceFlow")) {
    for (const [end, list] of Object.entries({ sourceRef: "outgoing", targetRef: "incoming" })) {
      byId
        .get(flow.getAttribute(end) ?? "")
        ?.appendChild(file.createElementNS(bpmn, list))
        .append(flow.id);
    }
  }
  return new XMLSerializer().serializeToString(file);
}

export function useModel({ processDefinitionKey: key, processDefinitionId: id }: Omit<OfDefinition, "processDefinitionVersion">) {
  return useRead(async () => parseModel(await getText(`v2/process-definitions/${key}/xml`), id), [key]);
}

export const nameOf = (model: Model | undefined, id: string) => model?.elements.get(id)?.name ?? model?.flows.get(id) ?? id;

/** labelOf also gives the id, which tells elements of one name apart. */
export const labelOf = (model: Model | undefined, id: string) => (nameOf(model, id) === id ? id : `${nameOf(model, id)} (${id})`);

/** scopesOf returns the ids of the subprocesses around an element, from the inside out. */
export function scopesOf(model: Model, id: string): string[] {
  const scope = model.elements.get(id)?.scope ?? "";
  return model.elements.has(scope) ? [scope, ...scopesOf(model, scope)] : [];
}
