# On loopback, wiped seeds found a second cluster after a reboot

**How it showed.** The nodes of `--join` were wiped, their notes in `--mark-dir` were gone, and the rest of their cluster was out of reach. They founded a second cluster, and served until the first reached them. What they acknowledged in that time is lost.

**Cause.** Nothing on those nodes differs from their first start, and on loopback a first start needs no `millrace init`.

**Still open.** Asking for the order on loopback too would close it, as it does [elsewhere](2027-01-02-bug-seeds-found-second-cluster.md). That was not done, so that a cluster for trying Millrace out still starts with one command. A node that listens for peers on any other address is not affected.

**Test.** `TestWipedSeedsOnLoopbackFoundNoSecondClusterAfterAReboot` in `internal/testing/sim/known_losses_test.go` is expected to fail.

**Cost.** None.
