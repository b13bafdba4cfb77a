// Only this module, computed.ts and strict-fields.ts know form-js. They are loaded with the first form.
import { Checklist, Form, Taglist } from "@bpmn-io/form-js-viewer";
import { parseJSON } from "./api";
import { compute, IdleField } from "./computed";
import { Draft, exactOptions, forFormJS, isSame, valueAt, type Path } from "./draft";
import { shownForm } from "./exact-feel";
import type { Variables } from "./replies";
import { inputProblem, isUnreadable, momentProblems, newNumberField, noteTyping } from "./strict-fields";

/** A FieldInstance is a field on the screen. One in a list has an instance for each item. */
interface FieldInstance {
  id: string;
  valuePath: Path;
  indexes?: Record<string, number>;
}

interface Field {
  type: string;
  disabled?: boolean;
  readonly?: unknown;
  timeInterval?: number;
  expression?: string;
  computeOn?: string;
  valuesKey?: string;
  valuesExpression?: string;
}

interface ListChange {
  dataPath: Path;
  index: number;
}

// If a list's options are computed, form-js gives it any value, and then fails on one that is no list, such as null.
for (const { config } of [Checklist, Taglist]) {
  const sanitize = config.sanitizeValue;
  config.sanitizeValue = (field) => (Array.isArray(field.value) ? sanitize(field) : []);
}

const pathsOf = (instances: FieldInstance[]) => instances.map((instance) => instance.valuePath);

const fieldElement = (target: EventTarget | null) => (target as Element | null)?.closest(".fjs-form-field");

/** A Filling is a deployed form on the screen. */
export class Filling {
  asksForFiles = false;
  private readonly form: Form;
  private given: Variables = {};
  private computing?: number;
  private draft = new Draft({}, {});
  /** touched has the elements of the fields that the user has pressed or typed in. */
  private readonly touched = new Set<Element>();
  /** settled has the elements of the fields that have been drawn, and have dropped what was not among their first options. */
  private readonly settled = new WeakSet<Element>();
  private readonly drawings = new MutationObserver(() => this.noteDrawn());

  /** buttons has what the form's own buttons do. */
  constructor(
    private readonly container: HTMLElement,
    private readonly buttons: Record<string, () => void>,
  ) {
    // With its usual delay, form-js erases what has just been typed whenever it draws the form again. Its types lack the option.
    const options = { container, debounce: false };
    this.form = new Form(options);
    const kinds = this.form.get<{ register(type: string, field: object): void }>("formFields");
    kinds.register(
      "number",
      newNumberField((path, shown) => this.draft.exactAt(path, shown)),
    );
    kinds.register("expression", IdleField);
    const validator = this.form.get<{ validateFieldInstance(instance: FieldInstance, value: unknown): string[] }>("validator");
    const validate = validator.validateFieldInstance.bind(validator);
    validator.validateFieldInstance = (instance, value) => {
      const problems = this.typingProblems(instance, value);
      return problems.length > 0 ? problems : validate(instance, value);
    };
  }

  async show(schema: string, variables: Variables) {
    this.given = variables;
    this.attend();
    const exactSchema = parseJSON(schema);
    const bus = this.form.get<{ on<E>(type: string, listener: (event: E) => void): void }>("eventBus");
    bus.on("import.done", () => void (this.draft = new Draft(variables, structuredClone(this.form._getState().data))));
    bus.on<{ fieldInstance: FieldInstance; value: unknown; exact?: unknown }>(
      "field.updated",
      ({ fieldInstance, value, exact }) => {
        const { type } = this.fieldOf(fieldInstance);
        const byItself = exact === undefined && this.changesByItself(fieldInstance);
        const isChosen = !byItself && (this.isSelection(fieldInstance) || type === "select" || type === "radio");
        if (type !== "dynamiclist")
          this.draft.noteExact(fieldInstance.valuePath, isChosen ? exactOptions(value, [variables, exactSchema]) : exact);
        if (byItself) this.draft.noteShown(fieldInstance.valuePath, value);
        else if (this.isSelection(fieldInstance)) this.draft.noteChosen(fieldInstance.valuePath, value);
      },
    );
    for (const type of ["changed", "formFieldInstance.added"])
      bus.on(type, () => void (this.computing ??= window.setTimeout(() => this.compute(["change"]))));
    bus.on<ListChange>("repeatRenderManager.add", ({ dataPath, index }) => this.draft.spliceList(dataPath, index, 0, {}));
    bus.on<ListChange>("repeatRenderManager.remove", ({ dataPath, index }) => this.draft.spliceList(dataPath, index, 1));
    for (const type of ["pointerdown", "click", "keydown", "input", "change"]) {
      this.container.addEventListener(type, (event) => this.noteTouch(event), { capture: true });
    }
    for (const type of ["input", "blur", "focusout", "keydown"]) {
      this.container.addEventListener(type, (event) => this.guardMoment(event), { capture: true });
    }
    this.container.addEventListener("click", (click) => this.pressButton(click));
    this.drawings.observe(this.container, { childList: true, subtree: true });
    await this.form.importSchema(forFormJS(exactSchema), forFormJS(variables));
    // A deployment refuses file pickers, but an earlier release may have stored one.
    for (const field of this.fields()
      .getAll()
      .filter(({ type }) => type === "filepicker"))
      field.readonly = this.asksForFiles = true;
    await this.redraw();
  }

