# Three more scenarios, and a generator that keeps up

## Why

The main job has one process and well-behaved messages, so two regressions got in unseen. `early`, `chain` and `mixed` are
there to show what it hides. The models and shares of `mixed` were fixed before it first ran, and a test holds their digest.
No run of any of the three has had a wrong answer, on this build or on `55b86ba7`.

## What they showed

These are medians of three alternating runs on three one-core nodes, without residents. The runs lasted 6 to 12 s, so none
is a score. The later build is `c6d04822`.

| | `55b86ba7` | later | what bounded it |
|---|---|---|---|
| ten tasks on an idle cluster, Go worker | 37 ms | 23 ms | commits. Both had the [worker that stays on its node](2027-01-08-job-hints.md) |
| the same with one poll over Zeebe's protocol | 53 ms | 23 ms | commits |
| `early` at 5,000 a second, worst p99 | 138 ms | 38 ms | |
| `chain` at 1,200 a second, worst p99 | 58 ms | 33 ms | scanning variables, and 21 replays for each instance |
| `mixed` at 4,000 a second, worst p99 | 225 ms | 119 ms | publications to the busy keys, which were served one at a time |

In `chain`, 36% of a node's time was the interpreter's, and most of that passed over the 11 KB of JSON.

- Each job built an index of the variables, copied every value into it, and threw it away. That was 14% of the node's time.
  The variables are now listed as they lie, unless many were written after the start. With the next change, that took the
  interpreter's share to 29%, in one profile on a busy machine.
- Passing over a list of records a word at a time takes 4.4 µs for 11 KB, where it took 9.9.
- The same trick for the ends of short strings made fingerprints a third slower than `IndexByte` does, and was dropped.

## Against the goal of twice the rate

These are three alternating searches with trials of only 4 s, beside other clusters on the same machine. A time limit cut the
starred ones short, so they give the last rate whose p99 was within the limit. The later build is `e7846bcb`, which also serves a
shared key in parallel.

| a second, on three one-core nodes | `55b86ba7` | later | ratio of the medians |
|---|---|---|---|
| `chain` | 1,741; 2,546*; 2,142 | 2,187; 2,515; 2,795 | 1.2 |
| `mixed` | 2,165; 2,967*; 2,967* | 5,532*; 6,140*; 5,532* | 1.9 |
| `chain`: one instance on an idle cluster, ms | 41; 36; 39 | 25; 25; 24 | |
| `chain`: at half the rate, ms | 195; 257 | 100; 96; 90 | |

**`chain` is far from its goal.** An instance still takes about 950 µs, and 1,140 on `55b86ba7`. In the last profile, which is older
than this build, copies of the payload were 12% of a node's time: each job's is copied when it is listed, cloned, encoded and framed.
Replays were the largest other part. Sending a job's variables from one buffer that all its readers share has not been tried.

No search has given `early`'s share of the score. At 15,000 a second, which overloaded both, it cost 297, 227 and 238 µs, and
`shipments` 264, 238 and 227.

## The generator

On 24 one-core nodes with eight cores for the generator, it could send only about 40,000 shipments a second. It fell
seconds behind its plan while it was 75% busy, so it would have set the score of a large cluster. Each request had a goroutine
and a timer, and each later step another of both.

| | µs of the generator for a shipment, at 9,000 a second |
|---|---|
| a goroutine for each request | 98 |
| with each stack grown once (`ef164057`) | 88 |
| with callbacks, and queues in place of timers | 39 |

Copying stacks was a quarter of the profile, so the first guess was that growing them once would do. It gained a tenth, and on
24 nodes nothing. Now a request over the stream takes a goroutine only if it fails. The generator has its own thin layer over
the Go client's stream for that, and a test shows that both send the same requests. REST and Zeebe's protocol still take a
goroutine for each call.

On 24 nodes it now sends 60,000 a second within half a millisecond of its plan, in each of three runs. The nodes are then 80 to 84%
busy, with a p99 of 92 to 132 ms, so they are the limit. But the generator is 66% busy, which is 88 µs a shipment on a full machine, and
it would be the limit again near 85,000. For 15,000 a second on three nodes it needs about one core.
