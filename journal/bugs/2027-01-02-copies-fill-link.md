# A few lost frames multiply the traffic on a nearly full link

**How it showed.** In [a review](2027-01-02-lost-envelope-waits.md), a simulation sent messages of 60 KB over links of 1 MiB/s that were nearly full, and no request failed.
When the links also lost 2% of their frames, about three times the bytes were sent, and 25% of the requests failed (six runs). No acknowledged message was lost or taken twice.
It has not been tried on real nodes, but they can probably meet it without a faulty network, because the queue to a peer drops frames that have waited for 2 s.

**Cause.** The router learns that a frame to or from a peer was lost, but not which. So it sends every call that is pending there again, with its whole body: a read or a call in doubt at once, and any other write after half a second.
The limit of 16 early copies in a tick counts copies and not bytes, and does not apply after half a second (`internal/transport/router/copies.go`). The copies lengthen the queue, so more calls are pending at the next loss.

**Still open.** A limit on the bytes of copies, or a question to the peer about which calls it has, might mend it. Neither has been tried. A limit must still let [a flapping leader answer](2027-01-02-flapping-link-discards-replies.md).

**Test.** `TestAFewLostFramesDoNotMultiplyTheBytesOnALink` in `internal/transport/router/copies_test.go` is expected to fail. With 16 calls of 60 KB pending, two lost frames triple the bytes that are sent.
It shows the cause and not the failed requests, because the simulation's links have no limit on their rate. The review added one for its own runs.

**Cost.** None.
