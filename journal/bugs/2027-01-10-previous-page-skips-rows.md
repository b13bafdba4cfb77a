# Going back through a list skips rows

**Found by.** An independent check of 7db3989f. Ten instances were on none of three pages after ten others had started.

**Cause.** Previous reused the cursors of the way forward.

**Fix.** It sends the page's `startCursor` as `page.before`.

**Cost.** One more search for each step back, to learn whether that is the first page.

**Test.** `console/test/lists.spec.ts`.
