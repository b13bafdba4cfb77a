# Setting a limit drops the type's rate

**Found by.** An independent check of 7db3989f. A type lost its 20 a second without a warning.

**Cause.** A limit is replaced whole, and the dialog did not look for one.

**Fix.** It reads the limit first, and warns unless the user has seen that.

**Cost.** One read.

**Test.** `console/test/lists.spec.ts`.
