# Scheduling a leader's work by flow

Date: 2027-01-01

Status: built, and partly measured. [One throttle](2027-01-10-one-throttle.md) has replaced the rules that move its level. It replaces the throttle of [admission](admission.md). [What is left](#what-is-left) lists the figures that were still short, which [a later entry](2027-01-01-flows-measured.md) takes up.

## The problem

One process could make every other process on its shard late, with no fault at all. Four small reproductions showed it; the table below has their numbers.
They have one cause. A Raft log is applied in order, so whatever is logged delays all that follows it. The leader logged commands in the order of their arrival, and counted them instead of their cost.
All timers of a shard were one queue, ordered by due time. Only a direct start could be refused, and the throttle refused every process's starts alike.

## The options

| option | what speaks against it |
|---|---|
| Schedule after the log, in the apply loop | Replicas must apply in one order, so any choice has to be made before the log. |
| Strict priority by class | The costly work is often in the highest class. One process's timers would then starve all requests. |
| One rate for a shard, as FoundationDB's Ratekeeper sets for a cluster | This is what the throttle was. It cannot tell who causes the overload. |
| Weighted fair queueing in front of a short window of logged work | A command's cost is known only afterwards, so it must be estimated. |

The second option was not built. The last one won, and is package `internal/flow`, whose comment has the design. CockroachDB's admission control also queues before the log and shares by tenant.
Seastar's scheduler also gives each class shares, and not priority.

Three things had to change around it.

- The shard's [meter](2027-01-01-entry-budget.md) already counted work. It now reports the count for each command and for each process.
- Timers are stored by process and then by due time, so that a batch can fire one process's timers alone.
- A start is charged for the work that its process has caused for each earlier start, including the timers that have yet to fire.

## The numbers

Each load ran on three nodes that shared two cores, beside a light process, the bystander. Each figure is from a single run of the first version. A later one had slowest starts of 358, 281, 804 and 450 ms, and timers at most 1.3 s late.

| load | before | with flows |
|---|---|---|
| Instances in a loop without a wait | The bystander's timer was 27.6 s late, and all its starts were refused. | 0.8 s late, and none refused. Its slowest start took 482 ms. |
| A burst of costly starts | 14 of its 40 starts were refused, and the slowest took 6.6 s. | None refused, and the slowest took 642 ms. |
| Cheap starts with a costly script after a timer | Its timer was 38.3 s late. | 1.0 s late. Its slowest start took 684 ms. |
| Starts by message | Its timer was 6.3 s late, and there were 14 elections. | 1.3 s late, and 5 elections. Its slowest start took 550 ms. |

The other measurements had three nodes and the generator on one machine with eight cores.

| load | before | with flows |
|---|---|---|
| 250,000 timers at once, beside 3,000 shipments a second | The last timer took 3.4 s, p99 was 381 ms, and 2,180 starts were refused. | 2.0 s, 174 ms, and none. |
| `bench overload --residents 10000 --rate 18000 --duration 15s`, two runs each | 11,708 and 11,369 completed a second, and recovery took 2 s. | 10,696 and 10,716 a second, and recovery took 4.2 s. |
| The CPU time of a shipment at 5,000 a second, three runs each and in turn | 405, 444 and 416 µs | 437, 420 and 424 µs |

The score has not been searched for again. Isolation costs about 7% of the goodput under a plain overload of one process, and recovery from that is slower.

## What failed

- **The first version halved the goodput under overload,** to 5,819 a second. It took a shard for healthy whenever any request came through promptly, and under fair queueing some always do.
  It now goes by the oldest request of each entry, and holds every process to a floor while the delay is long.
- **A long queue is not always overload.** A leader also holds its queue while the clocks are compared. The simulation showed starts refused on an idle shard. A queue's age now counts only while the log holds work.
- **A light flow waited behind another's costly command** when the window was full. It may now overfill the window by a bounded amount.
- **Timers that had merely been held up were taken for a burst,** which holds back jobs. The commit that brought this had also shrunk the test against it, and a review of the changed tests found that.
  The test has its old size again, and a burst must again be falling further behind.

## Mechanisms

Removed: the throttle of starts, the node's shedder for a whole shard, the refusal of starts by several separate delays, and the timer scheduler's growing batches and its notion of urgency. They had about 24 named constants.
Package `flow` has 26, all in `limits.go`, and the timer scheduler keeps 5. So there are fewer mechanisms, but not fewer constants.

Still outside the package: the rate limit on handing out jobs, the priority of followers' apply loops, the refusals for a disk that is slow or nearly full, the heap warmer, and the queue for reads in `platform/fair`.
None of these has been measured again since.

## What is left

- The bystanders' timers are within 5 s, but their requests are not within 250 ms at p99. A single costly command can take most of that.
- A refusal under overload takes about 200 ms at p99, where the aim is 100 ms.
- A signal, or a message with a correlation key, is not refused for the starts that it causes.
- Work takes no time in the simulation, so it runs the scheduler but hardly fills its window.
- On [twelve machines](runs/performance.md#storms-and-fan-outs), a storm, a fan-out and a loss of power now keep the 5 s, but job results take up to 1.8 s at p99. Nothing has been measured on 24 cores.
- All deliveries of signals are one flow, and their admission does not know its share. Beside a flood of costly starts they [miss their 5 s](../README.md#known-issues).
