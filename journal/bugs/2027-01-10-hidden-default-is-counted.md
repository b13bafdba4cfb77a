# The default of a hidden field is counted

**Found by.** An independent check of 7db3989f. A total included a postage that was neither shown nor stored.

**Cause.** Expressions saw form-js's initial data, with all defaults, under the visible fields.

**Fix.** [A form has one set of values](../2027-01-10-one-set-of-values.md).

**Cost.** A hidden text, list or checkbox that an expression names is stored empty, if the task has no such variable.

**Test.** `console/test/one-set.spec.ts`.
