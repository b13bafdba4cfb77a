# The path of a queued input sees a variable that was set after that input

**Found by** a lead of the third landing.

**How it shows.** A suspended instance queues a job's result, and then has `n` changed from 1 to 2. After the resumption, the child that the result starts copies 2. Without the suspension it copies 1. Scripts, mappings and gateways see the same as the child.

**Cause.** A write takes effect at once, and the result only at the resumption. `41c8fb7b` does the same, except for a variable that a condition watches. It queued such a write, which [let other repairs pass it](../2027-01-09-early-writes.md).

**Open up to cluster version 3.** "Try passing a child the watched variables as of its queued input" (1ce2c843) gave the child 1, while the script before it on the same path saw 2. No order of the two requests has that outcome, so it was reverted.
To hide the write from the whole path would end the use of a suspension to correct a variable before the instance goes on, which the documents of `41c8fb7b` describe.

**Test.** `TestAChildOfAQueuedInputDoesNotCopyALaterWrite` in `internal/shard/resumption_test.go` was expected to fail.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. So the child has started before the write. To correct a variable in front of an element, name that in `holdBefore`. `TestAChildThatStartsInASuspensionDoesNotCopyALaterWrite` in `internal/shard` shows it.
