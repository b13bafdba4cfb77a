# A founder that returned alone with an empty or old disk served, and what it acknowledged was lost

**How it showed.** A node founded a cluster alone, and others joined. It was then rebooted with an empty disk, or with a copy from before they joined, while they could not reach it. It served until they did.

**Cause.** Its flags, its disk and the silence were those of its first days.

**Fix.** With an empty disk it waits for a member or for `millrace init`; see [the seeds](2027-01-02-seeds-found-second-cluster.md), also [on loopback](2027-01-02-loopback-seeds-found-again.md). For the older copy, it notes in `--state-dir` how far its cluster has grown, before it hears of the first move. An only replica whose disk knows less waits for a member, for the true disk or for `millrace recover`.

An only member whose `--join` or `--expect` names others also hears from them first (`catalog/roll_call.go`), as when the Helm chart has grown from one node. `TestAFounderWhoseFlagsNameOthersHearsFromThemFirst` shows that.

**The limit.** The flags name no other node. The whole machine is set back, or `--state-dir` is lost. Take one run in which the node stays alone and loses power at some moment, and another in which its disks are copied at that moment, the cluster grows, and the node is rebooted on the copies out of reach. It sees the same in both. The contract has a cluster come back from a loss of power by itself, so it serves in the first run, and therefore in the second. Only other flags could tell them apart, but the contract has the same command line found, join and restart a node.

**Test.** `TestAWipedClusterOfOneFoundsAnotherOnlyByOrder` in `internal/testing/sim/earlier_life_test.go` and `TestAFounderWithADiskFromBeforeItsClusterGrewWaitsForItsCluster` in `founder_test.go` fail without the fix. `TestAFounderWithAMachineFromBeforeItsClusterGrewLooksRebooted` shows the limit.

**Cost.** That of `millrace init` and of `--state-dir`.

**Review.** An independent review ran the tests of the empty disk with 30 timings, and checked the argument for the older copy, which holds. A third saw the test of the older copy fail without the note, and rebooted a real founder on an early copy. It waited, went on after `millrace recover`, and needed no order at the next reboot.
A fourth found the proof sound. Kills and losses of power at random moments of the growth, with `--state-dir` kept, needed no operator.

**What it acknowledged, 2027-01-09.** The audit of 41c8fb7b asked whether those writes are really lost. They stay in the data folders of the nodes that stop, and [the manual](../../docs/troubleshooting.md#when-a-node-went-on-alone) now says how to save them.
`TestWhatASplitBrainAcknowledgedCanBeBackedUpAndRestored` in `internal/testing/sim` follows those steps, and reads every acknowledged instance from the restored cluster. The engine did not change.

**An attempt that lost, 2027-01-10.** The commit 00b756a3 admits no second node until the founder's flags name another.
On real nodes, the joiner still answered 503 after 12 s, and was ready 2 s after the founder had been restarted with the new `--join`. So growing would take a restart of the only node, and the documented way to join would hang.
Nor does it end the loss. A machine that is set back gets its former flags back too, as from `millrace.env`, and the founder then served alone after 2 s. It helps only where the flags are kept elsewhere, and an operator who changes them there has that protection today.
