# A few lost frames multiply the traffic on a nearly full link

**How it showed.** In [a review](2027-01-02-lost-envelope-waits.md), a simulation sent messages of 60 KB over links of 1 MiB/s that were nearly full, and no request failed.
When the links also lost 2% of their frames, about three times the bytes were sent, and 25% of the requests failed (six runs). No acknowledged message was lost or taken twice.
It has not been tried on real nodes, but they can probably meet it without a faulty network, because the queue to a peer drops frames that have waited for 2 s.

**Cause.** The router learns that a frame to or from a peer was lost, but not which. So it sends every call that is pending there again, with its whole body: a read or a call in doubt at once, and any other write after half a second.
The limit of 16 early copies in a tick counts copies and not bytes, and does not apply after half a second (`internal/transport/router/copies.go`). The copies lengthen the queue, so more calls are pending at the next loss.
Raft adds copies of its own. While it looks for the end of a follower's log, it repeats up to 512 KiB of entries at each answer to a heartbeat.

**Fix, in part.** The calls that wait for a node share 128 KiB/s for their early repeats, so small ones still reach [a flapping leader](2027-01-02-flapping-link-discards-replies.md) at once. And Raft's repeats go without their entries if those exceed 4 KiB.
These are the failed requests in four simulated runs of 30 s each, with 2% of the frames lost:

| A message every | Before | With the router's limit | With both |
|---|---|---|---|
| 70 ms, of 1,712 | 916 | 373 | 63 |
| 62 ms, of 1,932 | 1,421 | 1,324 | 737 |
| 55 ms, of 2,180 | 1,774 | 1,592 | 1,544 |

A run either holds or collapses, so these sums vary much: at 70 ms, four other runs with both had 357 failures. Those fell to 84 once a probe that follows an empty one was trimmed too.
Holding the new attempt after 2.5 s to the same rate changed none of these numbers, and was dropped.

**Still open.** After one lost frame, Raft sends all the entries behind it again, which on a link with a long queue is that whole queue. And nothing refuses requests for want of bandwidth: at 55 ms, two runs of four collapsed without any loss.

**Later.** The router now [asks which calls were lost](../2027-01-10-final-refusals.md), and copies only those, in place of the shared rate. At 70 ms, six sets of four runs had 0 or 1 failures of 1,712 each. At 55 ms, one set had 528 of 2,180.

**Test.** `TestALargeEntryThatWasLostIsSentAgainOnce` and `TestNearlyFullLinksBearAFewLostFrames` in `internal/testing/sim` fail without the fixes. `TestFullLinksBearAFewLostFrames`, at 55 ms, is expected to fail.
