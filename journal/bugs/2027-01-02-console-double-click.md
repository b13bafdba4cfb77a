# A double click on "Retry" retried the next incident too

**How it showed.** The first click's row had gone by the time of the second, which landed on another instance.

**Cause.** The list is read again after a write.

**Fix.** Every button that writes ignores the second click of a double click.

**Test.** "the second click of a double click retries nothing" in `console/test/slips.spec.ts`. It fails without the fix, and the reproduction now holds.

**Cost.** None.

**Review.** An independent review held the Enter key down instead, which resumed the instance that it had just suspended, and sent a dialog that it had just opened. The repeats of that key are now ignored outside a text area, and "a key that is held down…" fails without that.
