# The feed reported a loss to a reader that had missed nothing

**Found by** an independent check of `7db3989f`.

**How it showed.** A reader had all events of twenty ended instances, and got 409 when it returned after they had expired.

**Cause.** A trim turns the note of an expiry, which has no event, into a gap, and the feed took every gap and every deleted row for a loss.

**Fix.** A shard keeps the number of the last row from which a trim has taken an event of its own slots. Only gaps up to that row are a loss, since a reader before it will pass that event in any case.

**Cost.** One number in `Meta`. What an earlier release has trimmed still counts as lost, and so does what the predecessor of a split had lost in either half.

**Test.** `TestTheExpiryOfWhatAReaderHasReadIsNoLoss` in `internal/view`.
