import { useEffect, useState } from "preact/hooks";

/** Pauses between the reads of what is live: what moves, and what hardly does. */
export const often = 2000;
export const seldom = 5000;
/** What has this for its pause is read again only by refresh. */
export const onRefresh = Infinity;

/** A Reading has neither member while it loads, and both if what it shows could not be renewed. */
export interface Reading<T> {
  value?: T;
  error?: Error;
}

const changes = new EventTarget();

/** refresh makes everything on the page that is live read again now. */
export const refresh = () => changes.dispatchEvent(new Event("change"));

document.addEventListener("visibilitychange", refresh);

/**
 * useRead reads when its inputs change, and again after each pause while the tab is
 * visible. Without a pause it reads until it succeeds. The value for earlier inputs
 * stays until the new one comes, so that stepping and paging do not flicker.
 */
export function useRead<T>(read: () => Promise<T>, inputs: unknown[], pause?: number): Reading<T> {
  const [reading, setReading] = useState<Reading<T>>({});
  useEffect(() => {
    let value: T | undefined;
    let timer: number | undefined;
    // Only the latest round may show its answer, or an older one could overtake it.
    let round = 0;
    const stop = () => {
      round++;
      clearTimeout(timer);
      changes.removeEventListener("change", again);
    };
    const again = () => document.hidden || run();
    async function run() {
      clearTimeout(timer);
      const mine = ++round;
      const outcome: Reading<T> = await read().then(
        (value) => ({ value }),
        (error) => ({ value, error }),
      );
      if (mine !== round) return;
      value = outcome.value;
      setReading(outcome);
      const wait = outcome.error ? Math.min(pause ?? seldom, seldom) : pause;
      if (wait === undefined) stop();
      else if (wait !== onRefresh) timer = window.setTimeout(again, wait);
    }
    changes.addEventListener("change", again);
    run();
    return stop;
  }, inputs);
  return reading;
}

/** useSettled follows a value once it has been still for a moment, so that dragging a slider is one read and not hundreds. */
export function useSettled<T>(value: T): T {
  const [settled, setSettled] = useState(value);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(value), 25);
    return () => clearTimeout(timer);
  }, [value]);
  return settled;
}
