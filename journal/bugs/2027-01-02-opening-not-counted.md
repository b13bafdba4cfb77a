# A node that had just started took more than 7 s to give up a write

**How it showed.** In the hour of `verify` at `84fd7f0`, with seed 81002, all nodes were killed, and were partitioned as they came back. Seven writes got their 503 or 504 after 8.1 s, which broke `answer-within-7s`. Every other rule held.

**Cause.** A restarted node [holds requests while it opens its replicas](2027-01-02-restart-refuses.md), for up to 5 s, and here for about a second. The 7 s of a write began only after that.

**Fix.** The time for which a write was held counts towards its 7 s (`internal/node/opening.go`, and `SubmitHeld` in `internal/engine/engine.go`).
At first a held request blocked its caller, so the time of those behind it on one gRPC stream, or of a second deployment, was not counted. Held requests now wait in a queue of up to 32 MiB, each with its own time.
A held read is answered with 503 when its 7 s are over, unless it is a wait for an instance's end. The 7 s begin when the node reads the request, so they leave out the moment between binding the port and serving it.

**Test.** `TestAWriteThatWasHeldIsGivenUpWithinSevenSecondsInAll` in `internal/testing/sim/failover_test.go` fails if the engine ignores that time, and `TestTheEngineLearnsHowLongARequestWasHeld` if the node does not pass it on. The hour has not been repeated.
`TestTheEngineLearnsHowLongARequestWaitedBehindAHeldOne` fails if the caller is blocked, and `TestAReadThatWasHeldIsGivenUpWithinSevenSecondsInAll` if reads ignore the time.

The hour of `verify` that had shown it held when it was repeated with its seed.

**Cost.** A held write is tried for as little as 2 s. A deployment keeps 2 s for its announcement, so one that was held for nearly 5 s has almost no time left. A search that was held for over 3 s beside a dead shard gets 503, where it got an answer without that shard. Requests that find the queue full are refused.

**Review.** An independent review restarted one of three real nodes alone, and stretched its opening to 0.5, 1, 3 and 4.7 s. A publication got its 503 after 7.6 to 11.8 s without the fix, and after 7.0 to 7.1 s with it.
With the other nodes up, publications and deployments that were held for up to 4.95 s succeeded. By reading, they found that streams and reads were left out.
Another independent review checked the change to `internal/engine/admission_test.go`: its calls pass a held time of zero, which gives the same deadline as before, and no assertion has changed, so the tests are as strict as they were.
Another independent review attacked the queue. Nothing bounded it, because a gRPC call that is past its deadline gives its memory back while its request is still queued. It now has a bound of its own, without which `TestRequestsBeyondTheBoundOfTheQueueAreRefused` fails.
`TestEachStreamKeepsItsOrderWhileTheQueueIsReleased` passes under the race detector. By reading, each request is answered once, only reads are given up with 503, and a node that stops in good order opens first.
The two rewritten tests in `opening_test.go` assert the same times as before and further ones, so they are as strict. The moment before the port is served breaks no promise, since the 7 s are those for which a running node tries.
Another independent review saw the bound's test fail without it, and found no fault by reading: a refused request never reaches the engine, and none is refused once the node has opened.
