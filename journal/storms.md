# Storms and fan-outs

Date: 2027-01-01
Status: current, except that the heap warmer [has been removed](2027-01-01-flows-measured.md#which-aids-still-win)

## The problem

On 24 one-core nodes, 2,000,000 timers or 500,000 deliveries barely fitted into 5 s, and the shipments beside them waited for seconds
or were refused. On slow machines that also lost a leader, twice Kestrel's share missed the 5 s.

All figures below are single runs of the same share on fewer nodes: 83,333 timers or 20,833 subscribers and 1,000 shipments a second for each
pinned core, one core for the generator, 10,000 to 40,000 residents a node, 21 or 30 s, and `wrong` 0. The Xeon was shared, and other work on the engine
landed between the rows, so they show the way and not what each step is worth.

```sh
millrace bench storm  --timers 250000     --rate 3000 --duration 30s --residents 20000 --cpus 0-3
millrace bench fanout --subscribers 62500 --rate 3000 --duration 30s --residents 20000 --cpus 0-3
```

## Where the time went

A profile of one node during the storm, and its counters every half second, showed five things.

1. **Two thirds of the firing was the followers',** which nobody waits for.
2. **The storm's own jobs** were handed out at once, and their results and activations took a fifth of the core from the timers.
3. **A batch of 2,048 for each round trip** made the storm's speed depend on the length of the queue.
4. **Memory touched for the first time** took 17 to 25% of the core. A hypervisor makes that dear, and a node that has just restarted has touched little.
5. **Starts were refused for three seconds,** because timers were 700 ms late, which in a storm they always are.

## What was tried

| storm on 3 nodes | last timer, ms | worst p99, ms | starts refused | the storm's jobs took, s |
|---|---|---|---|---|
| before, `384a697` | 5,587 | 215 | 15,394 | about 8 |
| rounds as long as their wait, followers give way for 700 ms, jobs rationed | 3,343 | 238 | 1,568 | 8.6 |
| followers one at a time, for 1.5 s | 4,635 | 253 | 2,961 | 10.5 |
| rounds twice as long as their wait, and crowding noticed within an entry | 1,861 | 161 | 0 | 8.9 |
| memory touched beforehand, `f7aee49` | 1,005 | 142 | 0 | 7.7 |
| shorter rounds that grow by steps, `734c611` | 1,259 | 123 | 0 | 9.7 |

**Rounds are sized by the clock.** A `Work` command stays small, and the leader logs as many at once as will take twice the time that the last
round waited, between 30 and 70 ms, and up to double that once it is 2 s behind. So the shard's own work keeps its share with a long beat, a slow disk or a
slow core. Sweeps that are 2 s overdue grow their rounds likewise. Growing fourfold after a quick round was a mistake: in a fan-out, rounds of 30 to 70 ms alternated
with ones of 110 to 200 ms. They now grow by three batches.

**Followers give way, but only in a burst,** one at a time, and only while their leader is well and they are not far behind. An earlier
attempt (`328d42c`, taken back in `6490aec`) measured no better on 12 machines: 4,073 ms against 4,358. It kept the small batches, so a leader could
not use the room, and those machines were full with packets. The third row shows the first of these again: giving way gains little until the rounds are large.

**A burst's jobs are rationed,** to 1,000 a second while any replica of the node is short of time, and 40,000 otherwise. They are not
held back until the storm is over, since a timer only counts as fired once its job can be activated. The price is in the last column, and ends after 30 s.

**What a burst is.** At first it was any two rounds in a row that left work behind, and any job that such a commit queued was rationed. An overload can look like that too, and in one
the shipments' jobs waited 2.2 s on average, though that run's generator was also full. Now timers make a burst only if a larger round has not gained on them, and only jobs that
`Work` created count. At 21,000 starts a second, jobs then waited 51 ms and timers at most 807 ms, against 162 and 1,703 ms before all this.

**The warning goes into memory.** A leader counts the timers that fall due ten seconds ahead. If they are dense, its node has the kernel back the heap just
beyond the collector's goal. System time during the storm fell from about 35% of the core to about 10%. The pages stay resident even if the storm needs fewer, within the heap's limit. A
fan-out gives no warning, and still spends up to 30% of its time so.

**Reading ahead was not built.** With the stores' files dropped from the page cache the storm took 2,199 ms instead of 1,861. Its instances lie side by side, though, and this disk is quick.
Timers scattered among millions of residents, on a slow disk, have not been measured.

**Starts are refused at 2.5 s of lateness,** and in a burst the throttle lets the queue be 200 ms long instead of 50.

## The generator

Its loop of arrivals took the meter's lock for each one, behind thousands of the burst's results. That is the likely reason why it fell 10 s behind on 24 nodes. The loop now takes no lock,
and the burst's workers have meters of their own and take no jobs while the generator is short of CPU. With one core for six nodes, which is half the usual, the p99 was 353 ms
when they judged that by late arrivals, and 204 ms when they judge it by the scheduler's queue. `burstJobsMs` shows what it costs them.

## Where it stands

| | last timer or delivery, ms | worst p99, ms | starts refused |
|---|---|---|---|
| fan-out on 3 nodes, `734c611` | 824 | 100 | 0 |
| the same, three times, with another program on the generator's core in some | 1,034 to 1,198 | 162, 226, 670 | 0 |
| fan-out on 6 nodes and one core for the generator, before the rounds were shortened | 1,956 | 358 | 586 |
| storm on 6 nodes, likewise | 1,746 | 204 | 0 |
| storm on 3 nodes with 200,000 residents each and 3,750 shipments a second, `f7aee49` | 2,091 | 163 | 0 |
| three times the share, 750,000 timers on 3 nodes, in which a node took 1.8 GiB | 4,394 | 176 | 9,566 |
| 13,333 timers a node, four busy loops on each core, and a leader paused at midnight | 1,448 by journal | | |

In the last row clients also talked to the paused node, so it says nothing of requests. One run with busy loops had a p99 of 1.5 s, in which the nearly idle generator itself
was 1.2 s late. Its cause is not known, and the same build then gave 81 ms.

## The rest of uneven traffic

- **Depth costs nothing.** A step took 17 µs on a fresh instance and 11 µs on one with 100,000 events, and a publication with its taking 18 to 42 µs at any depth of
  buffer (`BenchmarkStep`, `BenchmarkPublishAndTake`, 2,000 each).
- **A narrow signal** with three subscribers, their jobs included, cost 815 µs at 1,000 a second a node, with no hot spot. It takes three commits in a row where a start takes one, so its p50 was 70 ms and
  its p99 435 ms. Acknowledging before the last of them, which only logs the confirmations, has not been tried.
- **The disk levels off late.** With a retention and a dedup window of 20 s and 3,000 shipments a second, a node's stores grew to 1.6 GB in eight minutes, and stayed between 1.5 and 1.8 GB for the
  four that followed. That includes all the messages, which live for an hour.
