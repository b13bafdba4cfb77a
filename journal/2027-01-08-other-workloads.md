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
