# After a loop has filled the disks, other processes' starts could stay refused

**How it showed.** One instance looped over a variable of 100 KB on disks of 1,000 MB. It was stopped, and no node died. In one run of five, the disks stayed 1 MB within their reserve,
and all starts were still refused after the instance had been cancelled. The other four ended only 1 to 8 MB outside it. An earlier build ended 8 to 43 MB outside it, in four runs.

**Cause.** The same threshold stopped such an instance and refused starts. Whether room was left afterwards depended on what the compactions happened to give back.

**Fix.** The log has a second state of the disk, *low*, from when one and a half times the reserve is left. Instances that grow quickly are stopped from then on, and starts are still accepted.

A leader also knew only its own disk, so a loop could fill those of its followers and stop the shard. Each Raft message now says how short of room its sender's disk is.
The leader stops such instances if any follower in reach is low, and refuses starts if all of them are nearly full. It does not refuse them for one follower alone, because one disk would then stop all starts of a small cluster.
The refusals of large and other writes near the end of the reserve go by the same rule. A report counts for a second, and a follower whose sync has lasted 5 s neither stops instances nor counts as having room.

Work that would have ended is stopped too, which is [low-disk-stops-finite-work](2027-01-09-low-disk-stops-finite-work.md).

One disk that was nearly full refused only the starts of the shards that its node led. The others went on storing starts there, so it came to refuse writes for live instances while starts were accepted, against P7 (`starts-fill-one-disk`).
Such a node now passes its leads to replicas with room, and so refuses nothing. If its disk fills, that is the failure of one replica. Refusing all starts that it stores would keep the third copy, but would let one disk stop all starts of a small cluster.
`TestStartsAreRefusedBeforeWritesWhenOneDiskIsNearlyFull` in `internal/testing/sim/followers_disks_test.go` fails without that.

**Test.** `TestALoopIsStoppedBeforeItsDisksRefuseStarts` in `internal/testing/sim/runaways_test.go` fails without the fix. Five runs of the original reproduction ended 60 to 256 MB outside the reserve, and each accepted the next start.
`TestALoopIsStoppedWhenOnlyItsFollowersDisksAreNearlyFull` and `TestStartsAreRefusedOnlyWhileNoFollowerHasRoom` fail if the followers are not watched.

**Cost.** Such instances get their incident up to 512 MiB earlier, even if they would have ended by themselves. Two records have a new field. Ordinary instances can still use up the margin. One low disk now stops such instances on all the shards of its node, and not only on those that it leads.

**Review.** An independent review made the disks low one after another in the simulation, with six seeds, while each node lost power in turn. The replicas' rows stayed equal, starts were accepted, and every loop was stopped. Each went on once there was room
and its incident was resolved. The incident does not resolve itself. On low disks, a variable of 500 KB, a timer that loops each second for five minutes, and a sequential multi-instance of 1,000 items got no incident.
One of 3,000 items was accepted and then **did get one**, although it would have ended. That is the cost above, and loses nothing, so the fix stays. The test fails without the fix. This review used no real disks.

Another independent review attacked the watch on followers' disks in the simulation, saw its tests fail without it, and mended three faults. The five other tests in `followers_disks_test.go` fail without those changes.

- A node that came back with a new disk stopped instances, because its last report counted again before its replica had sent another.
- A dead disk went on stopping instances if it had been low, and otherwise counted as room for the quorum.
- Writes for live instances could fill the disks of both followers, which stops the shard.

A follower's full disk still stops instances that grow quickly for as long as its log can be written. Stopping that node ends that.

Another independent review saw those five tests fail without the three changes, and found no fault by reading them. While no disk is short of room, nothing is refused or stopped, and a report that is missing or old refuses nothing. It used no real disks.
