# Two standbys could both be promoted

**Found by** an independent check, by reading.

**How it showed.** On storage that ignores the condition on a write, each of two standbys could write the claim and read it back. Two copies of one founder's folder both took the claim for theirs.

**Cause.** The claim relied on that condition alone, and the founder's number was saved when it first started.

**Fix.** A standby first writes a bid, and claims only if a listing shows no other. Its number is saved only when it claims. [The design](../2027-01-10-promotion.md) has the options.

**Cost.** A few more requests. A standby that dies between its bid and its claim must repeat the promotion, or else an operator must delete the bid, which the refusal names. A copy of the folder from after an attempt to claim still counts as the same standby, since nothing tells it from a restart.

**Test.** `TestOnlyOneClaimSucceedsOnStorageThatIgnoresConditions` in `internal/storage/backup`, and `TestTwoCopiesOfAFoundersFolderAreRivals` in `internal/cluster/standby`.
