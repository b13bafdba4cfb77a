# `require.Never` outlives its test

**Found by** `make test`, in `e2e/upgrade_absence_test.go`. An independent check found one more call, in `TestQuietLinkIsKept`.

**Cause.** `Never` returns while its last check still runs in another goroutine.

**Fix.** That test has a plain loop, with the same span and step.

**Test.** `TestNoTestUsesTestifysNever` in the lint forbids the call.
