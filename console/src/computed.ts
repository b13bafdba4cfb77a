// form-js computes each expression field once for a change, in no order, so one that uses another lags behind.
// Here they are computed until none changes any more.
import { buildExpressionContext, ExpressionField, type Form } from "@bpmn-io/form-js-viewer";
import { Calculator } from "./decimals";
import { forFormJS, isSame, mapLeaves, valueAt, type Draft, type Path } from "./draft";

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
function contextAt(data: unknown, path: Path): object | undefined {
  let scope = { data, this: data, parent: null as unknown, i: [] as number[] };
  for (const [depth, step] of path.entries()) {
    if (typeof step !== "number") continue;
    const parent = buildExpressionContext({ ...scope, data: scope.this });
    scope = { data, this: valueAt(data, path.slice(0, depth + 1)), parent, i: [...scope.i, step + 1] };
  }
  return scope.this ? buildExpressionContext(scope) : undefined;
}

/** compute brings fields up to date. A chain needs at most a pass for each, and fields that use each other get no more. */
export function compute(form: Form, draft: Draft, fields: Computed[]) {
  const calculator = new Calculator();
  let data = fields.length > 0 && visibleData(form, draft);
  for (let turn = 0, until = fields.length; turn < Math.min(until, fields.length ** 2); turn++) {
    const { fieldInstance, expression } = fields[turn % fields.length]!;
    const context = contextAt(data, fieldInstance.valuePath);
    if (!context) continue;
    const exact = expression.startsWith("=") ? calculator.evaluate(expression.slice(1), context) : expression;
    if (isSame(exact, valueAt(data, fieldInstance.valuePath))) continue;
    const update = { fieldInstance, value: forFormJS(exact), exact };
    form._update(update);
    data = visibleData(form, draft);
    until = turn + fields.length;
  }
}
