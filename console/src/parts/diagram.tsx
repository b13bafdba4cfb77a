import { useEffect, useRef, useState } from "preact/hooks";
import type { Drawing, Mark } from "../drawing";
import { brief, sum } from "../format";
import { scopesOf, type Model } from "../model";
import type { ElementCounts } from "../replies";
import { Loading, Notice } from "./states";

/** marksOf shows where instances are. Those that have an incident are among the active. A collapsed subprocess has the incidents inside it. */
export function marksOf(model: Model, elements: ElementCounts[]): Mark[] {
  const stuck = elements.filter(({ incidents }) => incidents > 0);
  return elements
    .filter(({ active }) => active > 0)
    .map(({ elementId: id, active, incidents: own }) => {
      const hidden = model.elements.get(id)?.expanded
        ? []
        : stuck.filter(({ elementId }) => scopesOf(model, elementId).includes(id));
      const incidents = own + sum(hidden, (element) => element.incidents);
      return {
        id,
        classes: [incidents > 0 ? "stuck" : "busy"],
        active: brief(active),
        incidents: incidents > 0 ? `⚠ ${brief(incidents)}` : undefined,
      };
    });
}

const zoomStep = 1.3;

export function Diagram({ model, marks, onPick }: { model: Model; marks: Mark[]; onPick?: (elementId: string) => void }) {
  const container = useRef<HTMLDivElement>(null);
  const [drawing, setDrawing] = useState<Drawing>();
  const [error, setError] = useState<Error>();
  useEffect(() => {
    const made = import("../drawing").then(
      ({ Drawing }) => new Drawing(container.current!, (id) => model.elements.has(id) && onPick?.(id)),
    );
    const shown = made.then((drawing) => drawing.show(model.xml, !model.drawn).then(() => setDrawing(drawing))).catch(setError);
    return () =>
      void shown
        .then(() => made)
        .then(
          (drawing) => drawing.destroy(),
          () => {},
        );
  }, []);
  useEffect(() => drawing?.mark(marks), [drawing, JSON.stringify(marks)]);

  if (error) return <Notice tone="warn">This model cannot be drawn: {error.message}</Notice>;
  return (
    <figure class={`diagram ${onPick ? "pickable" : ""}`} aria-label={`Diagram of ${model.name}`}>
      <div class="canvas" ref={container} />
      {!drawing && <Loading />}
      <div class="zoom">
        <button aria-label="Zoom in" onClick={() => drawing?.zoom(zoomStep)}>
          +
        </button>
        <button aria-label="Zoom out" onClick={() => drawing?.zoom(1 / zoomStep)}>
          −
        </button>
        <button onClick={() => drawing?.fit()}>Fit</button>
      </div>
      {!model.drawn && <figcaption>Laid out here: the file has no diagram.</figcaption>}
    </figure>
  );
}
