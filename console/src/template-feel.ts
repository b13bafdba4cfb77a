// form-js and its templates import a FEEL library, and the templates cannot be given another. build.js puts this in its place.
import type { Context } from "./evaluator";

type Evaluation = (source: string, context: Context) => unknown;

let present: Evaluation;

export function withEvaluation<T>(evaluation: Evaluation, render: () => T): T {
  present = evaluation;
  return render();
}

/** A template has what it inserts turned into text by string(). It shows nothing for null. */
export const evaluate = (source: string, context: Context) => ({
  value: present(source, context) ?? (source.startsWith("string(") ? "" : null),
});

/** Only the services that language.ts replaces would call these. */
function unused(): never {
  throw new Error("the console has no FEEL of its own");
}

export { unused as parseExpression, unused as parseUnaryTests, unused as unaryTest };
