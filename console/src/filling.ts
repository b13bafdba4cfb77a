// Only this module and those that it imports know form-js. They are loaded with the first form.
import { Checklist, Form, Taglist } from "@bpmn-io/form-js-viewer";
import { parseJSON } from "./api";
import { compute, IdleField } from "./computed";
import { endpoints, type Uploader } from "./documents";
import { Draft, exactOptions, forFormJS, valueAt, withValue, type Path } from "./draft";
import { Evaluator, type Engine } from "./evaluator";
import { Language } from "./language";
import { filesOf, newPicker, Uploads } from "./picker";
import type { Variables } from "./replies";
import { inputProblem, isUnreadable, MomentField, momentProblems, newNumberField, noteTyping } from "./strict-fields";
import { Values, type Field, type FieldInstance, type Unshown } from "./values";

interface ListChange {
  dataPath: Path;
  index: number;
}

// If a list's options are computed, form-js gives it any value, and then fails on one that is no list, such as null.
for (const { config } of [Checklist, Taglist]) {
  const sanitize = config.sanitizeValue;
  config.sanitizeValue = (field) => (Array.isArray(field.value) ? sanitize(field) : []);
}

/** An InvalidExpression is a fault of the form, which asking again would not mend. */
class InvalidExpression extends Error {
  readonly isOfForm = true;
}

/** InvalidFields holds for as long as a field is marked. */
class InvalidFields extends Error {
  readonly isOfFields = true;
}

const retryPause = 2000;

const fieldElement = (target: EventTarget | null) => (target as Element | null)?.closest(".fjs-form-field");

/** guardOptions keeps form-js from failing when a list of options is hidden while it has the focus. */
function guardOptions(event: Event) {
  const isInOptions = fieldElement(event.target)?.matches(".fjs-form-field-radio, .fjs-form-field-checklist");
  if (isInOptions && !(event as FocusEvent).relatedTarget) event.stopPropagation();
}

/** A Filling is a deployed form on the screen. */
export class Filling {
  private readonly form: Form;
  /** values exists once the form has been imported. */
  private values!: Values;
  private readonly uploads: Uploads;
  private readonly evaluator: Evaluator;
  private readonly language: Language;
  /** settling is the evaluation that is under way. It takes in the changes that are made meanwhile. */
  private settling?: Promise<void>;
  private retry?: number;
  private isDestroyed = false;
  /** edits counts the changes of the form's data, but for those of computed fields. */
  private edits = 0;
  /** onSettled is called when an evaluation has ended. problem then says why the values are not up to date, if they are not. */
  onSettled = () => {};
  problem?: Error;
  private draft = new Draft({}, {});
  /** touched has the elements of the fields that the user has pressed or typed in. */
  private readonly touched = new Set<Element>();
  /** settled has the elements of the fields that have been drawn, and have dropped what was not among their first options. */
  private settled = new WeakSet<Element>();

  /** buttons has what the form's own buttons do. */
  constructor(
    private readonly container: HTMLElement,
    private readonly buttons: Record<string, () => void>,
    engine: Engine,
    upload: Uploader,
  ) {
    this.evaluator = new Evaluator(engine);
    this.language = new Language(this.evaluator, (...all) => this.values.question(...all));
    this.uploads = new Uploads(upload, (replace) => this.replaceFiles(replace));
    // With its usual delay, form-js erases what has just been typed whenever it draws the form again. Its types lack the option.
    const services = {
      expressionLanguage: ["value", this.language],
      templating: ["value", this.language.templating()],
      documentEndpointBuilder: ["value", endpoints],
    };
    const options = { container, debounce: false, additionalModules: [services] };
    this.form = new Form(options);
    const kinds = this.form.get<{ register(type: string, field: object): void }>("formFields");
    kinds.register(
      "number",
      newNumberField((path, shown) => this.draft.exactAt(path, shown)),
    );
    kinds.register("expression", IdleField);
    kinds.register("datetime", MomentField);
    kinds.register("filepicker", newPicker(this.uploads));
    const validator = this.form.get<{ validateFieldInstance(instance: FieldInstance, value: unknown): string[] }>("validator");
    const validate = validator.validateFieldInstance.bind(validator);
    validator.validateFieldInstance = (instance, value) => {
      const problems = this.typingProblems(instance, value);
      return problems.length > 0 ? problems : validate(instance, value);
    };
  }

