# A slip in the year fired the timer that was to be postponed

**How it showed.** With 20311 for 2031, the console sent `dueAt: null`, which means now.

**Cause.** The field took six digits, and JSON writes an invalid date as null. A year in the past fired the timer too.

**Fix.** The field takes only times from the present minute to the year 9999, and an invalid date is an error.

**Test.** "a slip in the year does not fire a timer" in `console/test/slips.spec.ts`. It fails without the fix, and the reproduction now holds.

**Cost.** To fire a timer now, the field must be left empty.

**Review.** An independent review typed half-finished dates, 30 February, a year of two digits, a past year, the last minute of 9999 and an hour that summer time skips, in the zone of New York. None fired the timer.
