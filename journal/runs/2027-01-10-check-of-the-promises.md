# An independent check of the promises under cluster version 4

Date: 2027-01-10

The check ran real nodes on four shared cores for 40 minutes, while other changes were still landing. No run lost or doubled an acknowledged write, or showed a gap in a journal.
It found [a wrong deadline after a blackout](../bugs/2027-01-10-deadline-from-before-blackout.md) and [a time that left the right clocks](../bugs/2027-01-10-narrowing-leaves-right-clocks.md), which are mended.
That [a blackout makes all shards wait for the catalog](../bugs/2027-01-10-blackout-needs-catalog.md) is open.

## The machine's clock moved

Every run of the first ten minutes failed, with thousands of stamps that lay before their requests. We first took a sync of 31.6 s for a stalled disk. In fact the virtual machine had been frozen, three times, for 32, 20 and 182 s.
Its monotonic clock stood still meanwhile, and its wall clock jumped. For minutes after each, that clock was also stepped by 0.5 ms every 100 ms, about 1 s in all. The cluster's time follows such steps at half a second an hour, so it lagged.

To leave that trigger out, we built nodes and checkers whose wall clock was the monotonic one plus a constant. Those runs are marked *steady*, and are the only ones with a changed program.

Both checkers now measure the movement. They allow for it where one of the engine's times meets the recorder's clock, and `promisecheck` takes a freeze as an outage. On a steady clock they are as strict as before, and
`promisecheck` now also requires that no read shows a timer fired before its cause was sent plus its duration. We tried the allowance on the failed records, with the steps filled in from a log of the clock. The clock did not move again, so the code that measures it has only been seen to report zero.

## Runs

`P` stands for `promisecheck -procs 1 -node-flags '--cores 1 --memory 768MiB'`. The runs are of the commits between "Start a stored model by the names that it was deployed with" and this entry.

| command | while the clock moved | judged again with the allowance | without the trigger |
|---|---|---|---|
| `P -seed 701 -nodes 5 -grow 1 -duration 150s -faults harsh -fence 5s -rate 4 -story-rate 10 -ballast 2 -plant` | Failed on stamps and late timers. | Held, and 51 of 51 plants were caught. | Held, steady, with 24 moves. |
| `P -seed 702 -nodes 4 -duration 150s -faults harsh -rate 1 -story-rate 12 -stories held,unanswered,intake,suspend,freeze,belated,woken -ballast 0 -ops none` | The same. | Failed: (a), (b). | Held, steady, with 665 stories of `held` and 295 of `unanswered`. |
| `P -seed 703 -nodes 3 -duration 120s -hold 0.6 -faults clock,clock,drift,skewfar,kill,reboot -rate 3 -story-rate 6 -ballast 0 -ops none` | The same. | Failed: (a). | Held, steady. |
| `P -seed 705 -nodes 3 -duration 90s -faults kill,pause,isolate -hold 0.5 -rate 3 -story-rate 8 -ballast 0 -ops roll`, from version 3 to 4 | Failed on stamps. | Held. | Held, steady. |
| `P -seed 706 -nodes 3 -duration 100s -hold 0.5 -faults reboot,reboot2,rebootall,wipe,stale -power -rate 3 -story-rate 6 -ballast 0 -ops none -tenant acme -tokens` | The same, and one deadline. | Failed on that deadline. | It is the mended bug. |
| `P -seed 704 -nodes 4 -grow 2 -duration 120s -faults all -rate 3 -story-rate 5 -audit 5 -ballast 2 -plant -aim` | Stopped without a verdict: (c). | | With `-seed 714 -faults plain -story-rate 4`, it held, steady, and caught 107 of 107 plants. |
| `verify --seed 711 --duration 3m --rate 10` | Failed 11 rules of P2, P3, P5 and P6. | No violation is left from before the freeze. | Held, steady, with 11,389 instances. |
| `verify --seed 712 --schedule aimed --rate 10 --duration 1m` | Stopped without a verdict, to free the cores. | | With `--rate 8`, steady, it failed once: (d). |
| A checker of our own, seed 721, 60 s | Failed: (e). | | Held, steady. |

- **(a) Timers were up to 10.7 s late** while one replica was down or had a wrong clock, and another was behind a link of 68 to 296 ms. The leaders logged that they could not find a quorum of clocks. By our reading, each step of 0.5 ms counts as a jump,
  so no reading through the slow link holds together with a fresh one. `a46fcb10` has the same rule, but we did not run it. All clocks were wrong here, which P5 does not cover. It is open.
- **(b) One write was stamped with the time from before a freeze,** 32 s before it was sent. That fits [stamp-before-leap](../bugs/2027-01-10-stamp-before-leap.md), which was mended later. We could not freeze the machine to confirm it.
- **(c) A disk was wiped just before all nodes rebooted.** The shards with a replica on it waited, as is [known](../bugs/2027-01-09-lost-disk-beside-reboot.md), and so did a sound one, for want of the time.
  `millrace recover` then took over its 30 s, on cores that two builds had saturated. All the groups had leaders within a minute.
- **(d) One start of 68,016 writes got its 504 after 8.16 s,** in a flood and a partition, beside a compiler and two other clusters. That episode and three others held with the same seed on the unchanged program, without the compiler. We take it for a starved core, on that one repeat.
- **(e) Six of 228 such inputs missed the wait behind a timer,** although they were alive or sent after its due time by the wall clock. The cluster's time lagged by up to 150 ms, and by that time they came too early. The guarantees now say so.

