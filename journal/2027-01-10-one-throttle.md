# One signal and one controller for starts

Date: 2027-01-10
Status: current. It replaces the level's rules and the shedder of [flows](2027-01-01-flows.md).

## The problem

Clusters refused starts at 60% of their best goodput, while a fifth of their time was idle. Two independent studies of `7db3989f` showed why.

- **Admission refused on latency.** A shard was saturated once no request had passed within 50 ms for 400 ms, and then refused every start while the delay was over 120 ms. But cores slow down by a third or a half
  for spells, with no stolen time to show it. In a hold of ten minutes, 30% of the publications in such periods took over 100 ms, and 0.16% in the others.
- **Each refusal was multiplied.** It halved what the receiving node passed on. On three crowded nodes that shedder made 81% of the refusals, the delay rule 12%, and the buckets 2%. On 12 to 48, the delay rule made 66 to 98%.
- **Requests that had queued for 400 ms suspended their process for a second,** under the name of late timers. That was 224 of 419 refusals on 42 machines, and most of those in the runs below.
- The layers passed causes to each other as English, and no metric had them.

## The options

| option | outcome |
|---|---|
| Raise both thresholds by 150 ms, and let bulk work give way for longer | Built as `0360915b`, on the branch `lost-later-thresholds`. With a longer batch interval as well, it had halved the refusals of a hold, from 8.1 to 4.3%. It leaves the suspension and the shedder, and loses below. |
| Halve the starts a second of the process that uses most, and raise all by a step | Not built. Halving refuses half where a tenth is missing, and a rate for each process cannot hold 5,000 processes of one tenant that each start less than once a second. |
| **Give the starts what the shard is getting done, less what works the delay off** | Chosen. It keeps the buckets, the tenants' shares and the cost of a start, and replaces all that moved the level. |

`flow/throttle.go` has the rule. The signal is the age of the oldest unapplied entry or queued request to a running instance. Its target is 0.8 s, and falls to 0.2 s in ten seconds of delay.
That replaces saturation, congestion, yielding, wariness, the floor of the busiest flow, the surcharge for timers, and the suspension for queued requests.
The shedder passes on one and a half times what the shard accepts, so it refuses nothing until the shard refuses a third. `flow/lives.go` charges a start for its model's waits.

So it is not the single controller that the design review asked for. The limits for slow followers, cycles, dry runs' steps and crowded due times remain, since no delay shows those in time.
So do the intake and the gateway's shedder, which guard a node's loop and a client's connections, where no shard can see.

## The numbers

**On separate machines of two cores,** with the build before the last two changes below. Each figure is one run, on the same machines, and gives the starts refused and the p99 in ms.

| Offered for each core | 48, before | 48, after | 12, before | 12, after |
|---|---|---|---|---|
| 1,250 | 0.37%, 181 | 0.01%, 212 | 0 | 0 |
| 1,450 | 1.29%, 302 | 1.70%, 1,340; again 0.14%, 320 | 0.25%, 163 | 0.14%, 351; again 0 |
| 2,100 | 18.8%, 1,016 | 14.6%, 3,215 | 7.0%, 630 | 6.9%, 1,863 |
| Goodput at 2,100 | 1,602 | 1,602 | 1,904 | 1,831 |

So the capacity on 48 is between 78 and 90% of the best goodput, where it was under 78%. The goodput is no higher, and results waited three times as long in an overload.

**Three one-core nodes,** six clusters side by side on one machine, with their data in memory, for 30 s each. In the second column of each pair, a busy program took a third of each core for 1 to 4 s, every 2 to 8 s.
The host withheld 23 to 32% of the time in these rounds. The table has the starts accepted a second, the share refused, and the p99 in ms. The runs were ended before their journals were checked.

| Offered; with spells | Before | The simple patch | This | Before, spells | The simple patch, spells | This, spells |
|---|---|---|---|---|---|---|
| 4,301; 4,649 (a first build) | 4,194, 2.4%, 355 | 4,296, 0, 258 | 4,296, 0, 472 | 3,980, 14.3%, 1,192 | 4,000, 13.9%, 1,056 | 4,635, 0.23%, 1,044 |
| 16,000 (a first build) | 2,837, 82%, 5,534 | 3,021, 81%, 6,881 | 3,740, 74%, 8,569 | 4,043, 75%, 2,550 | 2,471, 85%, 6,124 | 3,503, 77%, 8,790 |
| 5,344; 3,959 | 4,018, 25%, 858 | 4,075, 24%, 1,155 | 4,592, 14%, 2,257 | 3,024, 24%, 907 | 3,104, 22%, 831 | 3,475, 12%, 2,857 |
| 16,000 | 4,672, 71%, 5,378 | 4,671, 71%, 4,358 | 6,288, 58%, 7,164 | 3,333, 79%, 8,106 | 3,652, 77%, 4,164 | 4,658, 71%, 13,722 |

