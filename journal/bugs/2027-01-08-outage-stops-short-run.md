# An outage gave a short run the incident `RUN_TOO_LONG`

**How it showed.** The independent check met it with seed 92103. A run of three elements waited for its shard to get a child's model, and a timer of the instance was queued
behind it. After two nodes were killed for 4 s, 3 of 400 such instances had the incident. Nothing was lost, but an operator had to resolve them.

**Cause.** A run that waits is stopped 3 s after the due time of a timer behind it, so that the timer keeps its 5 s. Those seconds were counted on the shard's clock, which also runs through an outage.

**Fix.** The runs must also have been seen to wait for 1.5 s. The family looks every half second, and a longer gap counts for only that. Never interrupting a single look-up
would have been simpler, but a flood of large models can hold one up without bound.

**Test.** `TestAnOutageDoesNotStopARunThatWaitsForABindingAheadOfATimer` in `internal/shard/binding_test.go`.

**Cost.** A timer that is already over 1.5 s late when it is queued waits up to half a second longer behind a stalled run. A look-up that takes over a second on a working shard still ends in the incident.
