import type { Variables } from "./replies";

/** A Path leads from a variable's name to a value inside it. */
export type Path = (string | number)[];

type Container = Record<string | number, unknown>;

export const isContainer = (value: unknown): value is Container =>
  typeof value === "object" && value !== null && !JSON.isRawJSON?.(value);

const memberOf = (value: unknown, step: string | number) =>
  isContainer(value) && Object.hasOwn(value, step) ? value[step] : undefined;

export const valueAt = (root: unknown, path: Path) => path.reduce(memberOf, root);

/** withValue returns a copy of root that has a value at a path. Whatever is in the way is replaced. */
export function withValue(root: unknown, [step, ...rest]: Path, value: unknown): unknown {
  if (step === undefined) return value;
  const inner = withValue(memberOf(root, step), rest, value);
  if (typeof step === "number") return Object.assign(Array.isArray(root) ? [...root] : [], { [step]: inner });
  return { ...(isContainer(root) && !Array.isArray(root) && root), [step]: inner };
}

/** isVacant says that nothing is at a path, and that nothing would have to be replaced to put a value there, or only a null. */
export function isVacant(root: unknown, [step, ...rest]: Path, overNull = false): boolean {
  if (root === undefined || (overNull && root === null && step !== undefined)) return true;
  if (step === undefined || !isContainer(root) || Array.isArray(root) !== (typeof step === "number")) return false;
  return isVacant(memberOf(root, step), rest, overNull);
}

/** isEmpty is true of what a field has when nothing has been entered. */
export const isEmpty = (value: unknown) => (Array.isArray(value) ? value.length === 0 : !value && value !== 0);

export const isSame = (a: unknown, b: unknown) => JSON.stringify(a) === JSON.stringify(b);

const includes = (list: unknown[], item: unknown) => list.some((other) => isSame(other, item));

/** forFormJS gives plain numbers in place of the exact ones. A long integer is an id, so a text field is to show all its digits. */
export const forFormJS = <T>(exact: T): T =>
  JSON.parse(JSON.stringify(exact), (_, value, context?: { source: string }) =>
    typeof value === "number" && !Number.isSafeInteger(value) && context && /^-?\d+$/.test(context.source)
      ? context.source
      : value,
  );

/** mapLeaves returns a copy of a value, in which all but the lists and objects have been replaced. */
export function mapLeaves(value: unknown, replace: (leaf: unknown, path: Path) => unknown, path: Path = []): unknown {
  if (Array.isArray(value)) return value.map((item, n) => mapLeaves(item, replace, [...path, n]));
  if (!isContainer(value) || Object.getPrototypeOf(value) !== Object.prototype) return replace(value, path);
  return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, mapLeaves(member, replace, [...path, name])]));
}

/** exactOptions undoes forFormJS for what was chosen from among the values of a source. */
export function exactOptions(chosen: unknown, source: unknown) {
  const offered = new Set<string>();
  mapLeaves(source, (leaf) => offered.add(JSON.stringify(leaf)));
  const wasNumber = (text: string) => /^-?\d{16,}$/.test(text) && offered.has(text) && !offered.has(`"${text}"`);
  return mapLeaves(chosen, (leaf) => (typeof leaf === "string" && wasNumber(leaf) && JSON.rawJSON?.(leaf)) || leaf);
}

/**
 * A Draft tells what the user has changed in a form from what the form has made of its variables. A form converts, rounds
 * and drops values as it shows them. So the draft keeps each value twice: as it is stored, and as the form shows it.
 */
export class Draft {
  /** exact has the values that were entered, where the form may hold them less exactly. */
  private exact: unknown = {};
  /** splices has each addition and removal of an item, in order. */
  private splices: { path: Path; splice: (root: unknown) => unknown }[] = [];

  constructor(
    private stored: unknown,
    private shown: unknown,
  ) {}

  /** noteShown says that the form has changed a value by itself, and not for the user. */
  noteShown(path: Path, value: unknown) {
    this.shown = withValue(this.shown, path, value);
  }

