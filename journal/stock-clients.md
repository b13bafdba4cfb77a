# Serving clients that we cannot change

Date: 2027-01-01
Status: current

## Our own protocol file

Camunda's `gateway.proto` is not under an open licence; the stubs generated from it are. We took the names of the
methods and the numbers of the fields from the descriptor in the Java client's stubs, and wrote
[our own file](../proto/zeebe/gateway.proto). Only the wire has to agree, so JSON is `bytes` and passes to the engine
as it is, and messages that look alike are one. Nothing in our build then checks the numbers. The Java client does:
`TestStockClientsMakeEveryCall` makes each call with it and reads the answers.

Two fields could not be left at zero. A job's listener event 0 means "assigning", and over REST the Java client cannot
parse an evaluation that has no key.

## A job stream that takes everything

Camunda pushes a job to a stream when the job appears, and leaves the backlog to polls. Here no process sees jobs appear
but their shard, so a stream is a loop of polls that the node makes for the worker, and it meets the backlog too.

The first version (`37936cf`) relied on gRPC's flow control to stop that loop. Each client was given a backlog of 20,000
jobs and a handler that never returns, for 12 s. A Java stream that completed each job at once then drained as many,
three times, on one node of a busy machine.

| what stops the loop | leased by a stuck Java, Python or Node.js worker | time to drain |
|---|---|---|
| flow control | 20,000 each | 7.0, 8.8, 7.8 s |
| a window of sampled jobs | 544 each | 8.0, 9.1, 8.4 s |

Flow control does nothing, because the clients buffer all they can. After an outage the first worker to connect would
have held every job until its lease ran out, while the other workers stood idle.

Counting results at the door would be free, but the Java client streams over gRPC and by default completes over REST,
perhaps through another node. Its window would never open, so that was not built. The window instead remembers every
32nd job, and when it has 16 it reads their instances to see which are over. While a worker keeps up that is one read for
32 jobs. The 544 are those 512 and one poll of 32, which the clients make beside their stream.

## Deadlines and stops

A client that runs into its own deadline sees DEADLINE_EXCEEDED, and one that is cut off sees UNAVAILABLE. The Node.js
client sends again on both, with or without an id. The door cannot help a kill, but it can be first otherwise: it
answers ABORTED shortly before the caller's deadline, and to a start that awaits its result when the node begins to stop.

gRPC's default hangs up on clients that ping every 45 s, as pyzeebe and Java do. With our policy a pyzeebe stream that
was idle for 322 s still got its job. No test waits that long.

## Testing a lost reply

A kill at a random moment rarely falls between a commit and its reply, so such a test would pass without request ids.
The test's balancer therefore swallows the replies, waits until another node shows that the write has taken effect, and
only then kills the node. On a build that ignores request ids (`-tags forgetful`), all six clients fail it.

That test makes few calls. Once, by hand, 300 pyzeebe callers started instances for 40 s while each of three nodes was
killed in turn, and repeated every failed call on the next node. 185,879 starts were acknowledged, and the shards
listed exactly those. All 17,257 failures were broken or refused connections; no live node answered with an error.
