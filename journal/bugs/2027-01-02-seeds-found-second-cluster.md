# Wiped seed nodes founded a second cluster beside their own

**How it showed.** The three nodes of `--join` lost their disks after the cluster had grown, and returned before the others could reach them. They founded a new cluster, answered 404, acknowledged writes that were lost, and never stopped.

**Cause.** A blank `--join` list was taken as proof that there is no cluster. After a wipe and a reboot, nothing on those machines differs from their first start, so no rule that they apply by themselves can be right both times.

**Fix.** Off loopback, a cluster is founded only by `millrace init`, whose order lapses after 2 s. On loopback the order is needed if any founder has been a member, which every node now notes in `--mark-dir`. A different `--restore` counts as the order there. Founders that were wrong all the same stop when an older cluster invites them from a node that they do not list. Members go on inviting the nodes of their `--join` list even after those have been drained and have left.

**Test.** `TestWipedSeedsFoundNoSecondCluster`, `TestAWipedClusterOfOneFoundsAnotherOnlyByOrder` and `TestSeedsThatFoundedASecondClusterStopWhenTheFirstReachesThem` in `internal/testing/sim/earlier_life_test.go` fail without the fix. The simulation no longer changes a wiped founder's flags. In the original reproduction, which runs on loopback, the seeds wait and rejoin, or, if their marks are gone too, stop once the cut heals.

**Cost.** A new command and route, which every installation off loopback must run once. A node on loopback whose folder is emptied on purpose needs it too. Greetings have new fields. On loopback, a reboot is [a case of its own](2027-01-02-loopback-seeds-found-again.md).

**Review.** An independent review reran both reproductions, saw the test fail without the order, and founded clusters of one and three off loopback with `millrace init`. `up` and `dev` need no order, also after their data is deleted. The Helm chart and the systemd unit were only read, and [the case on loopback](2027-01-02-loopback-seeds-found-again.md) now has a test that is expected to fail.
