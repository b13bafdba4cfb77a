# A node that returned to a disk that was 80% full never caught up

**Found** by an independent check. It fetched 218 snapshots in 150 s, of which 214 ended with a full disk.

**Cause.** Each copy was staged beside the stale store that it was to replace, and nothing asked beforehand whether it would fit.

**Fix.** Each piece says how large the sender's store is, and the copy claims that from the [account](../2027-01-10-account-of-free-space.md). If it
fits only without the stale store, the replica deletes that and is log-only, as after damage. It does so only if the leader says that
both other replicas are sound and have the log beyond its own.

A second check found that this left out a replica that was log-only already. A node that returns while another is down is needed for the
quorum, and fast-forwards. It then kept its stale stores for good, even once both others were sound. Now it drops them at its next attempt.

**Cost.** Two fields in `Chunk`. If both other disks are then lost during the copy, the stale rows are not there to be recovered from.

**Test.** `TestAStaleStoreMakesRoomForItsCopy` in the simulation.