  /**
   * entries returns the variables that the form has changed. To send another would undo what has been written to it meanwhile.
   * It marks the fields that are not valid, and throws if there are any.
   */
  async entries(): Promise<Variables> {
    await this.redraw();
    // A result may reveal further fields.
    for (
      const seen = new Set<string>();
      seen.size < seen.add(JSON.stringify(pathsOf(this.instances()))).size;
      await this.redraw()
    )
      this.compute(["change", "presubmit"]);
    const { data, errors, files } = this.form.submit();
    if (files.size > 0) throw new Error("Millrace stores no files: open the task again, and pick none");
    if (Object.keys(errors).length > 0) throw new Error("some fields are missing or not valid: correct those that are marked");
    const enabled = this.instances().filter((instance) => !this.fieldOf(instance).disabled);
    const selections = enabled.filter((instance) => this.isSelection(instance));
    const result = this.draft.result(data, pathsOf(enabled), pathsOf(selections));
    return Object.fromEntries(Object.entries(result).filter(([name, value]) => !isSame(value, valueAt(this.given, [name]))));
  }

  /** attend makes this the form whose long numbers conditions and templates see. */
  attend() {
    shownForm.exactAt = (path, shown) => this.draft.exactAt(path, shown);
    shownForm.data = () => this.form._getState().data;
    return this;
  }

  destroy() {
    this.drawings.disconnect();
    this.form.destroy();
    clearTimeout(this.computing);
  }

  /** compute brings the expression fields up to date that are computed on some occasions. */
  private compute(occasions: string[]) {
    const fields = this.instances().flatMap((fieldInstance) => {
      const { type, expression, computeOn = "", disabled } = this.fieldOf(fieldInstance);
      return type === "expression" && expression && !disabled && occasions.includes(computeOn)
        ? { fieldInstance, expression }
        : [];
    });
    compute(this.form, this.draft, fields);
    // Its own changes call for no further round.
    clearTimeout(this.computing);
    this.computing = undefined;
  }

  /**
   * redraw makes the fields do now what they put off until after the next frame. That is when a date field takes over
   * what was typed, and when a select field drops a value that is not among its options.
   */
  private async redraw() {
    this.form._setState({});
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

  private isSelection(instance: FieldInstance) {
    return ["checklist", "taglist"].includes(this.fieldOf(instance).type);
  }

  /** elementOf finds a field by the id that form-js gives its input. A field that has several adds a suffix to that. */
  private elementOf({ id, indexes = {} }: FieldInstance) {
    const input = CSS.escape([`fjs-form-${this.form._id}-${id}`, ...Object.values(indexes)].join("_"));
    return fieldElement(this.container.querySelector(`[id="${input}"]`) ?? this.container.querySelector(`[id^="${input}-"]`));
  }

  /** noteDrawn waits until after the next frame, as the fields do, and so comes just after them. */
  private noteDrawn() {
    const drawn = this.container.querySelectorAll(".fjs-form-field");
    requestAnimationFrame(() => setTimeout(() => drawn.forEach((element) => this.settled.add(element))));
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
    if (instance && inputProblem(input, this.fieldOf(instance).timeInterval)) event.stopPropagation();
  }

  private typingProblems(instance: FieldInstance, value: unknown): string[] {
    const { type, timeInterval } = this.fieldOf(instance);
    if (type === "number" && isUnreadable(value)) return [value.problem];
    const element = type === "datetime" && this.elementOf(instance);
    return element && this.touched.has(element) ? momentProblems(element, timeInterval) : [];
  }

  /** changesByItself is true of a field that the user has left alone, unless it is meant to follow other fields. */
  private changesByItself(instance: FieldInstance) {
    const { type, valuesKey, valuesExpression } = this.fieldOf(instance);
    const element = this.elementOf(instance);
    if (type === "expression" || type === "dynamiclist" || !element) return false;
    const hasNewOptions = (valuesKey || valuesExpression) && this.touched.size > 0 && this.settled.has(element);
    return !hasNewOptions && !this.touched.has(element);
  }
}
