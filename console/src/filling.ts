// This is the one module that knows form-js. It is loaded with the first form.
import { Checklist, Form, Taglist } from "@bpmn-io/form-js-viewer";
import { Draft, forFormJS, isSame, valueAt, type Path } from "./draft";
import type { Variables } from "./replies";

/** A FieldInstance is a field on the screen. One in a list has an instance for each item. */
interface FieldInstance {
  id: string;
  valuePath: Path;
  indexes?: Record<string, number>;
}

interface Field {
  type: string;
  disabled?: boolean;
  serializeToString?: boolean;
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

/** exactNumber returns a typed number with all its digits, if it has more than a float is sure to hold. */
function exactNumber(typed: string) {
  const [, sign, whole, fraction = ""] = /^(-?)0*(\d*)[.,]?(\d*)$/.exec(typed.trim()) ?? [];
  if (whole === undefined || (whole + fraction).length <= 15) return undefined;
  return JSON.rawJSON?.(`${sign}${whole || 0}${fraction && "." + fraction}`);
}

const pathsOf = (instances: FieldInstance[]) => instances.map((instance) => instance.valuePath);

const fieldElement = (target: EventTarget | null) => (target as Element | null)?.closest(".fjs-form-field");

/** A Filling is a deployed form on the screen. */
export class Filling {
  private readonly form: Form;
  private given: Variables = {};
  private draft = new Draft({}, {});
  /** touched has the elements of the fields that the user has pressed or typed in. */
  private readonly touched = new Set<Element>();
  /** settled has the elements of the fields that have been drawn, and have dropped what was not among their first options. */
  private readonly settled = new WeakSet<Element>();
  private readonly drawings = new MutationObserver(() => this.noteDrawn());

  constructor(private readonly container: HTMLElement) {
    // With its usual delay, form-js erases what has just been typed whenever it draws the form again. Its types lack the option.
    const options = { container, debounce: false };
    this.form = new Form(options);
  }

  async show(schema: string, variables: Variables) {
    this.given = variables;
    const bus = this.form.get<{ on<E>(type: string, listener: (event: E) => void): void }>("eventBus");
    bus.on("import.done", () => void (this.draft = new Draft(variables, structuredClone(this.form._getState().data))));
    bus.on<{ fieldInstance: FieldInstance; value: unknown }>("field.updated", ({ fieldInstance, value }) => {
      if (this.changesByItself(fieldInstance)) this.draft.noteShown(fieldInstance.valuePath, value);
      else if (this.isSelection(fieldInstance)) this.draft.noteChosen(fieldInstance.valuePath, value);
    });
    bus.on<ListChange>("repeatRenderManager.add", ({ dataPath, index }) => this.draft.spliceList(dataPath, index, 0, {}));
    bus.on<ListChange>("repeatRenderManager.remove", ({ dataPath, index }) => this.draft.spliceList(dataPath, index, 1));
    for (const type of ["pointerdown", "click", "keydown", "input", "change"]) {
      this.container.addEventListener(type, (event) => this.noteTouch(event), { capture: true });
    }
    this.drawings.observe(this.container, { childList: true, subtree: true });
    await this.form.importSchema(JSON.parse(schema), forFormJS(variables));
    await this.redraw();
  }

  /**
   * entries returns the variables that the form has changed. To send another would undo what has been written to it meanwhile.
   * It marks the fields that are not valid, and throws if there are any.
   */
  async entries(): Promise<Variables> {
    await this.redraw();
    const { data, errors } = this.form.submit();
    if (Object.keys(errors).length > 0) throw new Error("some fields are missing or not valid: correct those that are marked");
    const enabled = this.instances().filter((instance) => !this.fieldOf(instance).disabled);
    const selections = enabled.filter((instance) => this.isSelection(instance));
    const result = this.draft.result(data, pathsOf(enabled), pathsOf(selections));
    return Object.fromEntries(Object.entries(result).filter(([name, value]) => !isSame(value, valueAt(this.given, [name]))));
  }

  destroy() {
    this.drawings.disconnect();
    this.form.destroy();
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

  private fieldOf({ id }: FieldInstance) {
    return this.form.get<{ get(id: string): Field }>("formFieldRegistry").get(id);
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

  private noteTouch({ type, target, isTrusted }: Event) {
    // The calendar of a date field makes up events whenever it is given a value.
    if (!isTrusted && (target as Element).matches(".flatpickr-input")) return;
    const element = fieldElement(target);
    if (element) this.touched.add(element);
    const exact = type === "input" && exactNumber((target as HTMLInputElement).value ?? "");
    if (!exact) return;
    const instance = this.instances().find((instance) => this.elementOf(instance) === element);
    if (!instance) return;
    const field = this.fieldOf(instance);
    if (field.type === "number" && !field.serializeToString)
      this.draft.noteExact(instance.valuePath, Number(JSON.stringify(exact)), exact);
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
