// A form has one set of values: the task's variables, with the fields that are on the screen laid over them. Every
// expression is evaluated on that set, and completing stores it. What form-js holds is only the state of the inputs.
import { buildExpressionContext, type Form } from "@bpmn-io/form-js-viewer";
import { parseJSON } from "./api";
import { isContainer, isEmpty, isSame, isVacant, mapLeaves, valueAt, withValue, type Draft, type Path } from "./draft";
import { mentionedNames, type Context } from "./evaluator";
import type { Variables } from "./replies";
import { readNumber } from "./typed";

export interface Field {
  id: string;
  type: string;
  key?: string;
  components?: Field[];
  isRepeating?: boolean;
  conditional?: { hide?: string };
  defaultValue?: unknown;
  disabled?: boolean;
  serializeToString?: boolean;
  timeInterval?: number;
  expression?: string;
  computeOn?: string;
  valuesKey?: string;
  valuesExpression?: string;
}

/** A FieldInstance is a field on the screen. One in a list has an instance for each item. */
export interface FieldInstance {
  id: string;
  valuePath: Path;
  indexes?: Record<string, number>;
}

/** A Slot is the place of a field's or a list's value, whether that is on the screen or not. */
interface Slot {
  field: Field;
  path: Path;
  /** owners has the ids of the field and of the groups and lists around it. */
  owners: string[];
}

/** An Unshown is a value that is kept although its field cannot show it. */
export interface Unshown {
  name: string;
  value: unknown;
}

/** An expression that has one of these by itself may read any variable. */
const wholeScope = /\b_?(this|parent)_?\b(?!\s*\.)/;

/** ownerMark separates a condition from the id of its field, which form-js does not pass on. */
const ownerMark = "\0";

/** expressionsIn returns the expressions of some part of a schema, and those in its templates. */
function expressionsIn(schema: unknown) {
  const found: string[] = [];
  mapLeaves(schema, (leaf) => {
    if (typeof leaf === "string") found.push(...(leaf.startsWith("=") ? [leaf] : (leaf.match(/{{.*?}}/gs) ?? [])));
  });
  return found;
}

/**
 * inTypeOf returns a value as a field shows it, with all its digits. One that the field cannot show stays as it is.
 * So does a number in a text field, which many forms only display, and which the model may still compare.
 */
function inTypeOf({ type, serializeToString }: Field, value: unknown) {
  if (value === undefined || value === null || isContainer(value)) return value;
  const text = typeof value === "string" ? value : JSON.stringify(value);
  if (type === "checkbox" && text === "") return false;
  if (type !== "number") return value;
  if (text === "") return null;
  if (!Number.isFinite(Number(text))) return value;
  if (serializeToString) return text;
  if (typeof value !== "string") return value;
  const digits = readNumber(text).value;
  return digits && Number(digits) === Number(text) ? parseJSON(digits) : Number(text);
}

const isItemIndex = (step: string | number) => typeof step === "number";

/** contextAt adds the names by which a field in a list knows its item. */
function contextAt(data: unknown, path: Path): Context {
  let scope = { data, this: data, parent: null as unknown, i: [] as number[] };
  for (const [depth, step] of path.entries()) {
    if (typeof step !== "number") continue;
    const parent = buildExpressionContext({ ...scope, data: scope.this });
    scope = { data, this: valueAt(data, path.slice(0, depth + 1)) ?? {}, parent, i: [...scope.i, step + 1] };
  }
  return buildExpressionContext(scope);
}

export class Values {
  /** all is the set as of the last update. */
  all: Variables;
  unshown: Unshown[] = [];
  private slots: Slot[] = [];
  /** items has the path of each item of a list in form-js's state, which is all that tells where an expression stands. */
  private readonly items = new WeakMap<object, Path>();
  private readonly named: Set<string>;
  private readonly readsAll: boolean;

  /** The form has just been imported. given is what the task has. */
  constructor(
    private readonly form: Form,
    private readonly draft: Draft,
    public given: Variables,
  ) {
    this.all = given;
    const expressions = expressionsIn(form._getState().schema);
    this.named = new Set(expressions.flatMap((expression) => [...mentionedNames(expression)]));
    this.readsAll = expressions.some((expression) => wholeScope.test(expression));
    for (const field of this.fields().getAll()) if (field.conditional?.hide) field.conditional.hide += ownerMark + field.id;
    // With this, form-js makes a set of its own for expressions.
    form.get<{ applyConditions: unknown }>("conditionChecker").applyConditions = (data: unknown) => data;
    const noteItems = (value: unknown, path: Path) => {
      if (!isContainer(value)) return;
      if (path.some(isItemIndex)) this.items.set(value, path);
      for (const [name, member] of Object.entries(value))
        noteItems(member, [...path, Array.isArray(value) ? Number(name) : name]);
    };
    noteItems(form._getState().data, []);
    form.on("changed", 2000, () => noteItems(form._getState().data, []));
  }

