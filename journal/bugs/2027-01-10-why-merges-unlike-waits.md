# An explanation counts unlike waits together

**Found by.** An independent check of 7db3989f. One held job stood for three, and only the first key or assignee was named.

**Cause.** Each kind of finding chose by hand what told it from others.

**Fix.** All that a finding says does, but for lengths of time and the engine's keys.

**Cost.** Many different waits reach the bound of 50 findings sooner.

**Test.** `console/test/explain.spec.ts`.
