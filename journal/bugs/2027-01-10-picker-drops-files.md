# A file picker drops files

**Found by.** An independent check of 7db3989f. Stored files were not listed, a new pick replaced them, and hiding the picker lost a pick.

**Cause.** form-js keeps files in a registry that knows no stored ones, and forgets those of hidden fields.

**Fix.** [A form has one set of values](../2027-01-10-one-set-of-values.md). `picker.ts` lists the variable's files, adds to them if it is `multiple`, and has a button to remove each.

**Cost.** None.

**Test.** `console/test/one-set.spec.ts`.
