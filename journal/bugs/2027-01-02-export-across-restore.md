# An exporter that ran through a restore left events out, and recorded no loss

**How it showed.** The cluster was restored on its old addresses, and passed the exporter's cursors before its next read. 60 of 200 acknowledged instances never reached the database.

**Cause.** The exporter compared the cluster's id only when it started, and a cursor did not name its cluster.

**Fix.** Each cursor that the feed gives carries the cluster's id, and any other cluster refuses it with 400. That stops the exporter, and protects every other reader of the feed too.

**Test.** `TestARestoredClusterRefusesTheOldCursorsOfTheFeed` in `internal/testing/sim/restore_test.go` fails without the fix. In the original reproduction the exporter now stops and says why.

**Cost.** Cursors are 17 characters longer. A `position` of a search still names no cluster.

**Review.** An independent review read the fix, reran the reproduction, and ran the test with 30 timings. Nothing broke. Another independent review reran the reproduction, and found the same gap [after an accepted loss](2027-01-02-feed-across-loss.md).
