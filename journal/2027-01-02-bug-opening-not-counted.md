# A node that had just started took more than 7 s to give up a write

**How it showed.** In the hour of `verify` at `84fd7f0`, with seed 81002, all nodes were killed, and were partitioned as they came back. Seven writes got their 503 or 504 after 8.1 s, which broke `answer-within-7s`. Every other rule held.

**Cause.** A restarted node [holds requests while it opens its replicas](2027-01-02-bug-restart-refuses.md), for up to 5 s, and here for about a second. The 7 s of a write began only after that.

**Fix.** The time for which a write was held counts towards its 7 s (`internal/node/opening.go`, and `SubmitHeld` in `internal/engine/engine.go`).

**Test.** `TestAWriteThatWasHeldIsGivenUpWithinSevenSecondsInAll` in `internal/testing/sim/failover_test.go` fails if the engine ignores that time, and `TestTheEngineLearnsHowLongARequestWasHeld` if the node does not pass it on. The hour has not been repeated.

**Still open.** A held request blocks its caller, so the time of those behind it on one gRPC stream, or of a second deployment, is not counted. Nor is that of most reads, or the moment between binding the port and serving it.
`TestTheEngineLearnsHowLongARequestWaitedBehindAHeldOne` is expected to fail.

**Cost.** A held write is tried for as little as 2 s. A deployment keeps 2 s for its announcement, so one that was held for nearly 5 s has almost no time left.

**Review.** A second person restarted one of three real nodes alone, and stretched its opening to 0.5, 1, 3 and 4.7 s. A publication got its 503 after 7.6 to 11.8 s without the fix, and after 7.0 to 7.1 s with it.
With the other nodes up, publications and deployments that were held for up to 4.95 s succeeded. They found what is still open by reading.
A third person checked the change to `internal/engine/admission_test.go`: its calls pass a held time of zero, which gives the same deadline as before, and no assertion has changed, so the tests are as strict as they were.
