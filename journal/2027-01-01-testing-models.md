# Testing a model with a clock that moves

Date: 2027-01-01
Status: current

## The problem

Nobody could test a model with a 48-hour timer. Our own examples passed the hold as a variable, so that
tests could shorten it.

## Which engine runs in a test

| option | verdict |
|---|---|
| Only `process`, the runner of one instance | Weighed on paper. It has no mailboxes, calls, timer starts or searches, so the test kit would have had to imitate those. |
| The simulation's scheduler | Weighed on paper. It is deterministic, but the user's client and handlers are ordinary goroutines, and `millrace dev` has sockets. It would also step through every 100 ms tick of nine days. |
| A whole `engine` on real goroutines, with files in memory and only the wall clock replaced | Built, as `sandbox`. The Go package and `millrace dev` share it. |

The engine already kept its two clocks apart. Only the wall clock stamps log entries, so moving it fires
timers and disturbs no election or timeout. The price is that job leases do not follow the test's clock.

## Knowing when the engine is at rest

A test must not sleep. `Host.Probe` logs an empty command, and then reads the shard's backlog, outbox and
schedules. The command also brings a fresh timestamp, without which a leader would notice a moved clock only at its next
tick, up to 250 ms later. The sandbox has one shard, so one probe sees everything. The backlog also says when
the next timer is due, which lets `Advance` stop at each.

## Going back in time

A shard's time is the greatest timestamp that it has seen. Timers and signals rely on that, so we did not add an
exception for tests. The clock goes back only by replacing the engine: on a purge, or while nothing has been written.

## Figures

The first version took 0.70 s for the shipment's test. Of that, 0.6 s was a blank node listening for a cluster
that it might have belonged to. A sandbox has no network, so it now skips that, and the test takes 0.12 s.
