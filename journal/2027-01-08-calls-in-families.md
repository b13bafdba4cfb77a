# Calls are tasks of a run, and children are kept with their parent

## The problem

Every child lived on a shard of its own, and a reply followed a call only if the catalog guessed that it mattered. With no fault, the child of an ended call took a later message in 190 of 260 tries at a depth of three,
and a recall overtook a finished child in 64 of 120. Deadlines, echoes and cancelled trees were each a special case on top.

## The choice

A call, its result, a throw and a termination remain envelopes, with one set of handlers. Within a family they are tasks of the run. Between families they go through the outbox, and the hold follows them. Both faults are gone, in 100 and 60 tries.

Cancelled trees went, because recursion now stays in one family, where a cancellation is one run. The limit on the size of a tree stayed, because a timer between the levels makes each level a run of its own.

**The bound on a run.** A copy of 48 KiB for each of 10,000 children is more than the bound by itself. So a copy counts once, at the call, and not at all in an item of a multi-instance. The first step of an outermost item that a deadline keeps from spreading does not count either.
A due timer still ends such a run, because the work ahead of it is counted by the meter.

## A manifest of 10,000 children

These are seconds from the start until the parent had completed, on three nodes that shared four cores of a busy machine. The children end at once, which is the worst case for the hold. Each cluster's first manifest is left out.

| Build | Seconds |
|---|---|
| `55b86ba7`, which acknowledged the start at once | 0.33 to 0.55 |
| The hold follows each call and result, and the receipt names the child | 2.2 to 2.8, as first manifests |
| A resting `Settle` goes as soon as there is room, by itself | 2.2 to 2.7 |
| A `Settle` has a cost, by itself | 0.88 to 1.13 |
| Both | 0.61 to 0.77 |
| Both, and a small result also comes in the call's receipt | 0.44 to 0.63, and once 1.04 |

Our first guess, the pause of a resting `Settle`, was wrong. The leader learns a flow's cost only from commands that cost something, so it took each `Settle` for a costly command and let few into an entry.

So this case is still about 0.1 s slower than it was, and a cluster's first manifest takes 0.9 to 1.2 s instead of 0.6 to 1.0 s. With children that wait for a second, both builds take 1.3 s, with or without a deadline.
With a copy of the whole list for each child, the spread manifest takes 12.9 to 13.3 s instead of 13.7 to 17.0 s, and the one with a deadline 11.8 to 12.1 s instead of 9.4 to 12.0 s. Their starts now get 504 until the children have started.

## Keeping and erasing children

A child has copies of its parent's data, and is a part of its history, so it is kept for as long as its parent.

- A row for each child in the parent's annex would miss the children of earlier builds. So the keys are read from the journal's chunks as those are deleted. Only the child of a cancelled spread call gets a row, since the journal may not show it.
- Telling the children alone would leave them for ever if the parent is lost or set aside. Asking alone would keep them too long or ask too often. So the parent tells, and a child also asks, at intervals that double.
- No admission holds back a child within a family. So on a disk that is low, its variables count towards the growth at which its family is stopped.
