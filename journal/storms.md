# Hurrying a storm

Open. Two ideas were built and measured no better, so both were taken out again (`6490aec`).

## The problem

Twice Kestrel's share of a storm and of a fan-out, in the same second as a leader's loss of power, comes within a few hundred
milliseconds of the 5 s that timers have, and has missed it ([figures](../docs/performance.md#storms-and-fan-outs)). The shipments' p99 is
meanwhile several times the aim of 250 ms.

A node leads one shard and follows two, on one core. The guess was that a leader's timers wait behind its node's followers, which
apply the same storm for nobody's immediate good.

## What was tried

12 separate one-core machines, 3,600 shipments a second, no residents, `wrong` 0 throughout. Each row is one run.

| build | latest timer, by journal | seen from outside |
|---|---|---|
| unchanged, `4c54cd7` | 4,358 ms | 4,716 ms |
| followers give way to their node's leaders, as in `328d42c` | 4,073 ms | 4,783 ms |
| the same, while being profiled | 5,232 ms | 5,530 ms |
| that, and a longer beat whenever the core is full, as in `f55a00b` | 4,173 ms | 4,573 ms |

The p99 lay between 580 and 920 ms in all of them. The differences are smaller than those between two runs of one build.

## What the machines were doing instead

At only 300 shipments a second a node, its core was already full: 35% in the process, 42% in the kernel and 20% taken by the host, with
about 9,000 interrupts and 21,000 context switches a second. On these machines a packet is dear, and a node sends small ones to all its
peers and clients, however little it has to say. Memory that is touched for the first time cost 3.8 µs a KB, which a storm does a lot of.
So the order of work inside the process was the wrong thing to tune. The same cluster failed the limits at 12,000 shipments a second,
with a p50 near 100 ms.

## Next

Fewer packets: rounds that begin at the same moment on every node, frames relayed through a fixed number of neighbours, and a client that
lingers longer than 2 ms when it has many nodes to talk to. Giving way is worth another try after that, and has not been tried on the main job.