  /** update takes in what is on the screen, and reports whether that has changed the set. */
  update() {
    const { data, schema } = this.form._getState();
    const onScreen = this.form.get<{ getAll(): FieldInstance[] }>("formFieldInstanceRegistry").getAll();
    const places = new Set(onScreen.map(({ id, valuePath }) => JSON.stringify([id, valuePath])));
    const isShown = ({ field, path }: Slot) => places.has(JSON.stringify([field.id, path]));
    const pathsOf = (slots: Slot[]) => slots.map((slot) => slot.path);
    this.slots = this.slotsOf(schema, {}, []);
    const shown = this.slots.filter((slot) => !slot.field.components && isShown(slot));
    const giving = shown.filter(({ field }) => !field.disabled || field.defaultValue !== undefined);
    const selections = giving.filter(({ field }) => ["checklist", "taglist", "filepicker"].includes(field.type));
    let all: unknown = this.draft.result(data, pathsOf(giving), pathsOf(selections));
    const hiddenLists: Path[] = [];
    for (const slot of this.slots) {
      const { field, path } = slot;
      const isInside = (list: Path) => isSame(list, path.slice(0, list.length));
      if (field.components && !isShown(slot) && !hiddenLists.some(isInside)) {
        hiddenLists.push(path);
        const original = this.draft.originalList(this.given, path);
        if (!isSame(valueAt(all, path), original)) all = withValue(all, path, original);
      }
      // A field that has no value, or null, is empty. That is stored only if an expression can tell the difference.
      const item = path.slice(0, path.findLastIndex(isItemIndex) + 1);
      const hasNone = isVacant(all, path, true) || valueAt(all, path) === null;
      if (this.emptyOf(slot) !== undefined && isContainer(valueAt(all, item)) && hasNone)
        all = withValue(all, path, this.emptyOf(slot));
      // Likewise, a value of the task takes on the type of its field.
      const value = valueAt(all, path);
      const seen = this.seenAs(slot, value);
      if (seen !== value && (isSame(value, this.draft.storedAt(path)) || hiddenLists.some(isInside)))
        all = withValue(all, path, seen);
    }
    this.unshown = shown.flatMap(({ path }) => {
      const [value, input] = [valueAt(all, path), valueAt(data, path)];
      const lacksItems = Array.isArray(value) && Array.isArray(input) && input.length < value.length;
      return (isEmpty(input) && !isEmpty(value)) || lacksItems ? { name: path.join("."), value } : [];
    });
    const next = Object.fromEntries(Object.entries(all as Variables).filter(([, value]) => value !== undefined));
    const hasChanged = !isSame(next, this.all);
    this.all = next;
    return hasChanged;
  }

  /** changes returns the variables that differ from the task's. To send another would undo what has been written to it meanwhile. */
  changes(): Variables {
    return Object.fromEntries(Object.entries(this.all).filter(([name, value]) => !isSame(value, valueAt(this.given, [name]))));
  }

  /** namesRead returns those of the variables that the form can show or compute with, or nothing if that is all of them. */
  namesRead() {
    const sources = this.fields()
      .getAll()
      .flatMap((field) => field.valuesKey ?? []);
    return this.readsAll ? undefined : [...this.named, ...sources, ...this.slots.map(({ path }) => String(path[0]))];
  }

  /** pathsOf returns the places of the fields of a type, hidden or not. */
  pathsOf(type: string) {
    return this.slots.filter(({ field }) => field.type === type).map((slot) => slot.path);
  }

  /** question returns an expression of form-js, and the context in which it is evaluated in place of form-js's own. */
  question(text: string, theirs: Context): [expression: string, context: Context] {
    const [expression = "", owner] = text.split(ownerMark);
    return [expression, this.contextFor(this.items.get(theirs._this_ as object) ?? [], owner, expression)];
  }

  /**
   * contextFor is for an expression at a place. One that decides on its own field's value, by computing or by hiding it,
   * sees what the task has there. So `count + 1` counts once, and a field does not vanish while it is being filled in.
   */
  contextFor(place: Path, owner?: string, expression = "") {
    const names = mentionedNames(expression);
    const isOwn = ({ path, owners }: Slot) =>
      owners.includes(owner!) && path.some((step) => names.has(String(step))) && place.every((step, n) => step === path[n]);
    const own = owner ? this.slots.filter(isOwn) : [];
    const restore = (all: unknown, slot: Slot) =>
      withValue(all, slot.path, this.seenAs(slot, this.draft.storedAt(slot.path)) ?? this.emptyOf(slot) ?? null);
    return contextAt(own.reduce(restore, this.all), place);
  }

  private isNamed(path: Path) {
    return this.named.has(String(path.at(-1)));
  }

  private seenAs({ field, path }: Slot, value: unknown) {
    return this.isNamed(path) ? inTypeOf(field, value) : value;
  }

  private emptyOf({ field, path }: Slot) {
    if (!this.isNamed(path)) return undefined;
    return field.components ? [] : (this.configOf(field).emptyValue ?? undefined);
  }

  private slotsOf(field: Field, indexes: Record<string, number>, around: string[]): Slot[] {
    const { keyed, repeatable } = this.configOf(field);
    const path = this.form
      .get<{ getValuePath(field: Field, options: object): Path }>("pathRegistry")
      .getValuePath(field, { indexes });
    const slot = { field, path, owners: [...around, field.id] };
    const inside = (at: typeof indexes) => field.components?.flatMap((child) => this.slotsOf(child, at, slot.owners)) ?? [];
    if (!repeatable || !field.isRepeating) return keyed ? [slot] : inside(indexes);
    const items = valueAt(this.form._getState().data, path);
    return [slot, ...(Array.isArray(items) ? items : []).flatMap((_, n) => inside({ ...indexes, [field.id]: n }))];
  }

  private configOf({ type }: Field) {
    type Config = { keyed?: boolean; repeatable?: boolean; emptyValue?: unknown };
    return this.form.get<{ get(type: string): { config: Config } }>("formFields").get(type).config;
  }

  private fields() {
    return this.form.get<{ getAll(): Field[] }>("formFieldRegistry");
  }
}
