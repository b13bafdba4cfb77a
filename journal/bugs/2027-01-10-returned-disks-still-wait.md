# A shard went on waiting after its disks were back

The simulation found two cases at `48a2538c`. They have different causes, and neither loses anything.

## With a fence: the simulated operator was wrong

This was seed 1000000017 of `TestSeedsWithFences`. Node 3 had fenced off node 1, and nodes 2 and 1 then came back on older copies.
Node 1 had been cut off, so its copy lacked nothing, and it went on. Node 2 waited, because a replica with a fence is no witness.
That is [fence-blocks-majority](2027-01-02-fence-blocks-majority.md), in which an operator vouches for the replica with the fence.

The simulated operator had forgotten the fence once node 3 was ready, although a fence lasts while its peer is absent.
It put node 1's former disk back instead, which was by then a second older copy. The shard was right to wait after that.

The operator now remembers a fence for as long as it lasts, puts no disk back into a node whose replicas are all verified, and judges each group by itself.
No limit, seed or rule of the verdict has changed.

## With arbiters: restarts-wait-with-arbiter, which is open

This was seed 31 of `TestSeedsWithArbiters`. A replica and the arbiter of one shard lost their disks, and the other two replicas were killed and restarted.

**Cause.** A group with an arbiter treats each start as a recovery, so neither of the two is a witness, although its mark matches.
Rule 4 of [pairs by default](../2027-01-10-pairs-by-default.md) is meant to end that.

**Test.** `TestTwoReplicasThatRestartGoOnBesideALostOneAndALostArbiter` is expected to fail. It also shows that `millrace recover` loses nothing.

## With a move: the simulated operator again

Seed 54 of `TestSeedsWithMoves` failed `failover-ridden-out` at `32bfbf7a`. Two replicas of a shard were wiped while it was about to split, so it rightly waited for a disk.
The operator waited a minute for the empty successor to catch up before it put that disk back, and the checker's excuse for a bad disk had ended by then. It now takes a successor to be stranded with its parent.
