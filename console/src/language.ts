// These take the place of the services with which form-js evaluates conditions, options, limits and templates.
import { FeelersTemplating } from "@bpmn-io/form-js-viewer";
import { forFormJS, type Path } from "./draft";
import { type Answer, type Context, type Evaluator } from "./evaluator";
import { withEvaluation } from "./template-feel";
import type { Values } from "./values";

/** noOptions is not a list, so a field that gets it offers nothing and keeps its value. */
const noOptions = {};

/** placeOf tells the uses of one expression in the items of a list apart. */
const placeOf = (expression: string, context: Context) => JSON.stringify([expression, context._i_]);

/** withEqualsSigns keeps text that begins with one, after an insert, from being taken for an expression. */
const withEqualsSigns = (template: string) => (template.startsWith("=") ? template : template.replace(/}}(=+)/g, '}}{{"$1"}}'));

export class Language {
  /** refusals has those that decide what the form stores. In a template, one only shows as a warning sign. */
  readonly refusals = new Set<Answer>();
  /** optionExpressions are those that give a field its options. */
  optionExpressions = new Set<string | undefined>();
  /** A field drops a value that is not among its options, so it gets new ones only once all else has been computed. */
  offersOptions = false;
  private readonly offered = new WeakSet<Answer>();
  /** latest has what each place shows while its next answer is under way. */
  private readonly latest = new Map<string, unknown>();

  /** question gives an expression the form's values in place of form-js's own. */
  constructor(
    private readonly evaluator: Evaluator,
    private readonly question: Values["question"],
  ) {}

  /** answerTo is for an expression that has a say in what the form stores. */
  answerTo(expression: string, context: Context, owner?: Path) {
    const answer = this.evaluator.answerTo(expression, context, owner);
    if (answer?.refusal) this.refusals.add(answer);
    return answer;
  }

  /** forgetPlaces is for when values have changed places, or have come from elsewhere. */
  forgetPlaces() {
    this.latest.clear();
  }

  isExpression = (value: unknown): value is string => typeof value === "string" && value.startsWith("=");

  evaluate(text: unknown, theirs: Context = {}): unknown {
    if (!this.isExpression(text)) return null;
    const [expression, context] = this.question(text, theirs);
    const answer = this.answerTo(expression, context);
    if (!this.optionExpressions.has(expression)) return forFormJS(this.shown(answer, expression, context) ?? null);
    if (answer && !answer.refusal && this.offersOptions) this.offered.add(answer);
    const options = this.shown(answer && this.offered.has(answer) ? answer : undefined, expression, context);
    return options === undefined ? noOptions : forFormJS(options);
  }

  /** A condition has no input to test, so it is an expression like any other. */
  evaluateUnaryTest = (expression: unknown, context?: Context) => this.evaluate(expression, context) === true;

  templating() {
    const templating = new FeelersTemplating();
    const render = templating.evaluate.bind(templating);
    templating.evaluate = (template, theirs = {}, options) =>
      withEvaluation(
        (source, context) => this.insert("=" + source, context),
        () => render(withEqualsSigns(template), this.question("", theirs as Context)[1], options),
      );
    return templating;
  }

  private insert(expression: string, context: Context) {
    const answer = this.evaluator.answerTo(expression, context);
    if (answer?.refusal) throw new Error(answer.refusal);
    // The items of a template's loop have no place of their own.
    return context._parent_ ? answer?.result : this.shown(answer, expression, context);
  }

  private shown(answer: Answer | undefined, expression: string, context: Context) {
    const place = placeOf(expression, context);
    if (answer) this.latest.set(place, answer.result);
    return this.latest.get(place);
  }
}
