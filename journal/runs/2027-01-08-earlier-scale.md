# Scale and faults before the second release

The manual gave these figures until [they were measured again](../2027-01-08-flat-to-400.md). All are from the earlier core. Each command follows `millrace bench`.

## Scaling

**The score falls as the cluster grows.** At 48 nodes it is 81% of that at 12, where the goal is 90%, because the
slowest machine decides the p99. Each node had a one-core virtual machine to itself, and the build was `79c80a7`. No
score has been measured on more than 48 nodes.

```sh
millrace bench shipments --address … --population k --server-cores 48 --guess 33600 --generator 1/4 --meet host:7000   # and 2/4 to 4/4
```

| Nodes | Score in each search |
|---|---|
| 3 | 1,789, 1,557 and 624 |
| 12 | 899, 756 and 654; a fourth search was stopped |
| 48 | 598 and 625 |

![The score, packets and CPU time against the number of nodes. Each colour is another set of machines.](first-scaling.svg)

Larger nodes do less for each core. Three eight-core machines kept the limits for two minutes at no rate from 1,100 a
core upwards.

## The peak night

This is [the worst night](../../docs/benchmarks.md#the-peak-night) of the reference workload. It ran on 400 nodes on 50 eight-core
machines, with 80 million residents and cold caches. In one second, 2 million timers fell due, a signal went to 500,000
subscribers, and a machine failed. **The promised 5 s were missed each time.**

```sh
flags="--address $all --population kestrel --meet gen1:7000 --generator 1/10"    # and 2/10 to 10/10
millrace bench night load $flags
millrace bench night run $flags --at "$due" --clock-skew 200ms --json > night.json
```

| Build | Latest timer | Last delivery | p99 outside the failover | p99 of the whole night |
|---|---|---|---|---|
| `47e4311`, with 400 ports in place of 200 | 7.0 s | 5.5 s | 162 ms | 685 ms |
| `ed34e23` | 12.0 s | 11.6 s | 140 ms | 219 ms |
| `bc5e641`, not pinned | 10.4 s | 8.2 s | 146 ms | 253 ms |

![Latency and timer lateness through the first night](first-night.svg)

## Bursts, faults and overload

| Case | Result | Build and method |
|---|---|---|
| 2 million cold timers on 24 nodes | They fired in 2.3 to 4.0 s. Other requests took 134 to 482 ms at p99. | `97a345f` and `a4d97c6`: `night --nodes 24 --rate 20000 --residents 50000 --duration 24s --customs-rate 1 --power-loss-command true --timers 2000000 --subscribers 1` |
| A signal to 500,000 instances on 24 nodes | It took 2.3 s, but 5.7 to 6.5 s when they were cold. | `fanout --nodes 24 --rate 20000 --residents 2000 --duration 12s --subscribers 500000`, and the night above with `--timers 1 --subscribers 500000` |
| Timers, a signal and a loss of power at once, on 12 one-core machines | Timers were at most 2.3 to 3.8 s late in three runs. | `4c67496`: `bursts --address … --rate 3000 --duration 30s --timers 120000 --subscribers 30000` |
| One of three nodes is killed | The longest request took 1.2 s, and the p99 was within 100 ms again after 5 s. | `6c9580b`: `shipments --address B,C --rate 4590 --duration 55s` |
| Three times the score is offered to three nodes | They completed 171 to 180% of the score, and refused within 76 ms at p99. | `4c67496`: `overload --rate 25245 --duration 12s --residents 1000` |
| Nearly four times the score is offered to 48 machines | Timers stayed within 3.2 s, but starts took 35 and 51 s to recover afterwards. | `overload`, with 2,300 a second for each node for 30 s |
| Growing from 12 machines to 24 | Moving the shards took 98 s, with a worst p99 of 205 ms. | `shipments --rate 3000` |