  async show(schema: string, variables: Variables) {
    const exactSchema = parseJSON(schema);
    const bus = this.form.get<{ on<E>(type: string, listener: (event: E) => void): void }>("eventBus");
    bus.on<{ error?: Error }>("import.done", ({ error }) => {
      if (error) return;
      this.draft = new Draft(variables, structuredClone(this.form._getState().data));
      this.values = new Values(this.form, this.draft, variables);
      this.language.optionExpressions = new Set(
        this.fields()
          .getAll()
          .map((field) => field.valuesExpression),
      );
    });
    bus.on<{ fieldInstance: FieldInstance; value: unknown; exact?: unknown }>(
      "field.updated",
      ({ fieldInstance, value, exact }) => {
        const { type } = this.fieldOf(fieldInstance);
        if (type !== "expression") this.noteEdit();
        const byItself = exact === undefined && this.changesByItself(fieldInstance);
        const isChosen = !byItself && (this.isSelection(fieldInstance) || type === "select" || type === "radio");
        if (type !== "dynamiclist")
          this.draft.noteExact(fieldInstance.valuePath, isChosen ? exactOptions(value, [variables, exactSchema]) : exact);
        if (byItself) this.draft.noteShown(fieldInstance.valuePath, value);
        else if (this.isSelection(fieldInstance)) this.draft.noteChosen(fieldInstance.valuePath, value);
      },
    );
    const splice = ({ dataPath, index }: ListChange, removed: number, ...added: object[]) => {
      this.draft.spliceList(dataPath, index, removed, ...added);
      this.language.forgetPlaces();
    };
    bus.on<ListChange>("repeatRenderManager.add", (change) => splice(change, 0, {}));
    bus.on<ListChange>("repeatRenderManager.remove", (change) => splice(change, 1));
    for (const type of ["pointerdown", "click", "keydown", "input", "change"]) {
      this.container.addEventListener(type, (event) => this.noteTouch(event), { capture: true });
    }
    for (const type of ["input", "blur", "focusout", "keydown"]) {
      this.container.addEventListener(type, (event) => this.guardMoment(event), { capture: true });
    }
    for (const type of ["blur", "focusout"]) this.container.addEventListener(type, guardOptions, { capture: true });
    this.container.addEventListener("click", (click) => this.pressButton(click));
    await this.form.importSchema(forFormJS(exactSchema), forFormJS(variables));
    await this.follow();
  }

  /** entries returns the variables that the form has changed. It marks the fields that are not valid, and throws if there are any. */
  async entries(): Promise<Variables> {
    const files = () => this.values.pathsOf("filepicker").flatMap((path) => filesOf(valueAt(this.values.all, path)));
    do {
      while (this.settling) await this.follow();
      await this.uploads.finish(files());
      while (this.settling) await this.follow();
      this.evaluator.forgetTime();
      await this.settle(["change", "presubmit"]);
    } while (files().some((item) => this.uploads.of(item)));
    if (Object.keys(this.form.validate()).length > 0)
      throw new InvalidFields("some fields are missing or not valid: correct those that are marked");
    return this.values.changes();
  }

  namesRead = () => this.values.namesRead();

  unshown = (): Unshown[] => this.values.unshown;

  hasErrors = () => Object.keys(this.form._getState().errors).length > 0;

