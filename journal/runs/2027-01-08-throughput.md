# Throughput on one machine

These ran on a virtual machine with 32 AMD EPYC cores and one disk, which did nothing else. Each cluster had three one-core nodes with default flags and 200,000 residents
each, and a generator on five more cores. The rows are those of `scripts/bench-table.sh`, and the full reports were not kept. Latencies are in ms, as p50/p99.
No answer was wrong. `5c48dae` had the best score so far, but acknowledged a job's result and a publication before their consequences were in place, which gave wrong answers elsewhere.

## Before the second round of speed work

Each run lasted two minutes. The clusters of a round ran at the same time, and the two builds changed cores from round to round. One generator drove both, with `--binary`.

| Round | Build | Offered a second | Limits | Starts refused | µs a shipment | Worst p99 | Start | Publication | Nodes busy |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `5c48dae` | 8,400 | missed | 1,992 | 277 | 79 | 38/79 | 38/79 | 76% |
| 1 | `ae02345` | 6,600 | kept | 0 | 345 | 70 | 16/46 | 24/70 | 74% |
| 1 | `ae02345` | 7,500 | kept | 0 | 313 | 81 | 19/53 | 28/81 | 76% |
| 1 | `ae02345` | 8,400 | kept | 0 | 293 | 95 | 23/60 | 35/95 | 80% |
| 2 | `5c48dae` | 8,400 | kept | 0 | 213 | 57 | 32/57 | 32/57 | 58% |
| 2 | `ae02345` | 7,500 | kept | 0 | 280 | 50 | 11/33 | 16/50 | 68% |
| 3 | `5c48dae` | 8,400 | kept | 0 | 218 | 62 | 33/62 | 33/62 | 60% |
| 3 | `ae02345` | 7,500 | kept | 0 | 283 | 71 | 12/46 | 17/71 | 69% |

**Four clusters disturb each other,** although no core is shared. A shipment took 11 to 29% more CPU time than with two, and loading the residents took half as long again.
The costs of the two builds cannot be compared here, because the later one spends spare time on shorter batch intervals.
