# The checks of the third landing under cluster version 3

Three independent checks of 7f921593, of 40 to 55 minutes each, found 32 bugs. They covered the core and the upgrade, the clients and connectors, and [the promises](2027-01-09-promise-check-of-7f921593.md).
Twelve were regressions against 41c8fb7b. Five checks of the fixes found 24 more, most of them regressions. The fixes that those led to after 0a9e454c have had no check.
Suspension with repairs, and messages that several connectors share, again gave new bugs in each check.

| Run | Commit | Verdict |
|---|---|---|
| `verify --nodes 5 --duration 5m --seed 98011` | eac05da7 | Held. |
| `verify --nodes 5 --duration 5m --schedule aimed --seed 98012` | eac05da7 | Held. |
| `verify --nodes 5 --duration 5m --schedule floods --seed 98013` | eac05da7 | Held. The three ran at once on a busy machine, and before the last changes to connectors, admission and elections. |
| `.ci/run` | c3623188 | Failed. One file was not formatted, and seed 17 of `TestSeedsWithFences` listed deliveries twice after an accepted loss. Both are mended. |
| The tests on real nodes | 45e0d0f3 | Passed, except that one package was void, because files of Go's cache were deleted under its build. That voided a few other builds too. |
| `make test-unit` | 0a9e454c | Failed. A pause changed which write superseded a message, and quicker elections made timers late. 440a5358 and 62cbbd7a mend those. |
| The reproductions of the upgrade, backups, and models and views | 45e0d0f3 | All held: 2, 15 and 28. |
| Those of access | 37c49e73 | All 41 held. |
| Those of delivery | before ff5e8769 | 32 held. slow-link-misplaces-signals stands, with one of about 1,700 signals in each of two runs, and on 7f921593 too. It is probably sudden-delay-hides-clock, which was not confirmed. |
| Those of crashes and timing | 7f921593 | Six held, and slow-pair-late stands. |
| The causal test of delivery, on 10,000 seeds from 54000000 | before ff5e8769 | Passed, with one excuse left, for long-chain-forgets-signal. Seed 5633 shows timer-passes-requested-signal. |
| `FuzzRandomRepairs`, for a minute | e0667f0d | Failed at seed 678, as on 7f921593: a suspended instance that is continued lost its pause. No shard does that, and it is mended. |
| `bench shipments --nodes 3 --rate 2500 --duration 20s --residents 20000`, six times on two cores | with the fixes to admission | One run had a p99 of 751 ms and refused 7%, for no known reason. The others had 72 to 121 ms. |
| A full storm of timers in multi-instances of 20 items | with those fixes | 5.3 s late, in its only run. It is listed as wide-storm-late. |
| The reproductions of connectors | 0a9e454c | 34 of 35 held. changed-catch-takes-twice gave no verdict, and the frozen exporter met its trigger in none of 115 tries. Eight earlier runs were void, because they shared a network namespace. |
| Those of access and protocols | 0a9e454c | many-processes-take-more stood with 25% on shared cores. On 954f2048, at a raised priority, it held twice with 49%. |
| Those of replication | before 954f2048 | Twelve held. reboot-beside-dead, lost-disk-beside-reboot and fence-blocks-majority stand. |
| `go test ./internal/raft/recovery -deep` | before 954f2048 | Eight of nine searches passed. `no_receipts_and_other` was ended after 28 minutes. |
| A Kafka test of `./e2e`, and one run of `./internal/testing/sim` | before 954f2048 | Each ran out of time once on the busy machine. The first passed when it was repeated, and the second with `-seeds 100`. |
| The reproductions of models and views, `make demo` and `.ci/run` | 954f2048 | All 28 held, and both commands passed. |

## Gaps

- About 25 of the new unit tests were not seen to fail without their fix.
- The reproductions of earlier releases' bugs were not run again, nor was the cost of the fixes measured. One run of `bench mixed` on a busy machine took 10% more CPU time than 7f921593.
- The fix for instances of the first release (8d236f9a) has had no independent check, because its four runs were void. It changes how their journals are folded.
- Three fixes make work wait for more shards than before. Two are listed as accepted-loss-holds-messages and resumed-item-waits-for-others-shard. The third is in the guarantees: a resumed family's queued inputs wait for the shard of its own signal.
- There are new refusals: of a signal with over 700,000 subscribers on one shard, of over 4 MiB of deployments at once, and of a user task behind another suspended member's inputs.
- A token that is moved during a suspension can wait for the resumption, although the guarantees say that repairs take effect at once.

## Leads that nobody has followed

- An expired message reached a later wait after four migrations during a suspension. Of random models with modifications, 5 to 9% end differently with a suspension, and only some of those were read.
- A child that an earlier queued input starts copies a later write, which it did not at 41c8fb7b.
- A cancelled instance that is suspended, and has a listener's result queued, stays suspended until it is resumed.
- A compensation's result in a journal of the first release may become local if a variable of the subprocess has its name.
- An old and a new `connect` that own one partition in different groups may lose records.
- Each webhook call looks at all versions, which takes 26 ms with 20,000.
- Forms use a second implementation of FEEL, in which three more wrong answers were found and mended.
- After a partition had healed, a node once answered nothing for 2 s.
