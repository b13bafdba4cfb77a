# A signal is acknowledged after two commits

Date: 2027-01-01
Status: current

## The problem

A signal with three subscribers took three commits in a row: on the shard of its name, on the subscribers' shards, and on the name's shard again, to log their confirmations. No rate kept its p99 within 100 ms on 48
machines, although a signal cost the same CPU time there as on 12.

## The decision

The third commit records nothing that the promise depends on. Once the receipts are in, the signal is committed on every shard that is owed it. So the leader answers then, and logs the confirmations afterwards.
If it fails in between, its successor sends the envelopes again, and the receivers recognize them as they always had to. A receipt that says anything more, such as a split, a contested id or a backlog, is still logged first.

`TestASignalIsAcknowledgedAfterTwoCommitsAndItsRepeatReachesNobody` takes the quorum from the name's shard after its first commit. The signal must be acknowledged all the same, and its second sending must reach neither the old wait nor a new one.

In the simulation, with syncs of 5 to 20 ms, links of 1 to 2 ms and 30 signals a second for each node:

| commits in a row | p50 at 12 nodes, ms | p99 | p50 at 48 | p99 |
|---|---|---|---|---|
| three | 114 | 148 | 119 | 155 |
| two | 89 | 129 | 94 | 134 |

The simulation has no slow machines and no limit on CPU time, so this shows the commit that was saved, and not the score.

On real processes, `bench signals --nodes 12 --rate 150 --duration 12s` ran three times with each build, in turn. All nodes shared eight cores with much other work, so only the order within a pair means anything.

| commits in a row | p50, ms | p99 |
|---|---|---|
| three | 31, 30, 25 | 87, 75, 75 |
| two | 25, 24, 18 | 79, 66, 61 |

## One commit, which was not built

The name's leader could send the signal while its own commit is under way, as a fallback broadcast does. But a shard may then deliver a signal that its name's shard goes on to refuse, because the id is used or earlier signals are behind.
Each such refusal would become "unknown", and overload could no longer be refused before anything is stored. Every subscriber's shard would also have to ask for the signal's key, which is one more envelope for each.
