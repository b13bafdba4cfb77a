# One flipped bit in the catalog's cache made a founder forget everything

**How it showed.** With its first file damaged, a cluster of one founded a new cluster in the same folder. With its second, the founder of a grown cluster created its ended shards again, empty. Both answered 404 for acknowledged instances.

**Cause.** The cache was read up to the first bad file, and nothing remembered that there had been more. A short cache looks like that of a new cluster.

**Fix.** The founding changes, which are in no log, each have a spare file, and either twin repairs the other. A node whose folder holds a member's data is not blank: it founds nothing and joins only that cluster. While later files, the mark or the groups in the log show that the cache is cut short, an empty only replica waits and says why. The catalog's own replica, if it has its log, runs and refills the cache.

**Test.** `TestAClusterOfOneSurvivesDamageToAnyFileOfItsCatalog`, `TestAFounderWhoseCatalogIsCutShortWaitsForItsCluster` and `TestSeedsOfALoneFounderWithDamage` in `internal/testing/sim/earlier_life_test.go`. They fail without the fix. In the original reproduction the cluster of one serves all its instances, and the founder waits and rejoins.

**Cost.** One more file, or for a restored cluster a second copy of the backup's catalog. A cluster of one that loses both twins waits for good, and needs its backup.

**Review.** An independent review reran the reproduction, ran the tests with 30 timings and the random ones with new seeds, and saw a test fail when a short cache went unnoticed. Nothing broke.
