# A modification of nothing succeeds

**Found by.** An independent check of 7db3989f. The journal said "Instance modified".

**Cause.** Only the greatest number of instructions was checked.

**Fix.** The gateway refuses none too.

**Cost.** A program that sends such a request gets 400.

**Test.** `console/test/lists.spec.ts`.
