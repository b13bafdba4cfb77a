# Pruning removed fewer files than the shards wrote

**Found by** an independent check, on a mock of S3.

**How it showed.** With 96 shards, a point every 2 s and 30 ms a request, 36 files were written a second and 20 were removed.

**Cause.** One node removed one file at a time, on the loop that also writes its parts and publishes the points.

**Fix.** It removes 16 at a time, on a loop of its own. All old points still go before any of their files. At 30 ms that allows about 500
files a second by calculation, and 3,200 shards with a point a minute write 53. It costs that many requests at once.

**Test.** `TestPruningRemovesFilesSideBySide` in `internal/storage/backup`.
