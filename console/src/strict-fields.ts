// form-js drops keys that do not fit a number, lets a date overflow into another year, and rounds a time down, all without
// a word. Here such a field keeps what was typed, and either stores what that means or shows an error.
import { Numberfield, Textfield } from "@bpmn-io/form-js-viewer";
import { isSame, type Path } from "./draft";
import { readDate, readNumber, readTime, type Read } from "./typed";

/** floatDigits is how many digits a float is sure to hold. */
const floatDigits = 15;

/** An Unreadable is the value of a number field whose text is no number. */
interface Unreadable {
  typed: string;
  problem: string;
}

export const isUnreadable = (value: unknown): value is Unreadable =>
  typeof value === "object" && value !== null && "problem" in value;

interface NumberProps {
  domId: string;
  fieldInstance: { valuePath: Path };
  field: { serializeToString?: boolean };
  value: unknown;
  onChange(update: { value: unknown; exact?: unknown }): void;
}

/** newNumberField returns the component for one form's numbers. An update has the exact number too. */
export function newNumberField(exactAt: (path: Path, shown: unknown) => unknown) {
  const spellings = new Map<string, { typed: string; value: unknown }>();
  function NumberField(props: NumberProps) {
    function onChange({ value: typed }: { value: string }) {
      const { value: digits, problem } = typed.trim() ? readNumber(typed) : {};
      const value = digits ? (props.field.serializeToString ? digits : Number(digits)) : problem ? { typed, problem } : null;
      const rounded =
        typeof value === "number" && (digits!.replace(/\D/g, "").length > floatDigits || /e-0*[1-9]\d\d/i.test(digits!));
      const exact = rounded ? JSON.rawJSON?.(digits!) : undefined;
      spellings.set(props.domId, { typed, value: exact ?? value });
      props.onChange({ value, exact: exact ?? value });
    }
    const last = spellings.get(props.domId);
    const exact = exactAt(props.fieldInstance.valuePath, props.value);
    const text = isUnreadable(props.value)
      ? props.value.typed
      : last && isSame(last.value, exact)
        ? last.typed
        : JSON.isRawJSON?.(exact)
          ? JSON.stringify(exact)
          : String(exact ?? "");
    // form-js has its own version of Preact, so its component is called and not rendered.
    return Textfield({ ...props, value: text, onChange });
  }
  return Object.assign(NumberField, { config: Numberfield.config });
}

/** A Calendar is flatpickr's object for a date field. */
interface Calendar {
  setDate(date: unknown, announce?: boolean): void;
  isEnabled(date: Date): boolean;
  strict?: boolean;
}

type Input = HTMLInputElement & { _flatpickr?: Calendar };

function offeredDate(calendar: Calendar, typed: string): Read<Date> {
  const read = readDate(typed);
  return read.value && !calendar.isEnabled(read.value) ? { problem: "This date is earlier than the form allows." } : read;
}

/** noteTyping prepares the input of a date or a time for what form-js will do with its text. */
export function noteTyping(input: Input) {
  const calendar = input._flatpickr;
  if (!calendar) {
    // form-js takes "p.m." for the morning.
    input.value = input.value.replace(/([ap])\. ?m/i, "$1m");
  } else if (!calendar.strict) {
    const setDate = calendar.setDate;
    calendar.strict = true;
    calendar.setDate = (date, announce) => {
      if (typeof date !== "string" || !date.trim()) return setDate(date, announce);
      const { value } = offeredDate(calendar, date);
      if (value) setDate(value, true);
    };
  }
}

/** inputProblem says why the text of a date or a time cannot be taken. timeInterval is the field's setting. */
export function inputProblem({ value: typed, _flatpickr: calendar }: Input, timeInterval = 0): string | undefined {
  if (!typed.trim()) return undefined;
  if (calendar) return offeredDate(calendar, typed).problem;
  const step = [1, 5, 10, 30, 60].includes(timeInterval) ? timeInterval : 15;
  const { value: minutes = 0, problem } = readTime(typed);
  return minutes % step === 0 ? problem : `This form takes times in steps of ${step} minutes.`;
}

/** momentProblems returns those of the element of a field that has a date, a time or both. */
export function momentProblems(element: Element, timeInterval?: number): string[] {
  const inputs = [...element.querySelectorAll<Input>("input.fjs-input")];
  const problems = inputs.flatMap((input) => inputProblem(input, timeInterval) ?? []);
  const halfFilled = new Set(inputs.map((input) => !input.value.trim())).size > 1;
  return problems.length === 0 && halfFilled ? ["Fill in the other part, or clear this one."] : problems;
}
