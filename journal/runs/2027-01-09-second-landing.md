# The checks of the second landing under cluster version 3

Three independent checks of 4b37015e, of 45 to 55 minutes each, found 37 bugs. They covered the core, the operator's tools and [the promises](2027-01-09-promise-check-of-4b37015e.md).
Six checks of the fixes found 27 more, most of them regressions. A seventh was cut off before it ran anything. Suspension with conditional events and Kafka messages
that several processes share gave new bugs in each check, and the last fixes to both have had none.

| Run | Commit | Verdict |
|---|---|---|
| `verify --nodes 5 --duration 6m --seed 97011` | fade67e3 | Held. |
| `verify --nodes 5 --duration 6m --schedule aimed --seed 97012` | fade67e3 | Held. |
| `verify --nodes 5 --duration 5m --schedule floods --seed 97013` | fade67e3 | Held. The three ran at once, on six or eight cores each. |
| `make demo` | 762dbe3f | Passed. |
| The reproductions of delivery, backups, access, and models and views | fade67e3 | All held: 33, 15, 41 and 28. |
| Those of the connectors | fade67e3 | 34 held, but the frozen exporter's never met its trigger. changed-catch-takes-twice has no verdict, and `TestKafkaGroups` stands in for it. |
| Those of the upgrade | 5fbaf270 | Both held. |
| Those of replication | 279a76be | 12 held. lost-disk-beside-reboot, reboot-beside-dead and fence-blocks-majority stand. |
| Those of earlier releases' bugs | 5fbaf270 | 140 held. The same three stand as at 41c8fb7b, and three no longer compile. slow-failover stood on the busy machine. Alone, fade67e3 and 41c8fb7b both stall 0.10 s after a kill. |
| The simulation, several times on three to five cores | various | Void: it ran out of time without a failure. On the whole machine it passed. |

All these runs came before [testaments were removed](../bugs/2027-01-09-stale-testament-on-former-machine.md). The reproductions of crashes and timing did not run, nor did the exhaustive searches with `-deep`.

## Gaps

- Many new unit tests were not seen to fail without their fix. The scripts of their bugs were.
- Reviews judged three tests narrower than before. `TestShardsActLikeOneMachine` leaves out two races, lets a suspended instance's refusal differ, and still differs at seeds 208886 and 209445,
  where both outcomes were judged allowed. The causal test of delivery passes seeds 500000 to 509999, with four excuses that each name a known issue. The connectors' test of repeats expects changed-message-id-acts-again.
- Some fixes added to the API: conditional writes for the console, `Client.Report`, and fields by which connectors name a message's starts.
- Inbound connectors need the catalog (intake-needs-catalog), and a new version's timer starts wait for the old version's overdue ones.

## Leads that nobody has followed

- Of 392 random models that ran across an upgrade from 41c8fb7b, 14 ended differently from twins that ran only afterwards. No journal changed.
- A write during a suspension that began before the upgrade may be overwritten.
- A child got its parent's earlier thrown signal only after a suspension.
- At 20 Mbit/s, a repeated deployment of 3.8 MB gets 504 for 40 s, while the links carry 200 MB.
- A wiped node partly wrote a deleted backup again, which blocked `--restore`.
- A read-only backup beside a full or unreachable `--backup-dir` now stops a restore.
- Replacing a TCP connection may cut a frame that begins at that moment. (Read later: it can, but only on a connection whose far end has not confirmed its address. Any frame may be lost, so its sender repeats it.)
