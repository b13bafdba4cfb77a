# Telling distance from load

2027-01-10. This decision stands.

**The problem.** With 70 ms between three replicas, a nearly idle cluster of `a46fcb10` accepted 465 of 3,000 starts a second, at 28% CPU. At 30 and 50 ms it took all that was offered,
and at 300 ms 2,730. A shard counts as saturated once no request has come through within 50 ms beyond its *fixed delay*. That included the round trip only from 250 ms on,
since a shorter one could be a queue. Between the two limits, distance looked like load.

| Option | Result |
|---|---|
| Lower the 250 ms to 20 ms. | All of 5,000 a second were accepted. It was never tried under overload, where a busy node's round trips are that long, and would hide the load that causes them. |
| Take the least round trip of the last 10 s, as BBR does, and nothing else. | The same as the next row in the tests of slow pairs. But a link that jumps to hundreds of milliseconds would be misjudged for 10 s, which it was not before. |
| **That minimum, or the latest round trip if it is 250 ms or more.** | See below. |

Only followers that can store entries count. A near one whose disk is stuck, or that waits for a snapshot, does not shorten a commit.

**What it gains by itself.** Three one-core nodes, 70 ms apart, were offered 3,000 shipments a second for 10 s. These are single runs on a busy machine.

| | Started a second | Refused | p99 of the slowest kind |
|---|---|---|---|
| Before, with the cluster's one time already | 2,147 | 8,525 | 741 ms |
| After | 3,001 | 0 | 774 ms |

`TestAdmissionTellsDistanceFromLoad` has three cases, in which 54 to 229 starts of a light load were refused before. It also offers a flood over the long links, and while the links grow longer.
That must be refused, with no accepted start taking 1.5 s.

**Cost.** For up to 10 s after a link has grown longer, to less than 250 ms, starts are refused as before. A queue that never empties in 10 s is taken for distance. That adds its length to the
leader's window, but the queues in front of the log still show the overload.

**What it does not mend.** We hoped that the same rule would help three known issues. It does not, because they come from elections and from resending, and not from admission.

| Known issue | Before | With the rule |
|---|---|---|
| slow-pair-late: the latest timer, and unanswered writes | 5.5 s, 16 | the same |
| lead-passed-on-old-news: the latest timer | 9.0 s | the same |
| copies-fill-link: failed requests in ten runs | 8% | 6%, together with the [changes to the log](2027-01-10-long-copies.md) |

In the last row, a run either holds or collapses, so the difference says nothing. Sets of four runs gave from 0% to 26% as the code changed.

**In elections the rule does harm.** We also gave the least round trip to the rules for ties and for the choice of a leader. These faults are links that have just become slow, which the minimum hides for 10 s.
The latest timer of slow-pair-late went from 7.9 to 17.1 s, and that of lead-passed-on-old-news from 9.3 to 15.0 s. Of the requests of copies-fill-link, 28% failed without it and 34% with it. So it was not kept.
