# After a split, a signal was acknowledged before the instance that it had started was waiting

**How it showed.** A shard split while a signal waited for the instance that it had started. The repeat was acknowledged at once, and the sender's next message expired. `FuzzPlacementChangesNoHistory` found it.

**Cause.** The instance was now on the other half, and the signal's shard took an instance that it did not have for one that had no barrier.

**Fix.** The signal's shard asks the other half, with an envelope whose reply waits for that instance's barrier.

**Test.** `TestASignalWaitsForTheInstanceThatItStartedAcrossASplit` in `internal/shard` fails without the fix.

**Cost.** The first repeat of such a signal after a split takes two more commits. Broadcasts have a new field.

**Review.** An independent review split the shards while sent and thrown signals started instances whose waits lay behind a child, a decision, a pause or a further signal. The next message always found its wait.
