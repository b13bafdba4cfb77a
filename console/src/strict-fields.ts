// form-js drops keys that do not fit a number, lets a date overflow into another year, and rounds a time down, all without
// a word. Here such a field keeps what was typed, and either stores what that means or shows an error.
import { Datetime, Numberfield, Textfield } from "@bpmn-io/form-js-viewer";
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

interface MomentProps {
  field: { subtype?: string; timeInterval?: number; timeSerializingFormat?: string };
  value: unknown;
  onChange(update: { value: unknown }): void;
}

const stepOf = (timeInterval = 0) => ([1, 5, 10, 30, 60].includes(timeInterval) ? timeInterval : 15);

/** minutesOf returns the minutes since midnight, in the browser's zone, of a time or of a date with one. */
function minutesOf(value: unknown) {
  const text = String(value);
  const moment = new Date(text.includes("T") ? text : `${new Date().toISOString().slice(0, 10)}T${text}`);
  return 60 * moment.getHours() + moment.getMinutes();
}

/** withoutZoneName leaves the offset, which says the same of that moment. */
const withoutZoneName = (value: unknown) =>
  typeof value === "string" ? value.replace(/(Z|[+-]\d\d:\d\d)(\[.*\]|@.*)$/, "$1") : value;

/** MomentField shows a time as it is, even between the form's intervals, and keeps it whole when only the date is changed. */
export const MomentField = Object.assign(
  (props: MomentProps) => {
    const { field, value: held } = props;
    const minutes = minutesOf(held);
    // form-js puts a moment at midnight in UTC on the day before.
    const inUTC = field.subtype === "datetime" && field.timeSerializingFormat === "utc_normalized";
    function onChange({ value }: { value: unknown }) {
      if (inUTC && value) value = new Date(String(value)).toISOString().slice(0, 16) + "Z";
      const seconds = /(?:^|T)\d\d:\d\d(:\d\d(?:\.\d+)?)/.exec(String(held))?.[1];
      if (seconds && minutesOf(value) === minutes) value = String(value).replace(/\d\d:\d\d/, "$&" + seconds);
      if (value !== held) props.onChange({ value });
    }
    const timeInterval = minutes % stepOf(field.timeInterval) > 0 ? 1 : field.timeInterval;
    const timeSerializingFormat = inUTC ? "utc_offset" : field.timeSerializingFormat;
    return Datetime({ ...props, field: { ...field, timeInterval, timeSerializingFormat }, onChange });
  },
  {
    config: {
      ...Datetime.config,
      sanitizeValue: (field: { value: unknown }) =>
        Datetime.config.sanitizeValue({ ...field, value: withoutZoneName(field.value) }),
    },
  },
);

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

/** inputProblem says why the text of a date or a time cannot be taken. timeInterval is the field's setting, and held its value. */
export function inputProblem(
  { value: typed, _flatpickr: calendar }: Input,
  timeInterval?: number,
  held?: unknown,
): string | undefined {
  if (!typed.trim()) return undefined;
  if (calendar) return offeredDate(calendar, typed).problem;
  const step = stepOf(timeInterval);
  const { value: minutes = 0, problem } = readTime(typed);
  return minutes % step === 0 || minutes === minutesOf(held) ? problem : `This form takes times in steps of ${step} minutes.`;
}

/** momentProblems returns those of the element of a field that has a date, a time or both. */
export function momentProblems(element: Element, timeInterval?: number, held?: unknown): string[] {
  const inputs = [...element.querySelectorAll<Input>("input.fjs-input")];
  const problems = inputs.flatMap((input) => inputProblem(input, timeInterval, held) ?? []);
  const halfFilled = new Set(inputs.map((input) => !input.value.trim())).size > 1;
  return problems.length === 0 && halfFilled ? ["Fill in the other part, or clear this one."] : problems;
}