  /** renew shows the values that another client has given some variables, and computes with them. */
  async renew(changed: Variables) {
    this.values.given = { ...this.values.given, ...changed };
    const fresh = this.form._getInitializedFieldData(forFormJS(this.values.given));
    const shown = () => Object.fromEntries(Object.keys(changed).map((name) => [name, structuredClone(fresh[name])]));
    for (const [name, value] of Object.entries(shown())) this.draft.renew(name, changed[name], value);
    this.language.forgetPlaces();
    this.settled = new WeakSet();
    const { data, initialData } = this.form._getState();
    this.form._setState({ data: { ...data, ...shown() }, initialData: { ...initialData, ...shown() } });
    this.noteEdit();
    await this.follow();
  }

  destroy() {
    this.isDestroyed = true;
    clearTimeout(this.retry);
    this.form.destroy();
  }

  private replaceFiles(replace: (item: unknown) => unknown) {
    if (this.isDestroyed) return;
    this.values.update();
    let { data } = this.form._getState();
    for (const path of this.values.pathsOf("filepicker")) {
      const files = valueAt(data, path);
      if (Array.isArray(files)) data = withValue(data, path, files.map(replace)) as Variables;
    }
    this.form._setState({ data });
    this.noteEdit();
  }

  private noteEdit() {
    this.edits++;
    this.language.offersOptions = false;
    this.follow();
  }

  /** follow brings the form up to date with what has been entered. */
  private follow() {
    return (this.settling ?? this.settle(["change"])).catch(() => {});
  }

  /** settle ends once every expression has been evaluated on the form's present data. It throws if that cannot be done. */
  private settle(occasions: string[]) {
    const end = (problem?: Error) => {
      this.settling = undefined;
      this.container.removeAttribute("aria-busy");
      this.problem = problem;
      this.onSettled();
      if (!problem) return;
      if (!(problem instanceof InvalidExpression)) this.retry = window.setTimeout(() => this.follow(), retryPause);
      throw problem;
    };
    clearTimeout(this.retry);
    this.container.setAttribute("aria-busy", "true");
    // The first round must wait for the update that has called for it.
    return (this.settling = Promise.resolve()
      .then(() => this.evaluateInRounds(occasions))
      .then(() => end(), end));
  }

  /** evaluateInRounds goes on until a round in which the fields had their final options has asked and changed nothing. */
  private async evaluateInRounds(occasions: string[]) {
    const { language, evaluator } = this;
    language.offersOptions = false;
    for (let changes = 0; !this.isDestroyed;) {
      const { edits } = this;
      const hadOptions = language.offersOptions;
      this.values.update();
      evaluator.beginRound();
      language.refusals.clear();
      await this.redraw();
      if (hadOptions) await this.redraw();
      const fields = this.computedFields(occasions);
      if (this.isDestroyed) return;
      // The fields that have appeared or gone change the values, so nothing is computed from those that were asked about.
      const changed = this.values.update() || compute(this.form, this.draft, this.values, language, fields);
      if (occasions.includes("presubmit")) this.form.validate();
      else this.validateMarked();
      const isQuiet = !(await evaluator.askNode()) && !changed && edits === this.edits;
      if (isQuiet && hadOptions) break;
      language.offersOptions = isQuiet;
      changes = edits === this.edits ? changes + Number(changed) : 0;
      // A chain of fields needs a round for each, and so does one whose results reveal further fields.
      if (changes > 3 * (fields.length + this.fields().getAll().length))
        throw new InvalidExpression("the form's computed fields or conditions use each other, and never come to a result");
    }
    this.container.querySelectorAll(".fjs-form-field").forEach((element) => this.settled.add(element));
    for (const { expression, refusal } of language.refusals)
      throw new InvalidExpression(`the form's expression ${expression} has no result, because ${refusal}`);
  }

  /** validateMarked takes the error from a field that has become valid or hidden, also through a change of another. */
  private validateMarked() {
    const marked = this.form._getState().errors;
    if (!this.hasErrors()) return;
    const found = this.form.validate();
    const paths = this.instances().map(({ id, indexes = {} }) => [id, ...Object.values(indexes)]);
    const remaining = paths.filter((path) => valueAt(marked, path) && valueAt(found, path));
    this.form._setState({ errors: remaining.reduce<unknown>((all, path) => withValue(all, path, valueAt(found, path)), {}) });
  }

