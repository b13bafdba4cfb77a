# A form approves an amount that it did not show

**Found by.** An independent check of 7db3989f. The form said 100, and the task completed with 9000.

**Cause.** Only the names of expressions that had a say in the result were read again, and not those of templates and fields.

**Fix.** [A form has one set of values](../2027-01-10-one-set-of-values.md). Every name in the form is read again, and is a condition of the write.

**Cost.** A change to any field's variable stops one press.

**Test.** `console/test/one-set.spec.ts`.