In the last of those runs, 7,564 results and publications were refused, against 2,068 before. The host then stopped withholding time, and at the rates that had been planned, no build refused more than 0.2%.
**So these runs rank the designs, but give no capacity.** In the scheduler's model, at 84% of the capacity with spells of 2 s in every 7, the old rules refuse 15% of the starts and these none.

Two changes followed, for the results' wait. While the throttle refuses starts, they also give way in the queue. And from a delay of 0.3 s, they may bring at most 1.4 times what the shard gets done. The last two rows have only the first.

**Those two did not bring the results' wait back to what it was.** On 48 machines at 2,100 a core, in one pair, goodput rose from 1,412 to 1,512, and the p99 from 1,044 to 3,893 ms.
At 1,200 the refusals fell from 0.97 to 0.08%, and at 1,450 from 8.1 to 4.3%. That pair also has the other changes since `4aaf1baa`.

Two further changes were tried on three one-core nodes of a crowded machine, at 14,000 a second. The first has the target fall to 0.1 s within a second of refusals. The second applies the limit of 1.4 also once a delay of 0.1 s has lasted.
The table has the results' p99 in ms, for single runs.

| | The old rules | Without those changes | With the first | With both |
|---|---|---|---|---|
| Plain | 862 and 898 | 1,443 and 1,721 | 1,575 | |
| The nodes have a third of their cores | 1,772 | | 2,877 | |
| They have half, and the generator a third | 2,263 | | 9,601, and 2,044 results refused | 4,526 |

**Two more plain runs collapsed,** one without those changes and one with the first. Timers were seen 9 and 30 s late, and thousands of results were refused or timed out. Compilers competed for the cores in one, and the host withheld
much time in the other. But no run of the old rules collapsed, the controls in the table did not reproduce it, and the logs were not kept. So the cause is unknown, and may be this design.
We suspect that jobs which wait for slow workers are a backlog that the delay does not show.

## What failed, and wrong guesses

- **We took the meter for a measure of time.** A whole shipment is 2,800 units, which is nominally 28 µs. A full one-core node applies about 15 million units a second, and not 100 million, and its cores spend over 200 µs on that shipment.
  So the throttle goes by work that is really getting done, and a later step is priced in the node's time. Pricing it by the speed that timers can count on made the room swing fivefold from tick to tick.
- **A rise of 10% a tick** made the rate swing between nothing and twice the capacity, every six seconds. It is now 2%, and more as far as the node is idle.
- **Keeping the suspension for queued requests** beside the throttle stopped all starts for 1.5 s in every four. Without it, one pair of runs on a crowded machine accepted 208,000 starts instead of 184,000.
- **A flow whose commands had shown no cost counted as 30,000 units each,** so ordinary load looked like a flood, and its queues were closed at one second.
- **A start that was refused in its queue counted as one that cost nothing.** With 1,000 processes the estimate fell to a thirtieth, and their tenant got 30% of the shard instead of half.
- **Scaling a bucket's debt down with the level** forgave the debts of a tenant's many processes.
- **Pricing steps as cold only once the stores have outgrown the memory** came two generations late in the season's overload: 281,000 starts were accepted, and timers were 11.3 s late.
  Going by the room that is left gave 2.4 s.
- **Pricing them by the share of the core that the host gives** refused a storm that fitted.
- **A shedder that only follows the accepted rate** used 30% of a shard that refuses in bursts. Its share now also doubles while no refusal comes.
- **Three remedies for a leader that is behind from the beginning of its term** changed nothing that four seeds of `TestOverloadEndsInACellThatIsSlowToAnswer` could show: counting queued starts of unknown cost as dear,
  charging a new process more while the throttle acts, and keeping the accounts of the replica's last term. The slow cell's leads change a dozen times in 20 s there, and each new leader takes on about 200 starts before it knows their cost.
  Its latest timer varied from 1.7 to 6.7 s with the seed, under the old rules and the new. What helped was to refuse all but 20 starts of unknown cost while the delay is over 0.3 s,
  together with a shedder that does not let go in the gaps between refusals for late work. Four seeds then had 1.8 to 4.1 s.

## What it costs

- In a slow spell and at the beginning of an overload, requests wait instead of starts being refused. The score's p99 gains nothing from it.
- A population that does not end grows by at most 5,000 shipments a second for each core, and by 830 where the stores will not fit in memory. Loading residents is that much slower.
- A REST client with few connections fills them before the delay reaches the target, so client-queue-hides-overload takes longer to end in refusals.
