# FEEL's `now()` was earlier than the request

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster, after its authors had named it. No release has it.

**How it showed.** For hours after all clocks had been corrected by 1.5 s, a timer for `now() + duration("PT10S")` was due 8.5 s after its request.

**Fix.** `now()` is the time from which durations run, which is the later of the cluster's time and the shard's clocks. It can therefore go back if those are set back.
A decision's event keeps that time where it differs, because its explanation evaluates it again.

**Tests.** `TestAModelsNowIsNotBeforeItsRequestAfterASmallStep` in `internal/testing/sim/one_time_steps_test.go` fails without the fix. `TestADecisionIsReevaluatedWithItsNowIfTheWallClocksWereAhead` in `internal/process` covers the explanation.