These ran on the unchanged program, while the machine's clock was steady.

| run | result |
|---|---|
| The six runs of `make test-promises` | Held. |
| `verify --seed 810 --schedule floods --duration 1m` | Held. The latest timer was 0.6 s late. |
| The upgrade as above with `-seed 805 -duration 2m` | Held. |
| Our checker, seeds 722 and 724, 150 and 70 s | Held. |
| The first command with `-seed 800 -grow 2 -duration 5m -rate 5` | Failed: six timers were up to 5.8 s late, while one replica had a wrong clock and another a link of 1 s. That is [slow-pair-late](../bugs/2027-01-02-slow-pair-late.md). None was late in the other 23 episodes, with 49 moves. |
| The third command with `-seed 802 -duration 5m` | Failed: two timers were due up to 0.1 ms early, and four 2 ms after their stamps allow. That is a [new bug](../bugs/2027-01-10-narrowing-leaves-right-clocks.md). With its fix, the same command held. |
| The fifth command with `-seed 804 -duration 4m -faults reboot,reboot2,rebootall`, after both fixes | Held, through 18 blackouts. |

## A checker of our own

It kills, pauses and wipes one, two or all of four nodes, under 12 stories a second. Inverting the observations made each of its rules below fail. `promisecheck` already had the rules for suspension.

| promise | rule | cases in the three runs that held |
|---|---|---|
| A wait behind a timer counts from its due time. | It gets a message that was alive then, or a signal that was sent later, and none that was over. The timer may be in a child. | 1,582, with 87 inputs that had expired before a late timer fired |
| An erasure reaches the feed. | A reader that follows and one that comes later each get one `INSTANCE_ERASED` for the instance and for its child, last. The later one gets no variable. | 1,492 |
| An empty page means no match. | Five kinds of search for what was acknowledged either find it or are refused. | 2,725 |
| The cluster has one time. | Five starts in a row have rising times. | 391 |

## What the checkers now excuse

| change since `a46fcb10` | verdict |
|---|---|
| Both send `allowPartial=true` with every search. | Their paging is as strict as before, but neither checks the default, under which an empty page means no match. Our checker did. |
| A suspended instance may enter elements, and may end if its parent is suspended. | That is the new promise. Throws, timers, jobs and ends are still judged, now in every story's journal. A parent that is gone is believed to have been suspended. |
| A deadline behind a signal wait counts from that wait's answer, if its shard was out of reach or any link was cut. | Only the story `unanswered` has this excuse. "Any link" is wider than the promise. |
| With `-upgrade`, `held` is not played and the rules of the new suspension are off for the whole run. | Nothing checks them after the switch, in such a run. |
| A story without calls is not judged. | It has sent nothing. |

## The guarantees against those of `a46fcb10`

Eleven sentences had become weaker between `41c8fb7b` and `a46fcb10`. Three are won back, two in part, and six remain.

| sentence | now |
|---|---|
| The reply to a signal, or to a message without a time to live, can be held for 1.5 s. | Won back. |
| A message for a suspended instance outlives the dedup window only if its key can be foreseen. | Won back, since it is taken at once. A wait behind a held step can now miss it. |
| A variable that is set in a suspension may be changed by elements that were about to be entered. | Won back. |
| After a small step of the clocks, writes and timers can wait for 4 s. | In part. Writes do not wait, but timers can be late by the step for hours. |
| The 409 for a user task extends to other suspended members of the family. | In part. It no longer does, but a suspended instance's own tasks now always get it. |
| A timer waits for all earlier messages of its instance. | Remains. |
| Overdue timer starts still start the old version. | Remains. |
| Reading a message's status or a signal's progress can get 503. | Remains. |
| Large or very wide signals are refused. | Remains. |
| The waits that a signal's own run leads to do not get it. | Remains. |
| Inbound connectors wait while the catalog is down. | Remains. |

Some sentences are weaker by decision: those about [suspension](../2027-01-10-suspension-without-a-queue.md), slower writes without the catalog, a timer behind a signal's shard, and refused changes to connectors. These are newly weaker beside them.

- The times in journals can differ from right clocks by up to 2 s for hours, where they were within a millisecond or so. Waits behind timers shift by as much.
- The catalog's clocks now move the time of every shard. If they jump back, all new timers wait and each write takes 16 to 32 ms.
- The order of inputs assumes oscillators within 100 parts per million, and can break for a machine that is briefly suspended.
- After a blackout, every shard waits for the catalog.
- A cancellation, and a resumption that moves tokens, wait behind a late signal wait without a limit.
- The reply that changes a spread child's incident waits for the parent's shard, and messages wait for all shards after an accepted loss. Both break P9.

Four sentences were false or stale, and are mended. A repeat must come from the same caller, a running leader passes its leases on, a page can be empty under `allowPartial`, and P5 has more than one exception.
The limits have gained only the 32 elements of `holdBefore`.

## Leads that we had no time for

- Case (a), which a virtual machine with a slow link can meet.
- Other reads that use a leader's time before it has one, such as a message's status and the hiding of instances past their retention.
- A job's deadline is by the cluster's time, so it is early by that time's lag.
- The stock clients, more than seven nodes, and runs of over five minutes.
