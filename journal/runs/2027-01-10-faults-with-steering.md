# Faults under load, with a generator that steers

2027-01-10. At 70% of the score, a fault should keep the p99 within 150 ms and get under 0.1% of the starts refused. [An earlier run](../2027-01-10-kept-write-sets.md) had 0.3 to 3 s and 1 to 5%.

Three local nodes had one core each, and `millrace bench shipments` had a fourth, with 20,000 residents and no load balancer. It was patched to write its figures for each second. Other work kept the host busy.
The first run offered 5,000 shipments a second and the other two 6,000, which is 70% of the published 8,600. The nodes were only 50 to 60% busy with that.
Each figure covers the time from the fault until 5 s after all nodes were ready, so a long recovery dilutes it. The p99 is that of the worst kind of request.

| Fault | Seconds | p99, ms | Starts refused, % | The aim |
|---|---|---|---|---|
| None | 13 | 60, 42, 75 | 0 | |
| A kill, and a start 5 s later | 14 to 15 | 89, 71, 93 | under 0.01 | met |
| A reboot, 15 s away | 27 to 35 | 110, 93, 81 | under 0.01 | met |
| A pause of 5 s | 10 | 422, 355, 371 | 0.03, 0.08, 0.07 | **the p99 misses** |
| A rolling restart | 24 to 34 | 106, 101, 194 | 0.14, 0.12, 0.15 | **the refusals miss, and one p99** |

The audits of 2.1 million shipments found no wrong answer, no timer was 0.5 s late, and no store was copied. A wipe, an added node and a drain were not run.

## The causes

- **A pause costs the followers' patience.** The shard had a new leader after about 350 ms, against 20 to 70 ms after a kill. Its requests wait that long whichever node they go through, so steering cannot help.
  They are about 1% of those in 10 s. Meeting the aim needs a patience of about 100 ms, which on a busy host would depose leaders for hiccups.
- **A leader that wakes refuses a few starts wrongly.** In the third run, 32 of the pause's 39 refusals came as it woke, and said that its shard's queue was full. We suppose that it goes by the age of
  what was queued before the pause, until it reads of the new term. It should send them on to the new leader.
- **A node that stops refuses what is already on its streams,** with `UNAVAILABLE`, for 47 to 167 starts each time. That was all of the rolling restart's refusals that we looked at. The benchmark counts each first attempt,
  whereas the Go client repeats these through another node. A node could announce its stop on the stream, and go on serving for a round trip.
- **A node that returns without its mark causes an election in each of its groups,** since it may have forgotten a vote. That came 0.1 to 0.5 s after each start, and took 2 to 20 ms. The worst seconds of a rolling restart, with a p99 of up to 400 ms,
  were those of the stop and the start. We did not find out how that time divides.

Nothing was changed for these.
