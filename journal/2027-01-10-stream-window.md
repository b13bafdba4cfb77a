# How many jobs a stream may hold

2027-01-10. Current.

## The problem

A job stream leased about 512 jobs to any worker. Their leases ran in the client's buffer, and an expired lease counted as room, so the same jobs
were sent again behind their first copies. With Camunda's Java client and nothing failing, 600 jobs of one second ran 902 times, 600 jobs of 0.2 s with
a lease of 5 s ran 1,603 times, and 3,000 of those 7,032 times. Polling ran each once. One slow stream also took a whole backlog, so a second worker got none.
The bug's name is stream-runs-backlog-twice.

The protocol tells the node nothing about the worker, and results may go through any node. All that a stream can learn is when a sampled job has ended.

## Options

| Option | Verdict |
|---|---|
| Begin at 16, double while a job ends within an eighth of its lease, and halve at a third | The prototype. It ran the 600 and the 3,000 jobs once each. But 16 is too many for one slow thread, and it never widens for longer jobs. |
| Renew the leases of jobs that wait in the buffer | Not built. The node cannot tell a job that waits from one whose handler hangs, so timeouts would stop working. |
| Stream only new jobs, as Camunda does | Not built. A burst of new jobs is a backlog too, and the manual promises the backlog. |
| Begin with a window in proportion to the lease | Not built. Any guess is too large for some worker: 32 for a lease of five minutes doubles 27 jobs of one minute. |
| Size the window by each sample's own latency | Not built. One slow job among quick ones would shut the window, and one quick job among slow ones would open it. |
| **Begin at one, and size it by the rate of each round** | Chosen. |

A round ends when the worker has finished a window's worth. The next window is at most double, and at most what that rate finishes in two thirds of a lease.
That alone would let one thread with a lease of five minutes hoard 200 jobs of one second. So beyond 32 jobs and a second's work, the window grows by half,
and is halved if the rate has not risen by a fifth.

**A wrong guess.** Rounds first began at the moment of the last decision. A job of 4 s with a lease of 5 s then straddled two rounds, seemed to have taken 0.7 s,
and 101 leases ran out in the test. A round now begins at the last result.

**Another wrong guess** was that the stock clients' polls make up for a small window. The TypeScript SDK polls for 32 jobs every 30 s, so
[jobs of over a third of their lease stayed at one at a time](bugs/2027-01-10-stream-stays-at-one-job.md). A stream now sends one job beyond its window once that fits.

## Prices

A program that reads only the stream, and finishes nothing until it has several jobs, now waits. Jobs that take over two thirds of their lease come one at a time.
A stream that is new has a window of one, so one job that hangs leaves the rest to the client's polls until its lease ends.
A stream with a small window reads an instance for each job, where it read one for 32.

## Tests

`stream_test.go` in `gateway/zeebe` runs seventeen kinds of worker on a fake clock. None lets a lease run out, each is kept over three quarters busy,
and none holds more than 64 jobs or three for each thread. They replace `TestAStreamLeasesNoMoreThanItsWorkerFinishes`, which demanded the 512.
