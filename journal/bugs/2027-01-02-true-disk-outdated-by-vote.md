# A true disk that is put back does not end the wait if an older copy has voted in its place

**How it showed.** In seed 8602009 of `TestSeedsWithMoves`, one shard went on waiting after the disk with its only rows had been put back. Two replicas each said that both had lost their data.

**Cause.** C was log-only: it had fast-forwarded its log, and its snapshot had not come. B was wiped, and A, which had the only rows, was restarted on an older copy.
A and B each found a floor, and elected C, which had no rows to give them. By that vote A promised something that its true disk does not hold, so the high-water mark rightly took that disk for an older copy when it came back.
A replica that knows of a loss needs [a witness's testimony](2027-01-02-two-bad-disks-forget.md) from each peer. B was a witness while it knew its floor, but that is kept only in memory, and B had restarted. So A and B wait for each other.

**Fix.** The high-water mark keeps the floor of a replica that is catching up, so it is still a witness after a restart. The floors follow the mark's first checksum, so marks without them stay valid. The exhaustive search restarts replicas with their floors.

**Test.** `TestADiskThatIsPutBackAfterItsOlderCopyHasVotedEndsTheWait` in `internal/testing/sim/stranded_test.go` fails without the fix.
