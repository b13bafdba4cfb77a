# Batch operations

Date: 2027-01-01
Status: current

## The problem

The console resolved incidents a page at a time, so 5,000 took 200 clicks. A script that searches and sends one request for each instance is no better at a million:
it competes with live traffic as an equal, stops when its machine does, and cannot tell which instances it has already changed.

## The options

All were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| One node searches and sends the requests. | All traffic passes one machine, and its cursor needs a replicated home. |
| Each shard first copies the matching keys into rows, as a to-do list. | It gives an exact total, but doubles the writes, and the list is out of date when its turn comes. |
| Each shard walks all its instances while applying the log. | It is simple and deterministic, but cancelling five instances would load two million. |
| **The leader searches its index, and logs the next keys as a slice.** | Chosen. The index skips what does not match, and the log holds only keys. |

The index differs between replicas, so applying a slice must not read it. But an instance can change between the search and the commit. We considered ending the slice at such an instance
and searching again. An instance in a busy loop would then never have its turn, and that is the one an operator wants to cancel. So the shard judges a changed instance by the filter again, with the view's own code.

An operation has no home shard. Its orders (suspend, resume, cancel) are a set that only grows, and the state is a function of that set. So shards agree however the orders arrive, and a repeated
suspension cannot undo a later resumption. The price is that a node which dies while creating an operation leaves it on some shards only, until the client repeats the request. Envelopes from a home shard would mend that,
but need their own rules for splits.

## Measured

Three nodes with one core each ran on a machine that was busy with other work. One request resolved 100,000 incidents in 4.3 s, while 200 shipments a second went on. The worst p99 of the
shipments' requests was 93 ms over those 15 s, against 35 ms without the operation. A second request took 7.0 s, with one node killed after a second and restarted three seconds later.
Every journal then had exactly the two resolutions. This is one run of each.

Later, twelve nodes held two million instances. They were processes on eight cores of one busy machine, so there was no real network. One request resolved 500,000 incidents, and another migrated a million
instances. Three seconds into each, a node was killed, and it was restarted three seconds later. Meanwhile 200 shipments a second went to three other nodes for 40 s, which is longer than either operation took.

| | first run | second run |
|---|---|---|
| the shipments' worst p99 without an operation | 148 ms | 30 ms |
| resolving: its time, and the shipments' worst p99 | 8.3 s, 123 ms | 8.1 s, 104 ms |
| migrating: its time, and the shipments' worst p99 | 22.6 s, 188 ms | 13.5 s, 116 ms |

No shipment was refused or wrong, and the latest timer was 1.1 s late. In both runs all 1,500,000 journals were then read, and each had exactly one resolution or migration.

Those runs were made by hand, so nobody could repeat them. Their p99 was also taken over 40 s, in most of which no operation ran. `millrace bench batch-resolve` and `batch-migrate` now make the same runs, and
also report the p99 while the operation runs. [That figure](runs/performance.md#batch-operations-and-indexed-variables) was 116 to 260 ms, so one run of four was above the aim of 250 ms.

## What nearly went wrong

- The change feed took an erased instance for a loss to retention, which would have stopped every export. A small row now marks the erasure until the retention is over.
- A search ignores an empty `$in`, because generated clients send those. In a cancellation, an empty list of keys would have selected every instance. It is refused.
- A shard that has forgotten an old operation looks like one that never had it. An order therefore cannot create a part once the operation is 29 days old.
