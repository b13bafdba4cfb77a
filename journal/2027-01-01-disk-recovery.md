# Disk recovery as one state machine, and recovery beside a dead replica

Date: 2027-01-01
Status: current. It supersedes the implementation in [lost-disks](lost-disks.md), and keeps its idea. The rules for [two bad disks](bugs/2027-01-02-two-bad-disks-forget.md) have since
become stricter than "What cannot be done" says, and [fences are off by default](bugs/2027-01-02-fence-blocks-majority.md).

## The problem

Two wiped disks lost acknowledged writes while every node said that it was ready. C is stale and B is wiped. A, which has the only copy,
answers B's probe, and is then wiped too. In the simulation, 14 to 24 of 24 acknowledged starts then answered 404.

Two earlier fixes had collided. One let a later answer lower a replica's vote floor, so that it would not wait for an uncommitted tail that
had vanished with its disk. The other made two replicas that have lost their disks wait, but it was checked only once, when the last first
answer came. A's second answer lowered the floor, and nothing counted the lost disks again. Nobody saw it because the state was spread over
twelve fields, three flag files and four source files, and could be tested only in a whole cluster.

## The decision

`recovery.Machine` is a plain value with four phases (Polling, Blocked, CatchingUp and Verified) and no clock, file or network. Every answer is judged
together with all earlier ones. Its durable state is one word in the Raft log, beside the term and the vote. Two flag files are gone, and with them
the question of which was written first.

Writing the rules down in one place showed four more holes, none of which a test had met:

| hole | now |
|---|---|
| Two wiped replicas took a group for new if the third had an empty log. That is the state of a successor group whose third replica died at the hand-over. | Founding goes in lockstep through three durable states, so a blank replica that meets a founded one knows that it was wiped. |
| A restart forgot that the mark had exposed an older copy, because opening the log rewrote the mark. | The mark stays until the log has recorded the loss. |
| A floor could be lowered past entries that a peer had known to be committed. | Answers carry the commit position, which only an operator can override. |
| The only replica of a one-node cluster went on silently after a known loss. | It waits, and says why. |

A damaged store no longer costs a replica its log. The replica has promised nothing about its store, so it keeps its vote and goes on with the log
alone until a snapshot has come. That is the state that a replica far behind already had, and it is now derived (the store ends before the log
begins) instead of recorded in a file.

## How it is checked

`go test ./internal/raft/recovery` visits every order of probes, delayed answers, elections, replication, restarts, reboots, wipes and old copies of three real
machines, within a budget of steps. In every state it checks that no leader lacks an acknowledged entry, that no term has two leaders, and that the
group heals unaided unless two disks were bad at once. Three broken rules are planted, the original defect among them, and the search must find each.
That is 1.5 million states, and 30 million with `-deep`. The model leaves out what is not yet synced, and snapshots. The simulation covers those, and its seeds now draw two bad disks.

The first run of that new fault failed in 1 of 480 seeds, through a mistake of the fault: it put an old disk back under `--trust-disks`, which declares that nobody does so.

Ten thousand runs and the aimed episodes of `verify` then found more:

- **A disk that was put back counted as lost,** because the mark described the empty log that had stood in for it. The mark now remembers the logs that it has displaced,
  and which groups have gone on since. A returning disk is an older copy only for those.
  The term that a recovering replica skips does not outdate such a log either. No vote is cast in that term, and the replica asks its peers and skips a term again when the former disk is back.
  Before, a shard needed `millrace recover` if a second disk went bad between that step and the replica's first entry, even though the first disk was then put back.
- **A late answer raised a false alarm** of lost writes. The alarm now needs a disk that is known to be bad.
- **The new fault let a loss of power erase the marks,** which it meant to spare. Five runs in 5,000 so met the case below, or a stale mark.

Two seeds that failed at `b1abed0` looked alike, and had different causes:

- **A replica that only waited made its former disk an older copy** (seed 11 of `TestFamiliesWithMoves`). The wiped node forked a successor from its parent, which reset the successor's log and gave it a term.
  The mark took that for a promise, although the replica was Blocked and had told nobody. Writes now count only while the replica may take part in Raft. That is safe, because its first vote or entry afterwards does count.
  `TestAReplicaThatOnlyWaitedDoesNotOutdateItsFormerDisk` reaches the same reset through a lost log.
- **The fault spoiled a sound disk** (seed 1000000024 of `TestFamilies`). The second node's older copy happened to equal its disk, so it went on, voted and stored an entry. After a blackout the fault took its wait for answers
  for a loss, and put back a disk that was by then out of date, while the first node was still catching up. Two replicas had then really forgotten something, and they cannot know that they never formed a quorum, so waiting was right.
  The fault now puts a disk back only for a replica that says it has lost data. It demands the same of the cluster afterwards.

  A replica could store its floor, and testify with that before it has caught up. That would shorten the time in which a second bad disk makes a shard wait, but not end it. It was weighed on paper only.

## What cannot be done

P8 says that two bad disks make a shard wait. That holds whenever both nodes can notice: an empty disk, a damaged one, or an older copy after a restart of the
process. It cannot hold for a copy that is restored *during a reboot*, beside a second bad disk. Let A and B acknowledge a write that C has not received. Wipe A, and reboot B
from a copy made just before the write. Every disk and every message is now exactly as if the write had never been sent, A had been wiped and B had merely rebooted. P8 demands
that this second cluster goes on without an operator, so the first does too. Only a record outside the three machines could tell them apart.

The loss does show if a sound disk is put back afterwards. One simulated run met this by accident, and ran out of memory. The replica acknowledged an append because its own commit index was higher,
and rejected the next because the terms differed, without end. A replica now checks each append against the entries that it has applied. If they differ, it keeps its copy, logs an error and is not ready.
The simulation fails any run in which that error is logged without a script having planned it.

## A reboot beside a dead replica

A rebooted replica B needs C's answer only because B and C may have formed a quorum without A. These options were weighed on paper, and the last was built and model-checked.

1. **Trust A if it has run all along.** Unsafe: A may have been cut off while B and C worked, and B may be a copy from before that.
2. **Record in the log that C is out.** The log is on the disk that is in doubt, and says nothing of when C came back in.
3. **Record it in the catalog.** This has the smallest price in a large cluster. But in a cluster of three the catalog is on the same machines, and a shard would
   depend on the catalog to elect a leader, against P9.
4. **Replace C sooner.** That helps only where there is a spare node, and copies a shard for every short outage.
5. **A fence.** After C has been silent for `--fence-after`, B promises A not to exchange Raft messages with C, until A lets it. A's answer is then enough for B.
   A promises the same to B. It needs no third party, and it also lets B return wiped.

**The price.** A replica that returns after a long absence counts only once both others have been up for one round trip. If A dies first, B and C wait for A, although both
are sound. This falls short of P8's "live 10 s after its process restarts", for absences of over a minute only. No design among three machines avoids it. If B could
readmit C alone, A could not tell a B that has only rebooted from one that has worked with C and has then been restored from a copy.

We chose the fence because a machine that is silent for a minute has usually been rebooted, and then needs both others anyway. So the price is paid only after a long partition or a long stop of the
process, and only if a second machine is down at the very moment of the return. `--fence-after 0` gives the other side of the trade.

**What still waits.** After a blackout from which one machine never returns, both survivors have rebooted and neither can vouch for the other. A promise is
held in memory only, because an older copy of a disk could bring back one that has been released. `millrace recover` now lists all waiting shards with each replica's evidence, and ends
their waits with one command.
