# The replay of a backup measured `--ended-ago` from the clock

**Found by** an independent check of `7db3989f`.

**How it showed.** One backup gave 10 instances at once, and 20 six seconds later.

**Cause.** Only `--since` went by the backup's time.

**Fix.** One function sets both dates.

**Cost.** None.

**Test.** `TestReplayMeasuresEveryAgeFromTheSamePresent` in `cmd/millrace`.
