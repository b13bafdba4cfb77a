# A hidden list inside a list stored what had been done to it

**Found by** [an independent check](../runs/2027-01-10-check-of-the-console.md). The release has it too.

**How it showed.** A user removed a line of an order, added another, and then ticked a box that hid the lines. The completion dropped the first and stored a blank one.

**Cause.** Only a list outside all others was put back when hidden, because the place of an inner one moves with the items around it.

**Fix.** The draft remembers each addition and removal. It finds an inner list's original by repeating those of the lists around it.

**Cost.** None.

**Test.** "a list in a list keeps its items" in `console/test/one-set.spec.ts`.
