# A request is acknowledged once its consequences are in place

Until now the engine decided from the model when an acknowledgement had to wait: if a wait had a deadline, might be reopened, might be followed by another, or
might lead to a signal wait. Each gap in that list lost a message, and each repair added a case. One rule replaces it.

- A request that opens a message wait is answered when the mailbox knows of the wait and owes it no acknowledged message.
- A publication is answered when every process that was known to wait has taken it, and the takers' next waits are in place.
- A broadcast is answered when it has been delivered, and the receivers' next waits are in place.
- A request whose step throws a signal waits for that signal's deliveries.
- A wait that a timer opens has no request to hold, and any other can be seen before its request is answered. So a publication that some process could yet take [asks every shard](bugs/2027-01-02-timer-message-signal.md).

`shard/barrier.go` and `shard/message_barrier.go` have the protocol. The marks `Followed` and `Reopens`, the flags and counts that carried them to the mailboxes, and
the settling of earlier subscriptions at a deployment are deleted.

## What is left of the analysis

A loop of scripts, or a process that calls itself, may never come to rest, and its start must still be answered. So work that provably cannot reach a wait for a message or a signal
is not waited for. That is plain reachability, and it errs only towards waiting. It applies to a paused instance, to decisions and to calls. It never decides whether a wait or a message counts.

## Why it cannot deadlock or starve

- A mailbox never holds its reply to a wait. It says "ask again" while it may owe an acknowledged message. That depends only on answers to offers, which are sent at once.
- Messages that are published while a wait is known are not acknowledged, so the acknowledged ones that it can owe are finitely many. A busy key therefore holds up no other request to its instance.
- A reply does not wait for the envelopes of later requests, so a steady load on one instance holds up nobody for long (`shard/barrier_rounds.go`).
- A message never waits for a job, so a worker can publish to its own instance.
- A step that leaves nothing to do is answered at once, whatever else its instance is waiting for.
- A thrown signal waits only for the envelopes that lie further down a chain of signals than its own (`shard/barrier_depth.go`). Otherwise a child that signals to its parent would wait for the parent, which waits for the child.

## Where the barrier still ends

- A chain of thrown signals is followed for 64 links, a circle only while its thrower's outbox is nearly empty, and a loop with no exit for 64 steps that throw, because both can go on for ever. See [that bug](bugs/2027-01-02-thrown-signal-chain.md).

That is listed among the README's known issues.

## Cost

A publication that meets a wait on another shard takes three commits in a row instead of one, and so does a request that opens such a wait. Each is unknown while the other shard is down.
With this rule alone, three nodes that ran 8,415 shipments a second took 255 µs of CPU time for each instead of 217, and the worst p99 rose from 58 to 95 ms (medians of three runs). [Performance](runs/performance.md#what-the-fixes-since-5c48dae-cost) has the figures for all the fixes together.
With all of them, the highest rate that kept a p99 of 100 ms in three runs of three on a disk was 3,500 a second. At 5,000 and at 6,500, one run of three did.
Calls are now followed in any cluster in which a call can lead to a message wait. Subscriptions, mailboxes, signals and receipts have new fields, and lost others.
