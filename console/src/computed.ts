// form-js computes each expression field once for a change, in no order, so one that uses another lags behind.
// Here they are computed in rounds, which filling.ts repeats until none changes any more.
import { buildExpressionContext, ExpressionField, type Form } from "@bpmn-io/form-js-viewer";
import { forFormJS, isSame, mapLeaves, valueAt, withValue, type Draft, type Path } from "./draft";
import type { Context } from "./evaluator";
import type { Language } from "./language";

/** IdleField takes the place of form-js's own expression field. */
export const IdleField = Object.assign(() => null, { config: ExpressionField.config });

/** A Computed is an expression field that is not hidden. */
export interface Computed {
  fieldInstance: { valuePath: Path };
  expression: string;
}

/** visibleData returns what an expression sees, with exact numbers. That leaves out what was entered in hidden fields. */
function visibleData(form: Form, draft: Draft) {
  const { initialData, data } = form._getState();
  const checker = form.get<{ applyConditions(data: unknown, context: unknown): object }>("conditionChecker");
  return mapLeaves({ ...initialData, ...checker.applyConditions(data, data) }, (shown, path) => draft.exactAt(path, shown));
}

/** contextAt adds the names by which a field in a list knows its item. It returns nothing if that has been removed. */
function contextAt(data: unknown, path: Path): Context | undefined {
  let scope = { data, this: data, parent: null as unknown, i: [] as number[] };
  for (const [depth, step] of path.entries()) {
    if (typeof step !== "number") continue;
    const parent = buildExpressionContext({ ...scope, data: scope.this });
    scope = { data, this: valueAt(data, path.slice(0, depth + 1)), parent, i: [...scope.i, step + 1] };
  }
  return scope.this ? buildExpressionContext(scope) : undefined;
}

/** compute gives the fields those results that have come, and reports whether that has changed any. */
export function compute(form: Form, draft: Draft, language: Language, fields: Computed[]) {
  const data = fields.length > 0 && visibleData(form, draft);
  const updates = fields.flatMap(({ fieldInstance, expression }) => {
    const path = fieldInstance.valuePath;
    // A field that names itself sees what the task has, so that `count + 1` counts once.
    const context = contextAt(data, path) && contextAt(withValue(data, path, draft.storedAt(path) ?? null), path);
    const answer =
      context && (language.isExpression(expression) ? language.answerTo(expression, context, path) : { result: expression });
    if (!answer || isSame(answer.result, valueAt(data, path))) return [];
    return { fieldInstance, value: forFormJS(answer.result), exact: answer.result };
  });
  updates.forEach((update) => form._update(update));
  return updates.length > 0;
}

const isLong = (shown: unknown) => typeof shown !== "object" && /^-?[\d.]{16}/.test(String(shown));

/**
 * exactVariables puts the numbers back for which the form has floats or texts of digits. It finds one in the item of a list
 * by its name and value, and by the item's place.
 */
export function exactVariables(form: Form, draft: Draft, variables: Context, context: Context) {
  const place = (context._i_ ?? []) as number[];
  const isHere = (path: Path) =>
    path.filter((step) => typeof step === "number").every((index, depth) => (place[depth] ?? index + 1) === index + 1);
  return mapLeaves(variables, (shown, path) => {
    let exact = draft.exactAt(path, shown);
    if (exact === shown && isLong(shown) && /^_?(this|parent)_?$/.test(String(path[0])))
      mapLeaves(form._getState().data, (leaf, at) => {
        if (leaf === shown && at.at(-1) === path.at(-1) && isHere(at)) exact = draft.exactAt(at, shown);
      });
    return exact;
  }) as Context;
}
