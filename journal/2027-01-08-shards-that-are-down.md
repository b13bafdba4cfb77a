# Refusing calls to a shard that is down

Date: 2027-01-08
Status: current

## The problem

A call waited its whole 7 s for a leader, however long its shard had been down. Clients have only so many threads, so with 6.2% of the shards
down, eight threads' starts fell from 155 to 11 a second, and four readers of the feed from 210 to 23 pages a second. Searches took 4 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Give up once a route has had no leader for 3 s | A slow election or one broken link would look the same, and each node would have to wait once for each shard. It remains as the fallback, at 7 s. |
| Have the catalog announce dead shards | The catalog may be down too, and a node that is cut off needs its own verdict. |
| Ask the replicas | **Chosen.** A shard is down if each replica is silent, or says that it has lost touch with a majority. One survivor's word saves a node its own wait. |

A wrong verdict can only refuse needlessly, because only calls that were never sent, and reads, are given up. For that, a write to a leader that
has long been silent first waits for one ping. Envelopes between shards keep waiting, since nobody's thread is held by them.

A start without any id of the client's gets a new made-up id if its shard is down. It cannot be doubled, because a write that may be stored is never refused.

## The result

With one cell of 16 down on 48 real nodes, eight threads' starts stayed at 156 to 159 a second, and a refusal took 0.6 ms.

Four readers of the feed kept 68 to 74% of their rate in three runs, where a run without any fault kept 95%. No reader was held, but a healthy page took 17 ms instead of 12.
Twelve nodes each pinged for six dead shards ten times a second, which was more traffic than the load itself. Now one shard of a cell is pinged that often, and the others once a second.
The readers then kept 74 and 78%, so they still miss the goal of 90%. All nodes use about an eighth more CPU time meanwhile. We took the remaining pings for the cause.

At a light load, that cell added 3,550 frames a second to the cluster's 3,830. Three changes together cut that to about 500. The rounds of a cell's shards coincide, and so share their frames. A replica that is alone holds
each ping until the next round, and answers again when that changes, so nobody has to ask it in between. And the mesh pings a distant process once a second, once its machine has refused connections for 4 s.
If the whole cell was killed, a distant node can therefore notice its return up to 0.75 s later.

The readers then kept 85% in one run, which still misses the goal. They ask as fast as they are answered, and a page took 14.7 ms instead of 12.4. The two dead nodes were relays too, but we have not shown that to be the rest of the cause.
At a tenth of that rate they kept 94%, which is the share of the shards that are up.

## Why the readers lost more than their share

Six more runs on a quiet machine kept 80 to 88%. The simulation of the same 48 nodes gives the same 12 ms for a page, so it was used to try one change at a time. Each row has four seeds, with the batch interval of an idle node.

| Change | Pages a second before the fault | Kept |
|---|---|---|
| None | 356 to 377 | 85 to 90% |
| Without the eight threads that start instances | 468 | 94 to 95% |
| Senders avoid a dead relay that is not their neighbour (`ee819d7d`, taken back) | the same as with none | 88 to 92% |
| A tenth of the pings for dead shards and nodes, which would delay their return | the same | 88 to 94% |
| **Relaying nodes wait three quarters as long between flushes** | 458 to 464 | 92 to 93% |

A page's time is mostly waits for a flush, at each hop. This load is just where nodes run out of the credit that lets them flush at once, so longer paths and a few pings each add waits, although the cores are nine tenths idle.
A relaying node therefore now spends half of its latency budget while it is idle, and all of it once it is a quarter busy. That costs a quiet cluster more packets. The readers are then near the most that their own pauses allow, which flatters the share that they keep.
On 48 real nodes of `19c722c8`, the readers went from 267, 289 and 275 pages a second to 253, 258 and 252, so they kept 95, 89 and 92%. Starts stayed at 154 or 155 a second.
Each run counted 10 s before the fault, and 18 s from 8 s after it. **The nodes shared twelve cores of a busy machine, and no older build ran beside them,** so these runs do not show what the rule gains.

Counting the calls of 30 real nodes found one more fault. In a cluster of up to 32, every shard of a dead cell was pinged at every tick, 1,312 times a second beside 240 other calls. The rule that one stands for all compared two
readings of the clock, which are equal only in the simulation. With that mended, those 30 nodes kept 76% instead of 69%, in single runs with a tenth of the shards down and too few cores.

The silence that counts was first 3 s. It is 3.5 s, so that calls still ride out an outage of three seconds.
