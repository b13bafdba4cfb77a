# Loading only the part of a wide instance that a step uses

Date: 2027-01-01
Status: current

## The problem

An instance snapshot was one row, so a step on an instance that was not cached had to decode all of it and replay up to as much again. Parents of 2,000 children
with items of 400 bytes weigh about 2.5 MB each. Once they no longer fitted in the cache, a profile showed 80% of the node's time in loading them. A little more than half of that
was not for steps at all, but for the view, which loaded each parent four times a second on every replica to count its elements.

## The options

Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| A larger or cleverer cache | It moves the cliff. Results in mixed order are the worst case for any policy. |
| A faster decoder | A step would still cost time in proportion to the width. |
| Begin only a window of the items at once | It changes what a parallel multi-instance means. |
| Keep children's results in small rows, and give them to the parent together | It cannot help jobs, whose completion must be in the journal when it is acknowledged, nor any call while a deployed model needs acknowledgement barriers. It would also delay results. |
| Write the state after every step, and never replay | A large inbox or queue of arrivals would be written again for each step. |
| **Divide the snapshot into a core and pages that are read on demand** | |

## The design

The comment in `process/paging.go` has the rules. These choices were not obvious:

- **The unit is the child of any token with more than 16 children,** and not the item of a multi-instance. Forks and non-interrupting events make wide instances too.
- **Tokens were not enough.** The input collection is a variable of 800 KB, the items that have not begun are another copy, and the results grow to a third. Each of these has rows of its own,
  which also serves a sequential multi-instance.
- **Snapshots and replay stay as they were.** A replay reads the pages that its events name, so a wide instance's tail is kept to 1 KiB, and each chunk earns a snapshot. That is cheap, because only changed pages are written.
- **Replicas must agree although they have different pages in memory.** So a page is written only if its bytes have changed, and the meter is charged for what a step asks for, not for what is read.
- **The core has the sums that the view needs.**

Every scenario and random model in `process` now also runs on two paged copies with very low limits, one kept in memory and one opened anew for each step. They must take the same steps, count the same work and write the same rows.

## Measured

Three nodes had one core each. The children of all parents ended in mixed order over 20 s, beside another process's starts and timers. Each figure is from one run on a shared machine.

| parents of 2,000 children | | finished after | CPU of one node | other starts refused | other timers late by |
|---|---|---|---|---|---|
| 30 | before | 21 s | 14.6 s | 13 of 186 | 0.61 s |
| 30 | after | 21 s | 7.6 s | none | 0.04 s |
| 90 | before | 37 s | 35.4 s | 210 of 354 | 25.7 s |
| 90 | after | 21 s | 10.0 s | none | 0.11 s |

With 3,000 items and an empty cache, a commit loaded 1.2 to 3.2 MB before. It now loads less than 200 KB for jobs, timers, messages and calls alike, which `TestAStepOnAWideInstanceLoadsLittleOfIt` holds it to.

The price is that pages have to be written and deleted. These are benchmarks of `shard`, with the instance cached, on a busy machine:

| benchmark | before | after |
|---|---|---|
| One of 10,000 jobs, from its beginning to its end | 31 µs | 29 µs |
| Cancelling 10,000 items | 22 ms | 35 ms |
| One signal that ends 10,000 items | 42 ms | 145 ms |
| A shipment, in four alternating runs | 48 to 62 µs | 47 to 54 µs |

## What is still open

Whatever must look at all of an instance's waits still reads all its pages: a signal, a message that is sent to the instance's key, a read of its elements, a modification and a migration.
An index of waits by name would remove the first two. The inbox, the queue of arrivals and many small variables stay in the core.
