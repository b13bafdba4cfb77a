# The client stream: lingering, and what "refused" may mean

Date: 2027-01-01
Status: current

## Lingering
A one-core node pays for each packet and each wake-up, and hardly for the requests in them. Sending
whatever is queued as soon as the sender is free batches little until the node is already saturated.
So both ends wait out 2 ms *after* a send. A request that finds the stream quiet leaves at once.

Measured over loopback on a busy development machine: one client sending evenly paced starts for 3 s,
to a door with `GOMAXPROCS=1` and a backend that answers at once. Two runs each.

| starts a second | linger | the door's CPU a request | mean round trip |
|---|---|---|---|
| 5,000 | none | 89, 101 µs | 0.2 ms |
| 5,000 | 2 ms | 26, 32 µs | 2.6, 2.8 ms |
| 50,000 | none | 13.6, 13.3 µs | 0.5, 0.6 ms |
| 50,000 | 2 ms | 4.0, 4.2 µs | 3.0, 3.1 ms |

A third of the CPU for 2.5 ms is a good trade beside a replicated fsync. Later the length came to follow the node's load, which
the node tells the client in each batch; see [turns](turns.md).

## Refused or unknown
The client marks an attempt as sent under the same lock that lets its caller withdraw it. An attempt
withdrawn before that is never written, so it is reported as refused; any other that gets no answer is
unknown. Once one attempt is unknown the whole call stays so, even if a later one gets `NOT_FOUND`: the
first may be sitting in a paused node, and arrive after the process has been deployed. That is why an
error has an outcome beside its code.

## Strict and lenient JSON
Members that Millrace does not know are ignored, so that newer clients keep working; those whose meaning
would be lost are refused by name. Durations were first accepted only as numbers. Camunda's JavaScript
client (`@camunda8/orchestration-cluster-api` 8.8.4) with validation on then had its publications,
activations and job failures refused, because it sends 64-bit integers as strings. Now both are accepted.