  /** noteChosen says which options the user has chosen. A stored item among them is on offer now, even if it was not at first. */
  noteChosen(path: Path, chosen: unknown) {
    const [stored, shown] = [this.stored, this.shown].map((root) => valueAt(root, path));
    if (!Array.isArray(chosen) || !Array.isArray(stored) || !Array.isArray(shown)) return;
    this.noteShown(path, [...shown, ...chosen.filter((item) => includes(forFormJS(stored), item) && !includes(shown, item))]);
  }

  /** noteExact says what a value that the form shows stands for. */
  noteExact(path: Path, exact: unknown) {
    this.exact = withValue(this.exact, path, exact);
  }

  /** exactAt returns the number that a float or a text of digits in the form stands for, and any other value as it is. */
  exactAt(path: Path, shown: unknown) {
    const standsFor = (exact: unknown) => {
      const digits = typeof exact === "number" || JSON.isRawJSON?.(exact) ? JSON.stringify(exact) : undefined;
      return digits && (shown === Number(digits) || shown === forFormJS(exact));
    };
    return [this.exact, this.stored].map((root) => valueAt(root, path)).find(standsFor) ?? shown;
  }

  /** storedAt returns the value that the task has. */
  storedAt(path: Path) {
    return valueAt(this.stored, path);
  }

  /** renew takes another value for a variable, and forgets what was entered for it. */
  renew(name: string, stored: unknown, shown: unknown) {
    this.stored = withValue(this.stored, [name], stored);
    this.shown = withValue(this.shown, [name], shown);
    this.exact = withValue(this.exact, [name], undefined);
    this.splices = this.splices.filter(({ path }) => path[0] !== name);
  }

  /** spliceList follows a list that has lost an item or gained one, so that the other items keep their values. */
  spliceList(path: Path, index: number, removed: number, ...added: object[]) {
    const splice = (root: unknown) => {
      const list = valueAt(root, path);
      return withValue(
        root,
        path,
        (Array.isArray(list) ? list : Array(index + removed).fill({})).toSpliced(index, removed, ...added),
      );
    };
    this.stored = splice(this.stored);
    this.shown = splice(this.shown);
    this.exact = splice(this.exact);
    this.splices.push({ path, splice });
  }

  /** originalList returns a list as it is in the given variables, although the lists around it may have lost or gained items. */
  originalList(given: Variables, list: Path) {
    const around = this.splices.filter(({ path }) => path.length < list.length);
    const shifted = around.reduce<unknown>((root, { splice }) => splice(root), given);
    return valueAt(shifted, list);
  }

  /**
   * result lays the changed values of some fields over the stored variables. A field that has no stored value gives its own.
   * selections are those of the fields whose values are lists of options.
   */
  result(data: unknown, fields: Path[], selections: Path[]): Variables {
    const exactAt = (path: Path) => valueAt(this.exact, path) ?? valueAt(data, path);
    const changed = fields.filter((path) => JSON.isRawJSON?.(exactAt(path)) || !isSame(exactAt(path), valueAt(this.shown, path)));
    const entered = (path: Path) => (selections.includes(path) ? this.selection(exactAt(path), path) : exactAt(path));
    const lay = (root: unknown, path: Path) => withValue(root, path, entered(path));
    const edited = changed.reduce(lay, this.stored);
    const filled = fields.filter((path) => isVacant(edited, path, !isEmpty(exactAt(path)))).reduce(lay, edited);
    return fields.filter((path) => isVacant(filled, path)).reduce(lay, filled) as Variables;
  }

  /** selection returns the options that are chosen, and the stored items that the form did not offer. */
  private selection(chosen: unknown, path: Path) {
    const [stored, shown] = [this.stored, this.shown].map((root) => valueAt(root, path));
    if (!Array.isArray(chosen) || !Array.isArray(stored) || !Array.isArray(shown)) return chosen;
    const kept = stored.filter((item) => includes(forFormJS(chosen), forFormJS(item)) || !includes(shown, forFormJS(item)));
    return [...kept, ...chosen.filter((item) => !includes(forFormJS(kept), forFormJS(item)))];
  }
}
