import { useState } from "preact/hooks";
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

/** overwritten returns the concern, if there is one, about writing a variable that had one value when the user began. */
export function overwritten(name: string, before: unknown, now: unknown): Concern[] {
  if (now === undefined || isSame(before, now)) return [];
  const value = JSON.stringify(now);
  const shown = value.length > longestValue ? value.slice(0, longestValue) + "…" : value;
  return [
    { about: `${name}=${value}`, text: `Since you began, ${name} has been changed to ${shown}, which this would overwrite.` },
  ];
}
