# A check of the fixes to recovery

Date: 2027-01-10. An independent check of `3c4aef39`, `0b32fd1d`, `e6617cbe` and `b372ad67`, on a machine that was heavily loaded.

It found no order of events in which the [removal of a leader's tail](../2027-01-10-a-leaders-own-tail.md) breaks Raft's safety. It found one hang, which is mended, and one new case of the bugs that the rule was to mend.

## Finds

| Find | Caused by `3c4aef39` | Evidence | State |
|---|---|---|---|
| [A planned reboot beside a dead node waits for it](../bugs/2027-01-10-fence-holder-removes-tail.md) | Yes | 18 of 20 seeds, and none without the rule. It did not show in 30 stops of real nodes with sound disks. | Mended |
| A leader that is killed before it steps down [uses lost keys again](../bugs/2027-01-10-survivor-tail-reuses-keys.md) | No | One run of real nodes, which held with a later kill, and the simulation | Known issue |
| So does a follower that has entries which its leader has removed | Yes | One run of real nodes, which held with `7db3989f`, and the simulation | The same known issue |

The last two take an accepted loss. The third follows from the rule itself, so only another design would mend it.

## What held

- **By reading:** who else relies on a leader's copy of an entry. That covered later leaders, votes, transfers, Raft's unstable log, write sets, observers, snapshots, floors, arbiters' notes, the mark, commit records and attestations.
- **`millrace verify`,** on three nodes with random faults, on five with eight aimed episodes, and after the mend on four with arbiters, joins and drains. Of 125,000 writes that were sent, none broke a promise, and the nodes removed a tail 51 times.
- **Two disasters under load,** each ended by `millrace recover`, with a backup in S3 and an export to PostgreSQL: 4,319 writes, and no difference.
- **74 random runs of the simulation** after the mend.
- **The original scripts** for the definition's key, the swallowed message, the repeated signal and the audit log. That for the erasure held too, but its loss brought back no child, so it shows nothing.
- **Two given-up nodes that reached only S3** stopped, and one that was restarted stopped again. With empty disks they rejoined, and outlasted a restart of all nodes.

## The changed tests

| Test | Verdict |
|---|---|
| `takeFloorFromC` | As strict. `TestThreeOfFourGoOnAfterAReplicaHasTakenItsFloorFromTheFourth` still fails without `giveUpFloorOfDeadPeer`. |
| `TestGivenUpNodesThatAreCutOffAddNoPoints` | As strict. It removes only the new files, and asserts the same. |
| `TestALegacyHasOnlyResources` | As strict. It lists the new field. |

The new tests of `3c4aef39` and `b372ad67` fail without their fixes.

## Leads

These were only read.

- A deposed leader no longer has the longest log, and may not campaign until it has removed its tail. So an election after a follower's reboot may take some ticks longer.
- A lane may give up a segment for the sake of a removal just before it queues that change. If another lane's batch deletes the segment in between, and the node then crashes, the log would begin after uncommitted entries.
- A shard takes a signal for lost if it has no record of it within the dedup window. If that window has been lengthened since it deleted the record, a repeat after a loss might be delivered twice.
