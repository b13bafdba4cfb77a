# A form's expressions do not see its files

**Found by.** An independent check of 7db3989f. `=receipt != null` stored false beside a stored file, and the preview was empty.

**Cause.** form-js's picker holds a key of its own, which was replaced by references only after all expressions had been evaluated.

**Fix.** [A form has one set of values](../2027-01-10-one-set-of-values.md). The picker holds the references, and uploads a file when it is picked.

**Cost.** A file that is picked and removed again stays a document of the instance.

**Test.** `console/test/one-set.spec.ts`.
