// These read numbers, dates and times as people type them. None of them guesses: a text with two meanings is a problem.

export type Read<T> = { value: T; problem?: undefined } | { value?: undefined; problem: string };

const pointGroupsDigits = new Intl.NumberFormat().format(1_000_000).includes(".");

/** readNumber returns the number as JSON text, which keeps all its digits. */
export function readNumber(typed: string): Read<string> {
  const [, sign = "", digits = "", exponent = ""] = /^([-+−]?)(.*?)(e[-+]?\d+)?$/is.exec(typed.trim())!;
  const grouped = /^([1-9]\d{0,2}(?=([,.'’\s]))(?:(?:\2\d{3})+|(?:,\d\d)+,\d{3}))(?:(?!\2)[.,](\d*))?$/.exec(digits);
  const plain = /\d/.test(digits) ? /^0*(\d*)([.,]?)(\d*)$/.exec(digits) : null;
  if (grouped && plain && (plain[2] === "," || pointGroupsDigits))
    return {
      problem: `This can be read in two ways: write ${plain[1]}${plain[3]} or ${pointGroupsDigits ? digits + "0" : digits.replace(",", ".")}.`,
    };
  const [, whole, , fraction] = plain ?? grouped ?? [];
  const value = `${sign && sign !== "+" ? "-" : ""}${whole?.replace(/\D/g, "") || 0}${fraction ? "." + fraction : ""}${exponent}`;
  return whole !== undefined && Number.isFinite(Number(value))
    ? { value }
    : { problem: "This is not a number: write it as in 1250.5." };
}

/** readDate takes ISO 8601, or the order and the separator of the browser's language. */
export function readDate(typed: string): Read<Date> {
  const parts = new Intl.DateTimeFormat().formatToParts();
  const [, first = "", separator = "", second, third] = /^(\d+)(\D+)(\d+)\2(\d+)\D*$/.exec(typed.trim()) ?? [];
  const local = separator.trim() === parts.find((part) => part.type === "literal")?.value.trim() ? parts : [];
  const order =
    first.length === 4 ? ["year", "month", "day"] : local.map((part) => part.type).filter((type) => type !== "literal");
  const part = (name: string) => Number([first, second, third][order.indexOf(name)]);
  const value = new Date(part("year"), part("month") - 1, part("day"));
  const exists = value.getMonth() + 1 === part("month") && value.getDate() === part("day");
  if (exists && part("year") >= 1000 && part("year") <= 9999) return { value };
  return { problem: `This is not a date: write it as in ${new Date(2027, 2, 25).toLocaleDateString()} or 2027-03-25.` };
}

/** readTime returns the minutes since midnight. */
export function readTime(typed: string): Read<number> {
  const [, hours, minutes, half] =
    /^(\d\d?)(?:[:.h]([0-5]\d)(?::00)?)?\s*(?:([ap])m\.?)?$/.exec(typed.trim().toLowerCase()) ?? [];
  const hour = Number(hours);
  if (!(half ? hour >= 1 && hour <= 12 : minutes && hour < 24))
    return { problem: "This is not a time: write it as in 15:30 or 3:30 pm." };
  return { value: 60 * (half ? (hour % 12) + (half === "p" ? 12 : 0) : hour) + Number(minutes ?? 0) };
}
