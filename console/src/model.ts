import { getText } from "./api";
import { useRead } from "./hooks";
import type { OfDefinition } from "./replies";

const bpmn = "http://www.omg.org/spec/BPMN/20100524/MODEL";
const diagrams = "http://www.omg.org/spec/BPMN/20100524/DI";

export interface ModelElement {
  id: string;
  name: string;
  type: string;
}

/** A Model is one process of a BPMN file. */
export interface Model {
  name: string;
  /** elements are the activities, events and gateways by id, in the order of the file. */
  elements: Map<string, ModelElement>;
  xml: string;
  /** drawn is false if the file gives the process no shapes. Then xml is ready for a layout. */
  drawn: boolean;
}

const all = (parent: Document | Element, name: string, namespace = bpmn) => [...parent.getElementsByTagNameNS(namespace, name)];

const isFlowNode = (element: Element) => /([tT]ask|Event|Gateway|^subProcess|^callActivity)$/.test(element.localName);

function parseModel(xml: string, processId: string): Model {
  const file = new DOMParser().parseFromString(xml, "text/xml");
  const process = all(file, "process").find((process) => process.id === processId);
  if (!process) throw new Error(`the browser cannot read the process ${processId} from its file`);
  const nodes = all(process, "*").filter(isFlowNode);
  const elements = new Map(
    nodes.map((node) => [node.id, { id: node.id, name: node.getAttribute("name") || node.id, type: node.localName }]),
  );
  const drawn = all(file, "BPMNShape", diagrams).some((shape) => elements.has(shape.getAttribute("bpmnElement") ?? ""));
  return { name: process.getAttribute("name") || processId, elements, drawn, xml: drawn ? xml : forLayout(file, process, nodes) };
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

export const nameOf = (model: Model | undefined, elementId: string) => model?.elements.get(elementId)?.name ?? elementId;
