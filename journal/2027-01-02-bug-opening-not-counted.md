# A node that had just started took more than 7 s to give up a write

**How it showed.** In the hour of `verify` at `84fd7f0`, with seed 81002, all nodes were killed, and were partitioned as they came back. Seven writes got their 503 or 504 after 8.1 s, which broke `answer-within-7s`. Every other rule held.

**Cause.** A restarted node [holds requests while it opens its replicas](2027-01-02-bug-restart-refuses.md), for up to 5 s, and here for about a second. The 7 s of a write began only after that.

**Fix.** The time for which a write was held counts towards its 7 s (`internal/node/opening.go`, and `SubmitHeld` in `internal/engine/engine.go`).

**Test.** `TestAWriteThatWasHeldIsGivenUpWithinSevenSecondsInAll` in `internal/testing/sim/failover_test.go` fails if the engine ignores that time, and `TestTheEngineLearnsHowLongARequestWasHeld` if the node does not pass it on. The hour has not been repeated.

**Cost.** Such a write is tried for as little as 2 s. Most reads still get their whole 7 s, and the moment between binding the port and serving it is not counted.