  private computedFields(occasions: string[]) {
    return this.instances().flatMap((fieldInstance) => {
      const { type, expression, computeOn = "", disabled } = this.fieldOf(fieldInstance);
      return type === "expression" && expression && !disabled && occasions.includes(computeOn)
        ? { fieldInstance, expression }
        : [];
    });
  }

  /**
   * redraw makes the fields do now what they put off until after the next frame. That is when a date field takes over
   * what was typed, and when a select field drops a value that is not among its options.
   */
  private async redraw() {
    // form-js evaluates its expressions again only for a new object.
    this.form._setState({ data: { ...this.form._getState().data } });
    await new Promise((drawn) => setTimeout(drawn));
  }

  private instances() {
    return this.form.get<{ getAllKeyed(): FieldInstance[] }>("formFieldInstanceRegistry").getAllKeyed();
  }

  private fields() {
    return this.form.get<{ get(id: string): Field; getAll(): Field[] }>("formFieldRegistry");
  }

  private fieldOf({ id }: FieldInstance) {
    return this.fields().get(id);
  }

  private heldBy({ valuePath }: FieldInstance) {
    return valueAt(this.form._getState().data, valuePath);
  }

  private isSelection(instance: FieldInstance) {
    return ["checklist", "taglist"].includes(this.fieldOf(instance).type);
  }

  /** elementOf finds a field by the id that form-js gives its input. A field that has several adds a suffix to that. */
  private elementOf({ id, indexes = {} }: FieldInstance) {
    const input = CSS.escape([`fjs-form-${this.form._id}-${id}`, ...Object.values(indexes)].join("_"));
    return fieldElement(this.container.querySelector(`[id="${input}"]`) ?? this.container.querySelector(`[id^="${input}-"]`));
  }

  private noteTouch({ target, isTrusted }: Event) {
    // The calendar of a date field makes up events whenever it is given a value.
    if (!isTrusted && (target as Element).matches(".flatpickr-input")) return;
    const element = fieldElement(target);
    if (element) this.touched.add(element);
  }

  private pressButton(click: MouseEvent) {
    const button = (click.target as Element).closest<HTMLButtonElement>(".fjs-form-field-button button");
    if (!button) return;
    click.preventDefault();
    // Enter in a field also clicks the first button, but is more likely meant to end a date or to pick an option.
    if (click.detail === 1 || (click.detail === 0 && button === document.activeElement)) this.buttons[button.type]?.();
  }

  /** guardMoment keeps form-js from taking a date or a time for anything but what was typed. */
  private guardMoment(event: Event) {
    const input = event.target as HTMLInputElement;
    if (!input.matches(".fjs-form-field-datetime .fjs-input")) return;
    if (event.type === "input") return noteTyping(input);
    if (!input.closest(".fjs-timepicker") || (event instanceof KeyboardEvent && event.key !== "Enter")) return;
    const instance = this.instances().find((instance) => this.elementOf(instance) === fieldElement(input));
    if (instance && inputProblem(input, this.fieldOf(instance).timeInterval, this.heldBy(instance))) event.stopPropagation();
  }

  private typingProblems(instance: FieldInstance, value: unknown): string[] {
    const { type, timeInterval } = this.fieldOf(instance);
    if (type === "number" && isUnreadable(value)) return [value.problem];
    const element = type === "datetime" && this.elementOf(instance);
    return element && this.touched.has(element) ? momentProblems(element, timeInterval, this.heldBy(instance)) : [];
  }

  /** changesByItself is true of a field that the user has left alone, unless it is meant to follow other fields. */
  private changesByItself(instance: FieldInstance) {
    const { type, valuesKey, valuesExpression } = this.fieldOf(instance);
    const element = this.elementOf(instance);
    if (["expression", "dynamiclist", "filepicker"].includes(type) || !element) return false;
    const hasNewOptions = (valuesKey || valuesExpression) && this.touched.size > 0 && this.settled.has(element);
    return !hasNewOptions && !this.touched.has(element);
  }
}
