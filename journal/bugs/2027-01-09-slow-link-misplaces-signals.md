# A slow link makes a late wait miss a signal, or take an old one

**Found by.** The independent check of clients' recorded requests at `41c8fb7b`.

**How it showed.** With clocks 200 ms apart over a link of 300 ms, 22 of 1,770 late waits missed a signal, and 12 took one from before their cause.

**Cause.** The shard of the name cut its retained signals at a time from the other shard's clock.

**Fix.** [The sender waits out the doubt](../2027-01-09-waiting-out-the-doubt.md). [The first moments of a delay](2027-01-09-sudden-delay-hides-clock.md) were the rest, and are mended for this case.

**Test.** `TestALateWaitGetsJustTheSignalsSinceItsCauseAlthoughASlowLinkHidesAnOffset` in `internal/testing/sim/clock_offsets_test.go`.

**Cost.** See that entry.
