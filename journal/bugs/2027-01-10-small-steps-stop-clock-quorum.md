# Small steps of the clocks stopped a shard that had a replica down

**Found by** an independent check, on real nodes.

**How it showed.** Two clocks that were 200 ms apart on the network moved by 0.5 ms every 60 ms. Timers were 13 to 26 s late.

**Cause.** A clock that has stepped did not count together with a reading from before. With steps that come faster than a round trip, every reading is from before.

**Fix.** If that leaves no majority, each reading is widened to all that its clock has lately shown, unless that adds over 750 ms. Those bounds hold for the moment of the oldest reading too, so a dead node's last reading still confirms no jump.

**Rejected.** Taking a small step for drift. Many small steps are a large one, and any threshold has steps just above it.

**Cost.** Such a shard's timers are late by the span of the steps.

**Test.** `TestTwoClocksGiveATimeWhileTheyStepFasterThanARoundTrip` in `internal/transport/clock`.
