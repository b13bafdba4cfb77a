# A wiped disk beside a damaged or restored one forgot writes after a reboot, instead of waiting

**How it showed.** One disk was wiped, and another machine rebooted on an older copy or with one flipped bit at the end of its log. All nodes became ready, and acknowledged instances answered 404.

**Cause.** The wiped replica took the word of a peer that had rebooted and had proved nothing, and that peer took the wiped disk for the only bad one.

**Fix.** Only a *witness* testifies for a lost disk, or in place of one: a replica that is verified, or is catching up to a known floor, which it then reports. Rebooted replicas still testify for each other, so a loss of power needs no operator.
They no longer do so if the third replica knows of a committed entry that both lack, or of a later [incarnation](2027-01-02-former-machine-votes.md). A cut-off end of the log needs no record, since no rebooted replica is a witness.

**Test.** `TestAWipedReplicaTakesNoTestimonyFromARebootedOne` and `TestTwoOlderCopiesWaitIfTheThirdReplicaHasSeenMore` in `internal/testing/sim/witness_test.go` fail without the fix. The exhaustive search now lets an unnoticed copy or a damaged tail meet a wipe.
The simulation's two-disk fault draws reboots and damaged tails, and keeps the marks only for the contract's exception. It no longer puts back a disk that another shard has outgrown, which failed seed 11002015. The four reproductions now wait, and answer no 404.

**Cost.** A shard now waits for a disk or for `millrace recover` (1) if one disk is empty, damaged or older while another replica has rebooted and has not yet heard from both others, which includes a loss of power that destroys one disk, and
(2) if two rebooted replicas both lack an entry that the third knows to be committed. `--trust-disks` avoids both.

The first wait breaks P8's "without an operator", as the contract foresees. No design avoids it. Let A and B acknowledge a write that C has not received, wipe A, and reboot B from a copy made just before. Every disk and message is then as if there had been
no write and B had merely rebooted. The first cluster must wait, so the second does too. `TestOneLostDiskBesideARebootNeedsNoOperator` is expected to fail, as `lost-disk-beside-reboot`.
Putting the disk back ends the wait, unless [five wrong folders](2027-01-02-true-disk-after-older-copy.md) came first.

**Review.** An independent review reran the four reproductions, saw the test fail without the witness rule, and ran over 1,500 random simulations. That showed [a false reason for a wait](2027-01-02-wait-names-wrong-cause.md), now mended. [Two older copies](2027-01-02-two-older-copies.md) still lose writes. [A damaged end under `--trust-disks`](2027-01-02-trusted-log-damaged-end.md) did too, and has been mended since.
