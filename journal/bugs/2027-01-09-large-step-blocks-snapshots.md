# A row of over 16 MiB could never be copied

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** One instance within all limits wrote such a row. A dead node's replica of its shard was then never replaced.

**Cause.** The transport dropped any frame of over 16 MiB, and the sender repeated it for ever. That was a bound on rows, entries, envelopes, receipts and replies which nothing checked when they were made.

**Fix.** The transport carries a frame of any size that protobuf can encode. One frame counts at most 16 MiB against the queues on both sides, so that it always fits. A snapshot's chunks also travel [in pieces](2027-01-09-snapshots-restart-for-ever.md) now, so rows that are already stored need no large frame.

**Test.** `TestFramesOfEverySizeArriveWhole` in `internal/transport/tcp` sends a frame that is larger than the whole queue. It used to demand that one over 16 MiB is dropped.

**Cost.** A queue can exceed its bound by the size of a few such frames, and each holds up its link while it passes.
