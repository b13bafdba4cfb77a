# After a restore, a search for the newest instances never reached what the backup held

**How it showed.** Twenty pages in descending order took 30 s, had the same cursor, and returned none of 200 instances.

**Cause.** A restored shard skips at least 2^34 blocks of keys. A search looked up 65,536 empty bitmaps for each term, ran out of time, and began its next page at the top of the gap again.

**Fix.** The same as for [the keys that a loss leaves out](2027-01-02-search-walks-skipped-keys.md). A search asks the index where the next page is, so the size and the origin of a gap do not matter.

**Test.** `TestASearchSkipsTheKeysThatARestoreLeftOut` in `internal/view/cost_test.go` fails without the fix, as does `TestRandomFiltersAgreeWithReadingEveryJournal`. The original reproduction now holds.

**Cost.** None beyond that of the other fix.

**Review.** An independent review read the fix, saw its test fail without it, and reran the original reproduction, which held.
A third restored a cluster four times in a row, with and without starts in between, and found every instance, job and element in both orders.
