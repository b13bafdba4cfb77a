# Timing every feature

Date: 2027-01-08
Status: current

## The problem

All speed work had gone by the main job. Nobody knew what a decision, a task list or a wide instance costs, or whether one interface is slower than another. `e2e/features` now times each,
one request at a time, on inputs that were written before any was run.

## The gaps, worst first

The figures in this table are from a machine that was busy with other work. Each change was timed by itself.

| Gap | Cause | What was done | Before | After |
|---|---|---|---|---|
| One clerk's tasks among 100,000 | The index knew only that an instance has a task. | It has a term for each assignee and candidate. | 1.5 s for a part of the first page, and 3 s in all | 8 ms, and 44 ms through the command |
| A client of the stream with one request at a time | Both ends slept for a linger after each batch, and Go rounds a short sleep up to a millisecond. | The stream saves up quiet time, as the log and the mesh do. | Ten service tasks took 21.6 to 24.8 ms. | 16.7 to 17.4 ms |
| Lists in REST replies | The reply grew by doubling, in new memory. | Room is made once, in recycled memory. | 1,420 µs for 1,000 events, and 72 µs for 32 jobs | 770 µs and 31 µs |
| `backup` and `batch --wait` | They looked every 500 ms. | The pause grows with the time waited. | At least 530 ms | See below. |
| Listing 100,000 instances in the Go client | Pages of 100, each with a fixed cost on every shard. | Pages grow to 1,000. | 8.2 s, with 5.8 s of CPU | 5.6 s, with 2.7 s |

The saved-up lingers send more batches at middle rates. A node with them took 0 to 2% more CPU time than its two peers without, at 6,000 shipments a second. Reading the index's code for the first change
also showed [a way for replicas to differ](bugs/2027-01-08-view-moves-the-meter.md).

## What is left

- **Long reads run at a quarter of the speed that an idle node has.** That sets the time of a search by a variable without an index, a pattern or a correlation key, of a whole listing, and of the feed. We weighed a share that follows the
  batch interval. The reads would raise that interval themselves, and settle at about 41%, so they would gain 1.6 times. On a node with many cores they would take most of one shard's loop while the node looks idle. It was not built.
- **Sorting needs all the matches,** so `millrace tasks` without a filter is refused beyond 5,000 open tasks. It now says which flags to add.
- **Thousands of variables cost more than their bytes.** A call passes 5,000 of them on in 14 ms, and one variable of four times their size in 7. A third of that is sorting them by age.
- **The export to PostgreSQL copied 85,000 events a second,** which is 3,500 shipments, in one run with nodes, exporter and database on five cores. The exporter took 15 µs for each event, which is more than the nodes did. More copies of it share that work.
- **The program takes 15 ms to start.** Two thirds of that is the initialization of its packages, of which none takes over a millisecond.
- **3,000 jobs of one multi-instance take 0.8 s,** because a default worker holds 32 at a time.
