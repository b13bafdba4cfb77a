const plain = new Intl.NumberFormat("en");
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (n: number) => plain.format(n);

/** brief is exact up to 9,999, and then like 12.3K. */
export const brief = (n: number) => (n < 10_000 ? count(n) : short.format(n));

export const rate = (perSecond: number) =>
  perSecond > 0 && perSecond < 9.95 ? perSecond.toFixed(1) : brief(Math.round(perSecond));

export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export const sum = <T>(items: T[], of: (item: T) => number) => items.reduce((total, item) => total + of(item), 0);

export const hour = 3_600_000;

const units = Object.entries({ ms: 1, s: 1000, min: 60_000, h: hour, d: 24 * hour });

export function duration(ms: number) {
  const [name, size] = units.findLast(([, size]) => ms >= size) ?? units[0]!;
  return `${Number((ms / size).toFixed(ms < 10 * size ? 1 : 0))} ${name}`;
}

export function relative(time: string) {
  const ahead = Date.parse(time) - Date.now();
  if (Math.abs(ahead) < 1000) return "now";
  return ahead > 0 ? `in ${duration(ahead)}` : `${duration(-ahead)} ago`;
}

// Times are in the browser's zone.
const styled = (options: Intl.DateTimeFormatOptions) => {
  const format = new Intl.DateTimeFormat("en-GB", options);
  return (time: string | number) => format.format(new Date(time));
};
export const moment = styled({ dateStyle: "medium", timeStyle: "medium" });
export const clock = styled({ hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 });
export const day = styled({ weekday: "short", day: "numeric", month: "short" });
export const dayAndHour = styled({ weekday: "short", day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });

/** words turns JOB_NO_RETRIES and serviceTask into "Job no retries" and "Service task". */
export const words = (name: string) =>
  capital(
    name
      .replace(/([a-z])([A-Z])/g, "$1 $2")
      .replaceAll("_", " ")
      .toLowerCase(),
  );

export const capital = (text: string) => text.charAt(0).toUpperCase() + text.slice(1);
