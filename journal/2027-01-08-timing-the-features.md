# Timing every feature

Date: 2027-01-08
Status: current, except that [long reads and `millrace tasks`](2027-01-08-way-of-a-request.md#long-reads) have since been mended.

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
| `backup` and `batch --wait` | They looked every 500 ms. | The pause grows with the time waited. | At least 530 ms | 254 and 304 ms |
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

## The table

These are medians in ms for `f4cdcf25`, of 3 to 15 requests in a row, on three one-core nodes. The host took CPU time away during the first rows of each of the three benchmarks: a small start took 1.0 to 1.5 ms in a run an hour before.
*Small* variables have 300 bytes, *large* ones 450 KB in one list, and *wide* ones 120 KB in 5,000 variables. A search that shows 1,500 ms ran out of time, and returned a partial page.

| Feature and input | REST | Zeebe | Stream | Command |
|---|---|---|---|---|
| start/small | 5.06 | 3.54 | 3.12 | 29.8 |
| set-variables/small | 3.07 | 2.18 | 2.85 | 30.7 |
| complete-task/small | 2.59 |  | 2.75 | 32.1 |
| cancel/small | 2.96 | 2.3 | 1.61 | 25.7 |
| publish/small | 3.09 | 4.35 | 3.17 | 28.4 |
| signal/small | 6.35 | 9.55 | 8.53 | 39.2 |
| activate-job/small | 1.45 | 1.17 | 0.936 |  |
| complete-job/small | 3.09 | 6.46 | 4.37 |  |
| instance/small | 3.03 |  | 1.9 | 33.5 |
| journal/small | 1.18 |  | 1.38 | 35.1 |
| variables/small | 1.56 |  |  | 32.4 |
| start/large | 27.4 | 17.9 | 22.7 | 76.5 |
| set-variables/large | 22.1 | 16 | 18.2 | 72.1 |
| complete-task/large | 18.9 |  | 16.9 | 72.7 |
| cancel/large | 6.19 | 5.33 | 3.19 | 22.9 |
| publish/large | 18.5 | 14.4 | 11.9 | 54.9 |
| signal/large | 26.6 | 23.1 | 24.3 | 57.9 |
| activate-job/large | 2.39 | 2.14 | 1.67 |  |
| complete-job/large | 11.5 | 10.2 | 9.86 |  |
| instance/large | 8.72 |  | 8.56 | 32.6 |
| journal/large | 8.79 |  | 8.68 | 31.6 |
| variables/large | 3.69 |  |  | 17.7 |
| start/wide | 8.76 | 7.5 | 6.61 | 33.1 |
| set-variables/wide | 8.27 | 7.71 | 6.83 | 32.7 |
| complete-task/wide | 7.46 |  | 7.69 | 34.2 |
| cancel/wide | 2.05 | 1.92 | 1.52 | 22.7 |
| publish/wide | 9.86 | 8.53 | 8.23 | 36.9 |
| signal/wide | 14.2 | 17.6 | 17.4 | 38.5 |
| activate-job/wide | 2.78 | 2.28 | 2.16 |  |
| complete-job/wide | 6.12 | 6.96 | 6.67 |  |
| instance/wide | 4.78 |  | 5.76 | 25.8 |
| journal/wide | 1.75 |  | 1.4 | 19.6 |
| variables/wide | 5.66 |  |  | 134 |
| deploy/3-tasks | 3.51 | 3.65 | 3.21 | 22.7 |
| deploy/2000-tasks | 133 | 127 | 117 | 148 |
| decision/10-rules | 0.739 | 0.747 | 0.408 |  |
| decision/5000-rules | 12.4 | 8.16 | 15.4 |  |
| decision/3000-lines | 65.5 | 62.2 | 67.4 |  |
| rule-task/5000-rules | 27.9 | 9.29 | 10.9 |  |
| script/small | 6.3 | 4.88 | 6.5 |  |
| call/small | 6.04 | 6.95 | 6.73 |  |
| 30-nested-calls/small | 25 | 7.97 | 8.51 |  |
| script/large | 30.6 | 21.3 | 30.2 |  |
| call/large | 29.5 | 33.8 | 24.6 |  |
| 30-nested-calls/large | 218 | 249 | 204 |  |
| script/wide | 15.4 | 20 | 19.3 |  |
| call/wide | 31.6 | 36.5 | 41.2 |  |
| 30-nested-calls/wide | 534 | 513 | 532 |  |
| parallel-scripts/10 | 12.8 | 6.14 | 3.67 |  |
| parallel-scripts/3000 | 71.9 | 58.2 | 61.2 |  |
| sequential-scripts/10 | 6.2 | 2.97 | 4.01 |  |
| sequential-scripts/3000 | 62.5 | 60.3 | 58.3 |  |
| parallel-jobs/10 | 7.65 | 5.27 | 5.05 |  |
| parallel-jobs/3000 | 841 | 799 | 678 |  |
| parallel-calls/10 | 11.8 | 11 | 9.69 |  |
| parallel-calls/3000 | 245 | 204 | 220 |  |
| instance/3000-tasks | 11.6 |  | 12.2 | 63.1 |
| journal/3000-tasks | 23.3 |  | 26.4 | 137 |
| variables/3000-tasks | 24.6 |  |  | 249 |
| cancel/3000-tasks | 12.4 | 11.1 | 11.4 | 27.9 |
| newest/1000 | 2.26 |  | 2.72 | 42.9 |
| by-business-id/1000 | 0.671 |  | 1.92 | 28.4 |
| by-pattern/1000 | 26.2 |  |  |  |
| by-variable/1000 | 27.6 |  | 27.5 | 56 |
| tasks-of-one/1000 | 0.833 |  | 0.862 | 27.4 |
| urgent-tasks/1000 | 3.2 |  |  |  |
| jobs/1000 | 4.24 |  |  | 28 |
| elements/1000 | 4.87 |  |  |  |
| subscription/1000 | 52.2 |  |  |  |
| incidents/1000 | 2.7 |  |  | 30.9 |
| counts/1000 | 1.2 |  |  | 28.8 |
| list-all/1000 |  |  | 44.5 | 96 |
| feed/1000 | 104 |  |  |  |
| backup/1000 | 300 |  |  | 304 |
| newest/100000 | 12.2 |  | 4.33 | 34.5 |
| by-business-id/100000 | 23.6 |  | 26.9 | 39.8 |
| by-pattern/100000 | 1510 |  |  |  |
| by-variable/100000 | 1500 |  | 1500 | 1400 |
| tasks-of-one/100000 | 2.55 |  | 8.27 | 30.8 |
| urgent-tasks/100000 | 10.1 |  |  |  |
| jobs/100000 | 2.06 |  |  | 24.9 |
| elements/100000 | 2.58 |  |  |  |
| subscription/100000 | 1500 |  |  |  |
| incidents/100000 | 0.802 |  |  | 20.5 |
| counts/100000 | 0.811 |  |  | 18.1 |
| list-all/100000 |  |  | 5520 | 7520 |
| feed/100000 | 8240 |  |  |  |
| backup/100000 | 503 |  |  | 500 |
| batch-cancel/10 | 246 |  |  | 254 |
| batch-cancel/10000 | 522 |  |  | 598 |
