# A founder that returned alone with an empty or old disk served, and what it acknowledged was lost

**How it showed.** A node founded a cluster alone, and others joined. It was then rebooted with an empty disk, or with a copy from before they joined, while they could not reach it. It served until they did.

**Cause.** Its flags, its disk and the silence were those of its first days.

**Fix.** With an empty disk it now waits for a member or for `millrace init`; see [the seeds](2027-01-02-bug-seeds-found-second-cluster.md). That leaves a machine that is wiped and rebooted while its nodes listen on loopback.

**Still open.** The older copy. Take one run in which the node stays alone and loses power at some moment, and another in which its disk is copied at that moment, the cluster grows, and the node is rebooted on the copy out of reach. It sees the same in both. The contract has a cluster come back from a loss of power by itself, so it serves in the first run, and therefore in the second. Only a difference outside the disk would help, such as refusing a second member until the founder's `--join` names one. That was not built, because the contract has the same command line found, join and restart a node.

**Test.** `TestAWipedClusterOfOneFoundsAnotherOnlyByOrder` in `internal/testing/sim/earlier_life_test.go` fails without the fix. `TestAFounderWithADiskFromBeforeItsClusterGrewGivesNoWrongAnswer` in `founder_test.go` is expected to fail.

**Cost.** That of `millrace init`.

**Review.** A second person ran the tests with 30 timings, and checked the argument for the older copy, which holds.
