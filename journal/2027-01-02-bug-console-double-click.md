# A double click on "Retry" retried the next incident too

**How it showed.** The first click's row had gone by the time of the second, which landed on another instance.

**Cause.** The list is read again after a write.

**Fix.** Every button that writes ignores the second click of a double click.

**Test.** "the second click of a double click retries nothing" in `console/test/slips.spec.ts`. It fails without the fix, and the reproduction now holds.

**Cost.** None.

**Review.** A second person read the fix and ran the reproduction again, which holds.
