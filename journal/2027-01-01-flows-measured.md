# What still delayed a bystander

Date: 2027-01-01

Status: current, except that [a later entry](2027-01-01-turns-in-a-burst.md) takes up what is left. It continues [flows](2027-01-01-flows.md), and replaces what [storms](storms.md) says about the heap warmer.

## The problem

With flows, a bystander's timers were on time, but its requests took 250 to 800 ms at p99. Signals beside a flood missed their 5 s, job results waited behind those of a burst,
and a node that restarted under a flood took up to 71 s to become ready.

The signals' miss could not be reproduced with subscribers that do nothing. It needs subscribers that each run a script. `bench flood-chains` has that shape. With three nodes and the generator
on two cores, 768 starts and 40 signals a second, the last delivery came after 25.4 s, and 240 signals got an unknown outcome. After the changes below it came after 0.7 s, and no outcome was unknown.

## The causes

| cause | remedy |
|---|---|
| A leader sent no write sets in a burst, and a flood of costly timers is a burst. So all three replicas ran every script. | Write sets are always sent. A follower also waits for one after an idle spell, where it used to run the first entries itself. |
| A batch was bounded by 10 ms of nominal work, which took far longer on a shared core. | The leader logs a slice with each batch, from the speed that it has measured. The window is 30 ms instead of 50. |
| A signal's first batch ran in its envelope's command. With few subscribers that was most of the work, so the backlog stood in the envelopes' queue, where admission could not see it. | A name whose signals have been costly gets no first batch, and any other's is bounded by work. |
| The admission of signals assumed half of a nominal core. | The leader logs the speed that deliveries can expect beside the other backlogs. |
| All job results were one flow. | The leader remembers the process of the keys that it has lately served, and the type of the jobs that it has leased. |
| A flow whose cost was unknown could fill the window with a guess. | Until its first command has been applied, each claims twice as much as the one before. |
| A restart ran up to 15 s of each shard's scripts again. | A checkpoint is due after a second of running time, if it is cheap in comparison. |
| A loop could fill its outbox with thrown signals. | A thrower pauses for a second while 128 of that name are on their way, and its process's starts are refused. |
| A message was charged to the first process that it starts, and refused even if it was for a live instance. | Every process must admit it. A refused message is looked up like a refused start, and goes on if it would start nothing. |

**A job's flow depends on the leader's memory,** while a repeat must never overtake its first attempt. So a command joins the flow in which another for the same key is still queued.
We weighed putting the process into the key, which would cost bits of the counter and change every stored key. A flow for each process was built first, and was not enough: the subscribers of
`bench fanout` are shipments too, and with the job rate limit off their results still held the other shipments' up for 2.2 s.

**Work takes time in the simulation.** An entry keeps its loop busy for its metered cost, and what it posts is held back as long. The first model gave the core to one loop after another, so that
a follower's long batch shut its node's leader out for 140 ms. Real loops yield to each other, so they now share the core. `TestALoadDelaysNoBystander` runs seven shapes on nodes that are
twenty times slower than nominal. It found the unknown costs, the idle followers, a delivery that ignored its slice, and estimates that kept a stale speed for a second.

## The numbers

Each run had three nodes with a core each and three cores for the generator, on a 32-core EPYC that ran five such clusters at once. "Before" is `deeddd6`. The floods are single runs at their default rates.

| flood | bystander's worst p99 before, ms | after | accepted a second before | after |
|---|---|---|---|---|
| `flood-messages` | 265 | 80 | 13,262 | 17,922, which is all |
| `flood-later` | 241 | 95 | 1,559 | 2,955 |
| `flood-signals` | 276 | 127 | 3,364 | 3,216 |
| `flood-wide` | 227 | 181 | 6 | 6 |
| `flood-chains` | 263 | 120 | 58 | 87 |
| `flood-costly` at 7,000 a second | 135 | 118 | 3,147 | 3,101 |
| `flood-messages` at 45,000 a second | not run | 99 | not run | 29,933 |

The last three rows, and the figures from here to the next heading, have `0e59326` as "before".

- **Overload,** at 24,000 starts a second, twice: 11,564 and 11,104 completed a second before, and 12,415 and 12,244 after. Refusals took 142 and 128 ms at p99 before, and 106 and 91 ms after.
  More than one refusal in a hundred used to wait for a look-up of its request id, so starts that are probably new now get 10 look-ups a second instead of 50.
