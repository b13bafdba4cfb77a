# The rounds of large nodes

Date: 2027-01-10
Status: current. It continues [lanes](2027-01-10-lanes.md).

## Problem

Three nodes of eight cores took 465 µs for a shipment at 36,000 a second, where `a46fcb10` took 351. The batch interval followed the share of the
cores, or of the fullest loop, that was busy. The single loop of `a46fcb10` was 81% busy, so it got long intervals by accident. Three lanes are each about 42% busy, so they ran over
twice as many rounds. Each round wakes 24 replicas and costs three syncs.

These are single runs of 20 s on a quiet machine with 32 cores and one disk.

| 36,000 a second | µs | Log writes and frames of a node, a second | Median and p99, ms |
|---|---|---|---|
| `7db3989f` | 423 | 661; 4,279 | 20; 42 |
| Without yields and without packing | 419 | 669; 4,430 | 18; 43 |
| `a46fcb10` | 352 | 267; 984 | 34; 66 |
| One lane | 328 | 276; 1,057 | 29; 46 |
| An interval of at least 10 ms | 326 | 248; 2,148 | 34; 51 |

## The rule

**The interval is at least 4 ms for each busy core,** within the latency budget. The older rule asks more than that of a one-core node at any load, and an idle node has no busy core, so neither changes.

| Option | Why not |
|---|---|
| A floor of 10 ms from four cores and a quarter of load on | The interval would jump. Longer rounds lower the load, so a node near that point would swing between the two. |
| Fill one lane before the next | A group's lane follows from its id, so that a sender knows it. Groups would have to move between loops. |
| Count all lanes as one loop | It gives what one lane gave, which is 328 µs, and nothing to a node of four to seven cores. |
