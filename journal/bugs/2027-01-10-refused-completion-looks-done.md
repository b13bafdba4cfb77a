# A refused completion looks done

**Found by.** An independent check of 7db3989f. Another client completed the task first, and the page said only "Completed".

**Cause.** The refusal was part of the form, which goes when the task ends.

**Fix.** The page of an ended task says what became of the user's entries, whether or not Complete was pressed.

**Cost.** None.

**Test.** `console/test/one-set.spec.ts`.
