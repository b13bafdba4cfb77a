# The promises of `7db3989f`, checked against records of clients again

This is the report of an independent check. Its finds have entries in [bugs](../bugs/README.md), which say what has become of them. Most of its scripts are not in the repository.

No run lost or doubled an acknowledged write, and no node crashed. There are seven finds, of which the first three concern leases.
Each script runs unchanged nodes and held with `CONTROL=1`. All causes are from reading, and no fix was built.

verdicts.tsv now has 273 promises held, 14 broken and 150 unchecked, so 84 of the 234 were checked.
Many of those were checked once, without a fault, and only in the clause that the row names.

## Finds

### 1. `renewal-lost-in-reelection` (twice; A6; rank 2)

A renewal of a lease for an hour gets 204, and the job still goes to a second worker at its first deadline. No untouched lease was lost in those runs.
The recorder found it. See `renewal_lost.py`.

| cluster and fault | runs | renewals lost |
|---|---|---|
| `--arbiter also`, a rolling restart by SIGTERM | 5 of 5 | 35 to 82, of 2,760 to 7,057 |
| default flags, two of three nodes paused for 2 s (`ARBITERS=0 FAULT=pause`) | 2 of 2 | 26 and 53, of about 1,900 |
| default flags, a rolling restart | 0 of 1 | none of 6,931 |

A leader that is elected again keeps its table, but applies the entries in between as a follower. `Table.Committed` then stops at
`case j == nil` before the renewal (`internal/shardhost/leasing/leaser.go:154`), and `noteChange` ignores a lease that the table holds.
With arbiters, every restart causes such elections. Apply a renewal to a held lease with or without a `Leaser`.

### 2. `fenced-poll-leases-to-nobody` (hang; A6, A40; rank 2)

Workers poll `withLease` or under a `maxActive`, while their node is cut off for 7 s (`FAULT=cut`) or its two peers are paused. After four such faults, 4 to 26 jobs
are leased for the whole hour, although no answer had them and no client hung up. It showed in 6 of 6 runs, and in none with plain polls. See `leased_to_nobody.py`.

If the activation cannot be stored, `giveBack` is sent once, for 4 s (`internal/cluster/dispatch/fence.go:55, 64`). The callback also reports no doubt, so that poll need not get 504.
Repeat the call until the shard answers, as `abandon` does, and count it in the poll's `unresolved`.

### 3. `ended-lease-comes-back` (hang; A6; rank 2)

Under a `maxActive`, a lease that the node has ended returns at the next change of leader. Jobs that were free before a rolling restart were handed to nobody after it.
By the code, they count against the limit until their hour is over, so a few would stop a type with a small limit. See `ended_lease_comes_back.py`.

It took 4 to 6 jobs after one pause of 1.5 s, in 3 of 3 runs. It took 27 to 48 after 32 polls that hung up (`HOW=hangup`), also in 3 of 3.
`abandon` and `shorten` change only the memory (`leaser.go:223, 239`), and the next leader restores the stored row (line 193). Log the end of a stored lease. A fix of find 2 alone leaves this.

### 4. `longer-retention-drops-erasure` (loss; O33, C43; rank 3)

The retention was raised from a minute to an hour, 15 s after 20 erasures. A reader that was away for 85 s got 409, and with `acceptLoss` heard of none, so it keeps the erased data.
It showed in 2 of 2 runs. See `longer_retention_drops_erasure.py`.

The sweep is scheduled by the old value (`internal/shard/instances/changes_trim.go:42`), and deletes tombstones without looking at the present one (line 190).
This is the opposite direction of shorter-retention-drops-earlier-erasure. It should put itself off, as `ForgetJournal` does.

### 5. `changes-need-every-shard` (promise; G47; rank 3)

While one cell has no quorum and the catalog is up, setting a cluster variable and creating an index get 504. Neither is in P9's closed list or the known issues.
About half of the uploads without an id get 503, where all starts without one go to another shard. It showed in 2 of 2 runs. See `changes_need_every_shard.py`.

`rolloutOf` asks all slots (`internal/cluster/catalog/start_events.go:73`). An index changes no answer, so it need not wait, but a variable may have to, for M36.
An upload draws its id once (`internal/gateway/documents/documents.go:124`), and could draw again like `orElsewhere`.

### 6. `hold-counts-as-run` (wrong; G70, A19; rank 3)

After a hold of 3 s by `holdBefore`, the statistics give the script `=1` a run of 3,018 ms, and a terminated run for a token that never entered it. `millrace why` goes by these figures.
It showed in 3 of 3 runs. The hold comes after `ELEMENT_ACTIVATED` (`internal/process/run_element.go:57`). Count from the release. See `hold_counts_as_run.py`.

### 7. `wait-states-omit-call` (wrong; A45; rank 3)

A parent that waits for its child has no wait state in the search or the statistics, in 3 of 3 runs (`internal/process/query_wait_states.go:39`).
List it with wait-states-omit-held-token, or say so in the manual. See `wait_states_omit_call.py`.

## The records

The checker has new stories. Six runs recorded 301,824 requests under 111 faults, on four cores that other scripts shared.

| seed | cluster | faults | requests | broken |
|---|---|---|---|---|
| 1002 | 3 nodes, the new stories | SIGTERMs, a blackout | 12,346 | two false alarms |
| 1003 | 4, arbiters, leases only | the same | 23,809 | find 1 |
| 1004 | 4 to 5, arbiters, a drain | all kinds | 67,514 | known |
| 1005 | 5 to 6, a drain | kills, pauses, cuts, reboots, wipes | 57,545 | known |
| 1006 | 3, `--trust-state-dir` | reboots beside a dead node, wipes | 34,773 | known |
| 1007 | 4 to 6, a drain | of one and two nodes, closer together | 105,837 | known |

The known bugs were wait-states-omit-held-token, and in 1005 and 1006 expired-document-served-after-blackout.
The false alarms took a start date in 2020 for a late timer, and a search with a query for a write. We corrected both.
All 98 plants were caught in the last three runs. In 1004 two were missed, because the plant had chosen an event without a client's request. The new rules have no plants.

## What else held

- About 30 kinds of write were repeated after a later one had undone them, and none acted again. A repeat of a document's link gets a new link.
- The ids of seven kinds of signal, message and evaluation outlived the dedup window while their instances were kept.
- With a cell down for 75 s, requests queued in order and took effect once, and jobs, cancellations and repairs behind answered waits went on.
- Of the earlier leads, `outputElement="=camunda.vars…"` hides nothing, and a `set-aside` of a spread call or a signal's subscriber blocked no later request.
- Planned stops in quick succession, or of two nodes at once, lost no lease. The recorder saw no early timer, with cuts too.

## Leads that there was no time for

- A message without a key or an id, whose name no model has, got 503 once while a cell was down (G58). Such a name is referred too (`refer` in `internal/shard/messages/starts.go`), so keyless-messages-pass-one-shard is wider than the manual says.
- Find 1 should also let a `maxActive` be exceeded, and lose a shortened timeout.
- A stale entry in `changedUnheld` could end a later lease at a handover. Write sets clear that map, so two tries held, but a replica that has replayed its log on a quiet shard may keep one.
- `Queues.Reserve` checks no token during a back-off, so a fenced-off result that is queued may turn away the right one.
- `dryRunHost` passes `ArriveAtJoin` on. We read that, but made no case. Nor did we try counts before a leader has the time, or a handover that needs two elections.
- A node with four replicas had about 1,480 series, where O22 says about 1,000.
- Still unchecked are mainly the clients, connectors and exports, standby and upgrades, wrong clocks, full disks, TLS and OIDC, and scale.
