# Finding a limit on machines that change their speed

Date: 2027-01-10
Status: current

## The problem

No score had held for ten minutes, and a report did not say why. A study of `7db3989f` showed with throwaway probes that a virtual machine's cores slow down by half for minutes, with no stolen time to show it.
In its hold, 30% of the publications took over 100 ms while a small sort was 1.4 times slower than at its best, and 0.16% otherwise.

The search had three more faults.

- **One noisy probe bounded it.** Twelve machines missed 1,200 a second for each core by 5 ms, and [ended at 577](runs/2027-01-10-version-4-on-separate-machines.md#every-run-of-the-main-job).
- **A lost hold ran to its end,** which is ten minutes and a check of two more.
- **It could not find the capacity,** so that was stepped by hand.

## What we chose

| Change | What it gains |
|---|---|
| The generator reads each node's metrics every 2 s, also on its own nodes. It reports the median and the lowest speed of the cores, the bytes written, the mean and the worst time of a write to the log, and the refusals by reason. | A miss comes with its conditions. In the first local search, the three probes that missed had log writes of 9 to 14 ms, and the hold that passed had 6.7. |
| A probe that misses is repeated, unless over a tenth of it was refused. | In that search 3,709 a second had a p99 of 119 ms and then of 79. A true miss costs one more probe. A lucky pass is not repeated, since the hold judges it. |
| A hold ends once a perfect remainder could not save it. The generators add up their counts every 5 s, and allow for half as many requests again as the rate so far predicts. | Two holds of a minute ended after 45 and 35 s. A hold of ten minutes at a rate that is too high by far, with a tenth of its requests slow, ends after 90 s by calculation. |
| `--capacity` leaves the limit on latency out. | One search finds either figure. |

The speed is the one by which [leads move](2027-01-10-leads-that-flow.md), so no second probe runs. It includes the time that the host withholds.

## What we did not choose

- **Leaving slow spells out of a score,** or scaling it by the cores' speed. Users' machines have such spells too, and the figure would no longer be one that was held.
- **Ending a hold at its first bad seconds.** The limits are on the whole hold. In that search's last hold, the p99 was 115 ms after 15 s, and 89 at the end.
- **A ramp in place of probes.** A shipment lives for 5 s, and admission remembers earlier seconds, so a ramp overstates a limit. We did not try one.

## Costs that grow with the cluster

The study had counted 9 and 15 hops of `supply` messages for each shipment on 24 and 48 nodes that shared one overloaded machine. We meant to cut those. **On separate machines they are not there.**
A node keeps its own jobs while it gets three polls in 100 ms, and only starved nodes fall below that. These are from `4aaf1baa`, at rates for each core.

| | 12 at 1,000 | 48 at 1,000 | 12 at 2,300 | 48 at 2,300 |
|---|---|---|---|---|
| Hops of calls and replies, for each shipment | 13.4 | 32.0 | 12.4 | 34.1 |
| Of `supply` | under 0.005 | 0.01 | under 0.005 | 0.24 |
| Of demand, gossip and pings | under 0.02 | under 0.03 | under 0.02 | under 0.03 |
| µs of the engine, and of the machine | 399, 592 | 423, 608 | 302, 413 | 316, 438 |
| Share of the profiles: relaying | 0 | 3.3% | 0 | 5.9% |
| Writing the log | 6.0% | 9.5% | 4.0% | 4.4% |
| Job dispatch | 0.6% | 0.5% | 0.4% | 0.3% |
| The catalog and surveys | 0.6% | 0.4% | 0.6% | 0.7% |

A shipment costs 5 to 6% more on 48 machines than on twelve. That is the relaying, and more frequent rounds. Both follow from the overlay's graph and intervals, which have been tuned in vain before, so we changed nothing.
What the larger cluster loses is latency: a write spent 21 ms in the mesh, against 9. We did not profile 400 machines again.
