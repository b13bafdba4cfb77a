// This is the one module that knows bpmn-js. It is loaded with the first diagram.
import Viewer from "bpmn-js/lib/NavigatedViewer";
import type Canvas from "diagram-js/lib/core/Canvas";
import type ElementRegistry from "diagram-js/lib/core/ElementRegistry";
import type Overlays from "diagram-js/lib/features/overlays/Overlays";
import { layoutProcess } from "bpmn-auto-layout";

/** A Mark is what a diagram says of one element: its CSS classes, and the badges above it. */
export interface Mark {
  id: string;
  classes: string[];
  active?: string;
  incidents?: string;
}

const margin = 36;
/** A small model is not blown up beyond this. */
const largestFit = 1.2;

function badges(mark: Mark) {
  const row = Object.assign(document.createElement("div"), { className: "badges" });
  for (const kind of ["active", "incidents"] as const) {
    if (mark[kind])
      row.append(Object.assign(document.createElement("span"), { className: `badge ${kind}`, textContent: mark[kind] }));
  }
  return row;
}

export class Drawing {
  private readonly viewer: Viewer;
  private readonly canvas: Canvas;
  private readonly overlays: Overlays;
  private readonly resizes = new ResizeObserver(() => this.fit());
  private marked: Mark[] = [];

  constructor(
    private readonly container: HTMLElement,
    onPick: (elementId: string) => void,
  ) {
    this.viewer = new Viewer({
      container,
      // The wheel stays the page's.
      zoomScroll: { enabled: false },
      bpmnRenderer: { defaultStrokeColor: "#3b4754" },
    });
    this.canvas = this.viewer.get("canvas");
    this.overlays = this.viewer.get("overlays");
    this.viewer.on("element.click", ({ element }: { element: { businessObject: { id: string } } }) =>
      onPick(element.businessObject.id),
    );
    this.viewer.on("root.set", () => queueMicrotask(() => this.fit()));
  }

  async show(xml: string, needsLayout: boolean) {
    await this.viewer.importXML(needsLayout ? await layoutProcess(xml) : xml);
    this.resizes.observe(this.container);
  }

  mark(marks: Mark[]) {
    for (const { id, classes } of this.marked) classes.forEach((name) => this.canvas.removeMarker(id, name));
    this.overlays.remove({ type: "count" });
    this.marked = marks.filter(({ id }) => this.viewer.get<ElementRegistry>("elementRegistry").get(id));
    for (const mark of this.marked) {
      mark.classes.forEach((name) => this.canvas.addMarker(mark.id, name));
      if (mark.active)
        this.overlays.add(mark.id, "count", { html: badges(mark), position: { top: 0, left: 0 }, scale: { min: 0.8 } });
    }
  }

  fit() {
    this.canvas.resized();
    const { inner, outer } = this.canvas.viewbox();
    const scale = Math.min(largestFit, outer.width / (inner.width + 2 * margin), outer.height / (inner.height + 2 * margin));
    if (!(scale > 0)) return;
    const [width, height] = [outer.width / scale, outer.height / scale];
    this.canvas.viewbox({ x: inner.x + (inner.width - width) / 2, y: inner.y + (inner.height - height) / 2, width, height });
  }

  zoom(factor: number) {
    this.canvas.zoom(this.canvas.zoom() * factor);
  }

  destroy() {
    this.resizes.disconnect();
    this.viewer.destroy();
  }
}
