# A queued signal's name showed its tenant's prefix

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** `INPUT_QUEUED` and `INPUT_LAPSED` had the internal prefix.

**Cause.** A word stood before the qualified name, where the gateway does not look for the mark.

**Fix.** The description has the bare name. Events that are stored already keep theirs.

**Test.** `TestAQueuedSignalIsDescribedByItsBareName` in `internal/shard/calltrees`.

**Cost.** None.
