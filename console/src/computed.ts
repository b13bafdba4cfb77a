// form-js computes each expression field once for a change, in no order, so one that uses another lags behind.
// Here they are computed in rounds, which filling.ts repeats until none changes any more.
import { ExpressionField, type Form } from "@bpmn-io/form-js-viewer";
import { forFormJS, isSame, mapLeaves, valueAt, type Draft } from "./draft";
import type { Language } from "./language";
import type { FieldInstance, Values } from "./values";

/** IdleField takes the place of form-js's own expression field. */
export const IdleField = Object.assign(() => null, { config: ExpressionField.config });

/** A Computed is an expression field that is not hidden. */
export interface Computed {
  fieldInstance: FieldInstance;
  expression: string;
}

/** compute gives the fields those results that have come, and reports whether that has changed any. */
export function compute(form: Form, draft: Draft, values: Values, language: Language, fields: Computed[]) {
  const updates = fields.flatMap(({ fieldInstance, expression }) => {
    const path = fieldInstance.valuePath;
    const held = valueAt(form._getState().data, path);
    // The field's item has been removed from its list.
    if (held === undefined) return [];
    const answer = language.isExpression(expression)
      ? language.answerTo(expression, values.contextFor(path, fieldInstance.id, expression), path)
      : { result: expression };
    const exact = mapLeaves(held, (shown, at) => draft.exactAt(at, shown), path);
    if (!answer || isSame(answer.result, exact)) return [];
    return { fieldInstance, value: forFormJS(answer.result), exact: answer.result };
  });
  updates.forEach((update) => form._update(update));
  return updates.length > 0;
}
