# Two failed assertions would have shown variables

**How it showed.** By reading every assertion for the promise that a node logs no variables. No input is known that makes these two fail.

**Cause.** They printed a whole envelope, with the variables of its message, signal or call. The cause of a panic is logged, and its beginning is also shown at `/readyz`, which needs no token.

**Fix.** They name only the fields that the envelope has.

**Test.** `TestAFailedAssertionShowsNoVariablesOfAnEnvelope` in `internal/shard/outbox_panics_test.go` fails without the fix.

**Cost.** Such a panic says less about its cause.

**Review.** No fault was found by reading, and the test fails without the fix.
