# A leader that steps down removes what it could not commit

Date: 2027-01-10. Status: stands.

## The problem

The repair after an accepted loss assumes that the survivor's log is a prefix of the lost history. An independent check showed that it need not be.
A leader that is cut off logs requests for about a second. The other two replicas put other entries at those indexes, and are then lost.
`millrace recover` committed the survivor's entries ahead of the record of the loss, so they took the keys, commit numbers and catalog versions of lost writes.
That gave [four](bugs/2027-01-10-survivor-tail-swallows-message.md) [bugs](bugs/2027-01-10-survivor-tail-stops-recovery.md) [at](bugs/2027-01-10-survivor-tail-reuses-keys.md) [once](bugs/2027-01-10-survivor-tail-hides-loss-from-feed.md).

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Record the loss at the last entry known to be committed, and run the rest after it | The check proposed this. But a follower under load always has acknowledged writes beyond the commit index that it knows. They would run again under other keys than their clients have, and later entries that name those keys would fail. |
| Drop all after the known commit index when the order comes | That loses the same acknowledged writes. And without `--gone` the survivor gets no order, since only the empty replicas wait. |
| Skip keys in every term | It would not keep apart the keys of jobs, which count within an instance, nor commit numbers or catalog versions. |
| A leader that steps down removes the entries that it proposed and did not commit | Chosen. |

We took it that later leaders have each entry of a follower; see the wrong guesses. Then the entries that differ from the lost history are those that only their proposer has, and while it runs,
the proposer knows exactly which it has committed. So the rule needs no order, no format and no code in the shards or the catalog, and it makes the repair's assumption true in the usual case.

It is safe in Raft, where a leader may send an entry without having stored it. Nobody but that leader has counted its copy. An entry stays once the replica has acknowledged it to a later leader,
has asked for votes with it, or has named it to the arbiter.

## Wrong guesses

We first let a replica remove entries that it had reported to a recovering peer, since a later testimony lowers a floor. `TestAnArbiterLetsShardsOutlastAPairOfFaults` then hung at seed 1:
two recovering replicas had each taken the floor from the other, and no log reached it any more. So such an answer now keeps the entries too.

An [independent check](runs/2027-01-10-check-of-recovery-fixes.md) found two more. The holder of a fence must keep the entries that the stopped replica had, or that one [waits for a dead peer](bugs/2027-01-10-fence-holder-removes-tail.md).
And a follower's entry is no longer on two replicas once its leader has removed it, so a later leader may lack it.

## A second wrong guess

We first removed the entries at once. When a link only slows down, they reach the follower a moment later. The former leader then had the shorter log and lost the election that it began first,
so timers behind a link of 860 ms were up to 9.1 s late instead of 8.2. `TestTwoReplicasWhoseLinkHasJustSlowedDownNeedOneElection` showed that. Now a replica removes them only once all its peers have been silent for 2 s.

## Results

Six of the check's cases had shown a defect in every run, and each held in one run with the rule. The two new tests of the simulation failed without it in every run that we looked at, with `--gone`, with empty disks, and with a reboot of the survivor.

The function `takeFloorFromC` of two older tests relied on a leader keeping such entries. It now restarts that leader before it steps down.

## What is left

A leader keeps its entries if it stops within 2 s of the cut, or if a recovering peer asks for its log in that time.
If the other two then serve on and are both lost, the four bugs can still show.

The rule itself opens one such case. One follower is down or behind, and the other is cut off with entries that it has stored and could not acknowledge. The leader steps down, removes them, and goes on with the first.
If those two are then lost, the survivor has entries that were replaced. Without the rule, the leader would have committed them. This takes one fault more than the case that the rule mends.

After a crash, the disk of a leader that has acknowledged its last entry is the same as that of one which was cut off before it could. The first must keep the entry and its keys, and the second must not.
Telling them apart takes a second sync before each reply. We did not try the two cheaper steps, which would only narrow the case: a durable note once commits have stalled for a tick,
and the commit index in the high-water mark, which outlasts a process but not a reboot.
