import { sum } from "./format";

/** A storm is an hour with at least so many timers, and so many times the mean of the week's other hours. */
export const stormTimers = 1000;
export const stormFactor = 5;

/** storms returns the indexes of the hours that stand out, given the timers of each. */
export function storms(hours: number[]): number[] {
  const total = sum(hours, (timers) => timers);
  return hours.flatMap((timers, i) =>
    timers >= stormTimers && timers * (hours.length - 1) >= stormFactor * (total - timers) ? i : [],
  );
}
