# Flatness, measured again

Date: 2027-01-08
Status: current. **The share of 81% was not confirmed, and one machine still gives no share.** Busy hosts disturbed nearly all runs. This continues [the tail on many machines](2027-01-08-the-tail-at-scale.md).

## The questions for separate machines

One machine cannot hold 48 nodes, and its links have no delay.

1. That 48 machines keep 81% of the score of 12 rests on one search of each. What is the share over three, and how far do searches differ?
2. Is `early` as flat as `shipments`, now that a message no longer asks every shard? It has never run on separate machines.
3. How often do leads move on machines of unequal speed, since the moves were damped?

## The searches

The build was `19c722c8`, whose nodes differ from `97b937ac`'s by about 50 lines and the compiler's profile. Each node had a machine of two cores and 200,000 residents, and both sizes searched at the same time.
The [reports](runs/results/README.md) are `busy-hosts-*`. *Lost* is the share of a machine's time that its host took. The *worst* machine's is the median over samples of 5 s.

| Scenario and nodes | Score | Best probe, for a core | Holds that missed, with their p99 in ms | Lost by the usual node, the worst, and the generators |
|---|---|---|---|---|
| `early` on 12 | broken off | 935 | 935 (125), 869 (127), 752 (163), 605 (147) | 3%, 23%, 5% |
| `early` on 48 | broken off | 307 | 307 (115), 286 (114), 247 (118) | 4%, 51%, 2 to 19% |
| `shipments` on 12 | 552 | 553 | none | 2%, 37%, 2% |
| `shipments` on 48 | 154 | 320 | 320 (113), 297 (122), 257 (102), 207 (113) | 3%, 53%, 8 to 18% |

**So 48 kept 28% of 12 here, and both scored far less than before.** On 48, the p99 was 98 to 136 ms at every rate from 207 to 640 a core. Such a search ends when the hosts happen to be quiet for two minutes, so we did not make the other two.
A larger cluster nearly always has one very slow machine. That one passes its leads on, but still serves a 48th of the requests, which is more than the hundredth that a p99 ignores. The generators' own stalls count as latency too, and we cannot tell the two apart.
A client that avoids a slow node would help with the first, and has not been tried. The older build did not run on these machines.

Between the two scenarios we replaced 17 disturbed servers and dropped a generator. That failed: within five minutes, others were as bad.

## Both scenarios at one rate

A fresh set of machines was just as disturbed, and we compared costs there instead. Both sizes ran the two scenarios by turns, three times for 40 s, at 1,700 a second a node. Each run loaded another 30,000 residents a node.
**Every run missed the limits,** with refusals of up to 3.3% of the shipments offered. No answer was wrong, and no timer was more than 1.2 s late.

| | CPU time for a shipment, in µs | Log entries for a message | A job result's median, in ms | The worst p99 |
|---|---|---|---|---|
| `shipments` on 12 | 551, 534, 609 | 0.12 | 62, 53, 64 | 154, 155, 844 |
| `shipments` on 48 | 601, 598, 648 | 0.12 to 0.13 | 97, 95, 110 | 274, 690, 408 |
| `early` on 12 | 548, 598, 586 | 0.11 | 69, 73, 69 | 153, 262, 273 |
| `early` on 48 | 625, 618, 674 | 0.11 to 0.12 | 127, 116, 144 | 391, 377, 561 |

By the medians, four times the shards cost `early` 7% more CPU time, and `shipments` 9%. **So an early message's work does not grow with the number of shards.** Its latency does grow, and that is what sets a score.

## How often leads move

| Run | Seconds | Shards | Changes of leader | Passed on for hold-ups, for less work, and for slowness | The most of one shard |
|---|---|---|---|---|---|
| `early` on 12 | 735 | 24 | 83 | 61, 5, 1 | 10 |
| `early` on 48 | 716 | 96 | 496 | 340, 71, 1 | 20 |
| `shipments` on 12 | 395 | 24 | 58 | 42, 7, 0 | 7 |
| `shipments` on 48 | 956 | 96 | 583 | 351, 88, 1 | 15 |
| Both at one rate on 12 | 462 | 24 | 64 | 43, 7, 1 | 8 |
| Both at one rate on 48 | 469 | 96 | 404 | 289, 42, 23 | 12 |

**On such hosts a shard changes its leader every two to four minutes, so the goal that a busy host causes no needless elections is not shown to hold.** On 48 that is 0.6 to 0.9 a second, against 1.8 before the damping, on other machines and under more load.
The new leader took office a median of 10 to 16 ms after the decision, and within 60 ms in 19 of 20 cases. Each change ends the shard's leases, so a job that takes minutes would often be handed out twice. The alert `LeadersChange` would fire too.
Leases that outlive a planned change of leader would remove that cost. They are not built.

## One machine

These are one-core nodes of `7a2c4e48` with 50,000 residents each, on 32 cores. The two clusters of 12 ran at once, so that each size had a generator's core for three nodes.
To save time, the search was changed to probes of 10 s, steps of 9%, and a first hold of two minutes at 4% below the best probe. The command was `millrace bench shipments --nodes 24 --guess 48000 --residents 50000`.

| A second for each core, with the p99 in ms | Probes within the limits | Beyond them | Holds | The cores waited for their host |
|---|---|---|---|---|
| `shipments` on 24 | 2,000 (99, the warm-up), 1,544 (55) | 2,000 (1,215), 1,835 (1,116), 1,683 (429), 1,614 (905) | 1,483 (73) | 1,442 s in 327 s |
| `shipments` on 12 | 2,250 (78, the warm-up), 2,064 (65), 2,157 (73) | 2,250 (171) | 2,071 (301), and one that was cut off | 657 s in 387 s |

**Both are void.** Both searches of `early` were cut off by our time limit and left no report. We had not kept their progress, which was our mistake, since the one on 24 had a quiet host.
The generators were 45 and 49% busy. The logs of the four clusters showed no change of leader, probably because a loaded node of one core has no room for a second lead.

In the warm-ups, a shipment took 445 µs on 24 and 395 on 12, which would allow about 89%. Profiles of three nodes for 8 s point to the same bottleneck as on separate machines, the hops.
On 24, receiving frames took 10% of the time, of which relayed ones were 7, and sending took 8%. On 12, each was under 6%. The rates differed, so that is only a hint.
[The designs that were tried](2027-01-08-the-tail-at-scale.md#what-lost) against the hops are in the earlier entry.

## Why a restarted node is slow to be ready

**It runs the commands of all three of its shards, where a healthy node runs those of one and takes write sets for the others.** A leader keeps write sets for an absent follower only if their entries were costly, and a shipment's are not.
The node also begins at its last checkpoint, which may be 15 s older than its death.

We killed one of three one-core nodes for 11 s, at 2,500 shipments a second, once, on a busy machine. It used no write set in its first 3 s, and its core was full. Two thirds of a profile were in running entries.
It was ready within 5 s, and led after 8.3 s, which includes the trial of 4 s.

Catching up took about 115 µs for each shipment. That is 63% of a core at 5,500 a second and 80% at 6,900, just to keep level for as long as it gets no write sets.
With 18 s to make up, it predicts 31 and 70 s, where [23 s and over 40 s](2027-01-08-flat-to-400.md) were seen. We did not examine the wiped node that [took 56 s](runs/2027-01-08-promise-check.md).

No remedy was small, and none was built. Keeping all write sets takes memory for each absent follower, and does not cover the time since the checkpoint. A snapshot is quicker only for a small store.
Refusing starts meanwhile would make callers pay for a restart that they now hardly notice.