- **A restart under `flood-later`** at 6,000 a second: after an outage of 1 s, the node was ready in 28.3 s before, and in 2.1 and 2.5 s after. After 5 s it took 5.5 s. After 10 s it took 11.0 s, and before was not ready in 45 s.
- **24 nodes** are in [performance](runs/performance.md#storms-and-fan-outs).

Against `deeddd6`, a shipment at 6,000 a second cost 306 and 308 µs before, and 304 to 309 µs after.

## Which aids still win

Commit `0887441` has a switch for each. The load was `bench bursts --rate 3000 --timers 250000 --subscribers 62500 --residents 10000 --duration 18s`, three times.
That is a storm and a fan-out together, each at its share of 24 cores, which is more than these cores could do in 5 s. The two halves of the table ran at different times, so compare within a half.

| | last timer, ms | p99 of the shipments' job results, ms | starts refused | verdict |
|---|---|---|---|---|
| before | 7,405, 4,067, 5,901 | 599, 312, 370 | 11,837, 3,240, 8,968 | |
| after | 7,810, 4,503, 4,680 | 283, 186, 226 | 12,202, 3,003, 3,826 | |
| without write sets in a burst | 7,625, 4,257, 6,148 | 253, 198, 227 | 10,962, 1,841, 6,205 | No gain, so the exception is removed. |
| without the followers' low priority | 11,564, 8,600, 8,284 | 269, 226, 200 | 21,010, 12,197, 12,538 | It stays. |
| without the job rate limit | 8,957, 7,412, 8,011 | 286, 214, 226 | 18,075, 11,236, 14,463 | It stays. |
| | | | | |
| a window of 50 ms | 5,666, 4,607, 5,843 | 207, 193, 242 | 1,697, 1,907, 4,367 | See below. |
| one flow for all job results | 4,994, 5,626, 5,807 | 346, 349, 314 | 6,146, 4,844, 5,103 | The flows stay. |
| without the heap warmer | 4,324, 6,729, 5,923 | 197, 180, 216 | 2,853, 3,478, 7,423 | No gain beyond the noise, so it is removed. |

Without the re-execution that sets the timer slack, a shipment cost 363 to 369 µs instead of 304 to 309, so that stays. The heap warmer was measured on memory that earlier runs had touched,
and beside the steady heap goal, which now touches new memory by itself. On a virtual machine's very first storm it might still have helped:
without it, one such storm on 24 nodes took 8.7 s, where later ones took 3 s. Commit `b1abed0` removed it.

The window is a trade. With 50 ms, fewer starts were refused in the bursts, and the goodput under overload was 2 to 3% higher. With 30 ms, views under overload took 333 and 365 ms at p99 instead of 861 and 755,
and the simulation's bystander waited a third less. A window of 20 ms lost another 3% of the goodput.

## Mechanisms and constants

| | before flows | with flows | now |
|---|---|---|---|
| named constants of the scheduler, or of what it replaced | about 24 | 26 | 27 |
| aids outside the package `flow` | not counted | 8 | 6 |
| their named constants | not counted | 31 | 26 |

The eight were the job rate limit (7 constants), the followers' priority (6), the refusals for a slow or full disk (2), the queues for reads, the admission of signals (10), the re-execution (1),
the heap warmer with its forecast of timers (5), and the withholding of write sets. The last two are gone. The queues for reads have constants of their own, which are not counted.
The remedies above add six constants outside the package: two for checkpoints, two for throwers, one for first batches and one for the cache of keys. So there are two mechanisms fewer,
two new ones (throttled throwers and early checkpoints), and two constants more.

## What is left

- A restarted node runs all the entries that it missed, so it needs about as long as it was away. Keeping recent write sets for it would end that.
- A process whose starts turn costly only after a timer is accepted for too long. `flood-chains` took 19 s to recover, where the aim is 10 s.
- Under a plain overload, the accepted requests take 400 to 900 ms at p99, and refusals are only around their 100 ms.
- A signal whose name starts a process is still refused as a whole, as the contract says of a start.
- `verify` still has only its flood of costly starts. The other shapes are in `bench` and in the simulation.
- With other seeds than the test's, the simulation's bystander has waited up to 295 ms in the first half second of a flood of costly starts. That was before followers waited for write sets after an idle spell.
