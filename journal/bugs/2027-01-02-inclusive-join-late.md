# An inclusive join opened late behind an interrupting event with a listener

**How it showed.** Random models had a join that waited only for an interrupted activity, and opened only when the boundary event completed.

**Cause.** Joins were tried when an element completed, but not when an event ended one and was then held up.

**Fix.** `react` tries the joins of the scope in that case.

**Test.** The last model of `internal/process/testdata/scenarios/inclusive_gateways`, which fails without the fix.

**Cost.** None.

**Review.** The first test passed without the fix, because creating a listener's job tries the joins anyway. The new last model, whose event gets an incident instead, fails without it.
