import { useState } from "preact/hooks";
import { Problem } from "./api";
import { isSame } from "./draft";

/** A Warning stops a write before anything is sent. */
export class Warning extends Error {}

/** useWarnings returns a function that throws those of some warnings which the user has not been shown. So each stops one press. */
export function useWarnings() {
  const [shown] = useState(() => new Set<string>());
  return (warnings: Concern[]) => {
    const unseen = warnings.filter(({ about }) => !shown.has(about));
    unseen.forEach(({ about }) => shown.add(about));
    if (unseen.length > 0) throw new Warning(unseen.map(({ text }) => text).join(" "));
  };
}

/** A Concern is one reason for a warning. about tells it from any other, which a shortened text may not. */
export interface Concern {
  about: string;
  text: string;
}

const longestValue = 300;

export function shortened(value: unknown) {
  const text = JSON.stringify(value);
  return text.length > longestValue ? text.slice(0, longestValue) + "…" : text;
}

export const changedTo = (name: string, now: unknown) => `Since you began, ${name} has been changed to ${shortened(now)}`;

/** overwritten returns the concern, if there is one, about writing a variable that had one value when the user began. */
export function overwritten(name: string, before: unknown, now: unknown): Concern[] {
  if (now === undefined || isSame(before, now)) return [];
  return [{ about: `${name}=${JSON.stringify(now)}`, text: `${changedTo(name, now)}, which this would overwrite.` }];
}

/** largestExpected keeps what a write expects well within the size of a request. */
const largestExpected = 300_000;

/** expecting returns the expectedVariables of a write. An older browser rounds long numbers, so it cannot name what it has read. */
export function expecting(values: [string, unknown][]) {
  let size = 0;
  const fitting = values
    .map(([name, value]) => [name, value ?? null, JSON.stringify([name, value]).length] as const)
    .sort((a, b) => a[2] - b[2])
    .filter((entry) => (size += entry[2]) <= largestExpected);
  return JSON.rawJSON && Object.fromEntries(fitting.map(([name, value]) => [name, value]));
}

/** orCheckAgain is for catch. If a write has found other values than it expected, its check can say which. */
export const orCheckAgain = (check: () => Promise<void>) => async (error: unknown) => {
  if (error instanceof Problem && error.status === 409)
    await check().catch((found) => found instanceof Warning && Promise.reject(found));
  throw error;
};
