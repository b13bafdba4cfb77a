# A page that lacked a shard said that there was no more

**How it showed.** With one view paused, a page had two thirds of the instances and `hasMore: false`.

**Cause.** A cursor was one place for all shards. It moved past a missing shard's items, and ended when the other shards had no more.

**Fix.** A cursor has a gap for the slots that were missing, with the place where they stood. Their shards go on from there, also after a split, and there is more until they have answered. Their items come late, but exactly once. The command line and the console stop at such a page and say what it lacks, as before.

**Test.** `TestPagesComeBackToAShardThatWasMissing` in `e2e/views_test.go` fails without the fix, and `internal/view/search/cursor_test.go` tries random outages and splits. The original reproduction now holds.

**Cost.** A cursor grows by some 30 bytes for each gap. A client that only follows `hasMore` goes on asking until the shard is back.

**Review.** An independent review read the arithmetic of the gaps and reran the original reproduction, which held.
A third ran the random outages and splits for 3,000 seeds with many equal start times, and each item came once. The pages end only with one for which every shard answers, even if the missing ones have nothing left.
