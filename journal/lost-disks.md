# A replica that returns with a disk that has forgotten

Date: 2027-01-01
Status: superseded by [disk recovery](2027-01-01-disk-recovery.md), which keeps its idea

## Problem

Raft assumes that a disk never forgets. etcd's library panics when a follower returns blank under its
old id, and an older copy is worse, because nothing in it looks wrong: B acknowledges a write with A,
comes back from last night's backup, meets only C, and the two elect a leader without the write.

## Options

1. **A new replica id for a blank disk,** joined as a learner. It needs a change of membership, and so a
   majority, and does nothing for an older copy. We would have needed a second mechanism anyway.
2. **Never trust a disk after a restart.** Safe, but with one node down, restarting another stops the shard.
3. **One proof for all cases, under the same id.** Chosen.

## Decision

The log keeps a mark outside the data folder, in memory that outlives the process: a hash chained over
its batches. If the disk ends where the mark says, the replica votes at once.

Otherwise (a reboot, a wiped or restored disk, a damaged file, and also the founding of a cluster) it is
silent until *all* the other replicas have reported their term and the end of their log. Then it moves to
a higher term than any of theirs, and votes only for a log as long as their best until its own is.

The higher term does two jobs. It voids any vote that the replica has forgotten. And it forces an
election, after which the leader no longer believes that this follower has entries that it lost, which is
the belief that makes etcd's library panic. The deposed leader stands again at its next tick.

Founding takes the same path, so it is run by every test.

## Details that were easy to get wrong

- A leader sends entries before it has synced them, so it answers a probe only after a sync. Otherwise it
  could report a log without an entry that the asker had acknowledged, and then commit on that.
- The mark is a chain, not a counter. With a counter, two different copies of a disk can reach the same number.
- The mark lists the groups that are proven. Without that, a replica restarted halfway through catching up
  would match its own new mark and pass for sound.
- Unreadable rows that have passed their checksums stop the node instead of rebuilding it. Such a fault is in
  the code, so all three replicas would throw their state away.

## A wrong guess

We took "all the others have answered" for proof even when those answers came from wiped disks, reasoning that two bad
disks are outside the contract. An independent check wiped two nodes, and the cluster came back in 1.6 s without thirty
acknowledged starts, and without a word. The contract also says that a shard which cannot prove its data waits. A
replica that knows it has forgotten now says so, and two such wait for an operator unless all logs are empty.

## What it costs

After a reboot with another replica down, the shard waits. The contract accepts that, and offers
`--trust-disks` and `millrace recover`.

## Later: a replica that is live but far behind

The contract counts a replica as live 10 s after its restart. One that has fallen behind the log needs a snapshot, which for
ten gigabytes takes minutes. We had listed that as an edge, until seeds 1071 and 4022 of 5,000 met it: a second replica's disk began
to crawl while the first was fetching, and a timer was late.

Faster snapshots would have passed those seeds and left the hole. Keeping the log for as long as a replica is away only turns the
snapshot into a replay of the same length. Instead the replica now *skips*: its log goes on from the leader's checkpoint at once,
it acknowledges entries without applying them, and its store follows. The leader allows this only after 300 ms without a commit,
so the usual catching up is unchanged.

Our first design let any replica skip. On paper it loses data: C skips while B is away, then B skips while C is away, and
what C skipped is on one disk. So the leader that lets C skip notes that on its own disk, and lets nobody else until C is whole.
`TestOnlyOneReplicaIsHollowAtATime` fails without that note.

At first only a replica with a proven disk could skip, since one that has lost data may have been one of the two that hold what is
skipped. But refusing it brings no copy back. It now skips as soon as all the others have answered, and stays held to their floor.
If the last full copy is lost as well, the hollow replica has the longest log, so the shard waits instead of forgetting.

`TestOnlyOneReplicaIsHollowAtATime` raced restarts against snapshots, and lost the race in 1 of 12 seeds before this change and 2 after,
failing on its own precondition. It now also stalls the snapshots, holds in all 12, and still fails without the note.

## Later: the copy of the catalog forgets too

With the catalog down, a node that had just started took the word of whoever answered. If a deployment had missed those, a wiped or
restored node started the version before. `TestAForgetfulNodeDoesNotBelieveStalePeers` shows it. The options, weighed on paper:

1. **Wait for the catalog.** Right, but then any restart during its outage stops starts through that node.
2. **Ask a majority of the catalog's replicas.** If they answer, the catalog is rarely down, and their copies may lag their logs.
3. **Ask a majority of the members.** An old copy has an old list of members, whose majority need not meet the deployment's.
4. **A mark, and failing that the other replicas of one shard.** Chosen. A shard's replicas never change, so its list cannot be old
   unless it has ended, which one read shows. It is the proof that the node's own replicas need after a reboot anyway.

The mark holds the latest version that the node has shown, so it also tells a wiped node how much to fetch. The fourth option needs
a deployment to leave a witness: a node that alone got it in one of its shards is named as unreached.

## Later: a founder that goes on alone

That cannot be prevented; [the guarantees](../docs/guarantees.md) say why. It can be noticed. An invitation from another cluster
stops a node that founded its own alone and still joins only itself. Other nodes ignore such invitations, or one stray node could stop a
sound cluster. And news now names the group that holds the catalog. A later one stops a node that is running the only replica of
an earlier one, and the others take no changes from it. We stop it rather than let it rejoin, because only an operator can
tell its clients that their writes are gone.
