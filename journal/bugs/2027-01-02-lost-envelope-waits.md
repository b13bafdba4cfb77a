# Each lost envelope cost half a second, so a publication beside a flapping leader got 504

**How it showed.** In a sweep of the scripts at `f3e1d67`, `TestALeaderThatFlapsFastStillAnswers` failed at 3 of 80 seeds, 8100000 among them. Each time, one publication got 504 although every shard had a leader.

**Cause.** Since [the rule for acknowledgements](../2027-01-02-acknowledgements.md), a publication waits for several envelopes in a row, and may have to ask every shard. The router sends a lost frame again at once only if its request [is in doubt already](2027-01-02-flapping-link-discards-replies.md).
It leaves any other write alone for half a second, to keep the chance of a certain refusal. Envelopes and queries for horizons paid that at each step, although nobody is told of their refusal.

**Fix.** Both are in doubt from the start (`Deliver` in `internal/engine/shard_node.go`, and `ask` in `internal/engine/horizon.go`). Allowing more copies in a tick was tried first, and changed little.

**Test.** `TestALostEnvelopeOrQueryIsSentAgainAtOnce` in `internal/testing/sim/failover_test.go` fails at all of 40 seeds without the fix. The first case passes at its three seeds, and at all of 120. In 16 runs of the flapping leader, the median of the longest waits fell from 5.6 to 4.3 s.

**Cost.** After a loss, an envelope can cross its link more often. It shares the limit of 16 early copies in a tick with clients' writes. Worse links [still cost answers](2027-01-02-lossy-leader-stays.md).

**Review.** Somebody who did not write the fix saw its test fail without it in all 12 runs. The tests of slow links, a flapping leader and overload pass, at new seeds where they take any.
A copy cannot bring a stale answer: a remembered reply belongs to one attempt, which began after its round did, and the log takes no attempt twice. A refused copy leads to a new attempt, which may be logged as a repeat, as before.

Scripts that were not kept compared 186 simulated runs with and without the fix. They sent messages of up to 500 KB over links that were narrow, full, slow, lossy or flapping, beside small starts and reads. Of up to 100 acknowledged messages checked in each run, none was lost or taken twice.
Neither the bytes sent nor the failed requests rose by more than chance explains. In 80 runs with a full queue, the failures in 300 requests went from 23.0 to 24.7, with a standard error of 3.2.

Envelopes do take early copies from clients. With 1,300 publications a second beside a flapping node, the 95th percentile of its reads rose from 0.8 to 1.2 s, and that of its starts from 1.5 to 1.8 s. None failed.
One weakness is older than the fix, and [remains](2027-01-02-copies-fill-link.md). With 60 KB messages over links of 1 MiB/s that were nearly full, no request failed. When those also lost 2% of their frames, about three times the bytes were sent, and 36% of the requests failed without the fix and 25% with it (six runs each).
