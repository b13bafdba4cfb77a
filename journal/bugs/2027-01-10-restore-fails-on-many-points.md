# A week of frequent points could not be restored

**Found by** an independent check, on the Versity gateway and on a mock of S3.

**How it showed.** With a point every 3 s and the default `backup-keep`, a restore, `backup verify` and pruning failed after 50 s.

**Cause.** Each listed all points, and all pages of a listing shared one timeout.

**Fix.** They [search for the point](../2027-01-10-finding-points.md), and each page has its own timeout. It costs nothing, and the format is unchanged.

**Tests.** `TestAWeekOfPointsIsSearchedInAFewPages` and `TestASearchFindsWhatAWholeListingDoes` in `internal/storage/backup`, and
`TestEachPageOfAListingHasItsOwnTimeout` in `internal/storage/s3`.
