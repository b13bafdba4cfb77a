# The checks of the fourth landing under cluster version 3

Three independent checks of 954f2048, of about 55 minutes each, found 22 bugs, of which about half were regressions against 41c8fb7b. They covered the core, the operator's tools with the upgrade, and
[the promises](2027-01-09-promise-check-of-954f2048.md). The worst halted a shard when a suspended instance with tags was repaired, and is mended. Six checks of the fixes found about 25 more, most of them regressions of those fixes.
Each find is mended or listed, and two fixes were undone. The checks did not run dry, so more bugs are likely, above all where suspensions meet repairs and where connectors meet migrations.

This landing fixes cluster version 3. The data of earlier builds of that version, such as 954f2048, does not run on it: replicas that replayed its log under the new rules came to differ. None of those builds was released, and the manual forbids that path.

| Run | Commit | Verdict |
|---|---|---|
| `verify --nodes 5 --duration 5m`, with `--seed 99011`, `--schedule aimed --seed 99012` and `--schedule floods --seed 99013` | 8140fc2f | All held, each on seven or ten cores of its own. The only later fix, 91cf2785, is in `connect`. |
| `e2e/promisecheck -seed 99101 -duration 150s -nodes 5 -grow 1 -faults plain -rate 8 -story-rate 15 -audit 6 -ballast 5 -plant` | 8140fc2f | Failed on one slow refusal, which is listed as restarted-node-refuses-slowly. All else held, and all 100 planted violations were caught. |
| `e2e/promisecheck -seed 99102 -duration 70s -nodes 3 -faults kill,pause -ops roll -rate 8 -story-rate 10 -ballast 5`, with an upgrade from 41c8fb7b | 8140fc2f | Held. |
| `e2e/promisecheck -seed 99103 -duration 120s -nodes 4 -grow 1 -faults harsh -aim -rate 6 -story-rate 12 -audit 5 -ballast 5 -points` | 91cf2785 | Failed, because a shard waited after an older disk and a reboot. That is lost-disk-beside-reboot. All else held. |
| The reproductions of the upgrade, delivery, backups, access, and models and views | 91cf2785 | All held: 2, 33, 15, 41 and 28. |
| Those of connectors | 91cf2785 | 34 held, and changed-catch-takes-twice has no verdict. It and the frozen exporter's case have tests that stand in for them. An independent check found both as strict, and saw them fail on 41c8fb7b. |
| Those of replication, and of crashes and timing | 91cf2785 | 12 and 6 held. reboot-beside-dead, lost-disk-beside-reboot, fence-blocks-majority and slow-pair-late stand. |
| `.ci/run` | c8000889 | Passed, in 35 minutes on a busy machine. |
| `make test-unit lint` | 8140fc2f | Passed, apart from a link to this page. |
| The reproductions of earlier releases' bugs | 92ff8d26 | 141 held. The same three stand as at 41c8fb7b, and three no longer compile. Nine first lacked a tool, and held once that was installed. |
| The causal test of delivery, on 10,000 seeds from 63000000 | 8d821628 | Passed, still with its excuse for long-chain-forgets-signal. |
| The churn of connectors, seeds 1 to 3 | 1a1e7bbf | Passed. |
| `go test ./e2e -run TestEveryRecord -churn-seed 2 -churn-rounds 2` | 7739e364 | Failed, because partition 3 was not committed in time. It shared four cores with two more such runs and the simulation, and passed alone. Starvation is likely, but not proved. |
| `go test ./internal/raft/recovery -timeout 0 -run 'EveryOrder/no_receipts_and_other' -deep` | 954f2048 | No verdict. It was ended after 50 minutes of CPU time, without a violation. |
| `TestShardsActLikeOneMachine`, seeds 4, 27 and 94 | 4aa2a0a2 | Failed, because a cancelled instance now takes its results during a suspension. The oracle was changed to that rule, and an independent review found it no weaker. |
| `TestCallsOfManyCostlyModels` | 8df37dd6 | Its known issue no longer showed at seed 1, since the timing had shifted. It now tries up to four seeds, under the same ceiling. An independent review accepted that. |
| `go test ./internal/testing/sim`, seven times | several | Void. Each was ended or timed out on three or four shared cores. One showed that a first patch for longer-link-starves-stream broke `TestALargeDeploymentCrossesNarrowLinks`. The whole package passed later. |
| `e2e/promisecheck -seed 770107 -duration 150s -nodes 4 -grow 1 -faults plain -rate 6 -stories none -audit 4 -ballast 0 -short-window -tokens -tenant acme` | 954f2048 | Void, after a 404 in the final read. `-tenant` probably clashes with `-audit`. It held without the tenant and the tokens. |

About 40 runs of the independent checks' own scripts were void for faults of those scripts, such as invalid models, too few ports or a wrong URL. Most were repeated.
One reported 602 lost Kafka records, but had read the journals while the intake was still catching up. Several of wide resumptions timed out, on 954f2048 too.

## What the fixes made worse

- The check of held conditional events mends 88 of 2,500 random pairs and spoils 9. That is held-event-undoes-later-write.
- The allowance for a step of the clocks ended the losses of slow-link-misplaces-signals. Under a fault of exactly 4 s, clock-step-misplaces-old-wait then showed 0, 9 and 17 times, against 2, 0 and 1 before. That was not traced.
- A bare name in a mapping can now mean an earlier sibling where it was null. The changelog has the step.
- Two waits still need more shards than at 41c8fb7b: backlog-waits-for-own-signal and accepted-loss-holds-messages. The second now also follows `recover --gone`.

## Gaps

- Of the losses and wrong answers, no fix was tried for changed-message-id-acts-again, old-input-taken-twice-after-migration, rejected-input-taken-late, clock-step-misplaces-old-wait, and the rests of items-result-passes-message and signal-event-without-key.
  old-instances-lack-data and old-backlog-ends-differently had no new attempt, although their facts are still in the journals.
- Of the other bugs, none was tried for moves-stick-to-node-without-room, restarted-node-refuses-slowly and wide-storm-late, or for the rests of unbounded-wide-reads, models-outgrow-cache, unfit-signals-accepted, shared-key-serial, lead-passed-on-old-news and copies-fill-link. slow-pair-late has a failed attempt, and no proof.
- An independent review read six proofs. That of fence-blocks-majority shows only a trade-off, which the contract does not excuse. That of lost-disk-beside-reboot leaves two cases out. The other four hold under the conditions that they state.
  No proof was found for two nodes that are lost during the switch from version 1.
- 91cf2785 and 4fea3ca8 have had no independent check. 1fef1296, b6fd3bd3 and 21802390 were only read, and the check of 257bf984 did not exercise it.
- The model test of connectors excuses every migrated wait that keeps its message, which is more than its known issue needs.
- Two new end-to-end tests, of the export after going back and of a missing earlier program, were not seen to fail without their fixes. The finders' scripts were.
- The documents have 60,000 words, against 51,500 at 41c8fb7b. Most of the growth is in the changelog and the known issues.

## Leads that nobody has followed

- With over 62 differing versions of a connector, a migration can double an input. The manual says so, but no test shows it.
- With 75 differing versions, one webhook call took 8 s on busy cores, and its delivery was not verified.
- Two looping models took messages out of order after a resumption with kills. That may be items-result-passes-message.
- The first stream of large messages on a link can still starve if that link grows slower meanwhile.
- A publication got 504 while 5,000 items of a suspended instance shared two keys, on 41c8fb7b too.
- After a loss that 41c8fb7b had accepted, an upgrade and a restore, repeated messages once left 11 instances waiting.
- The counts of overdue timers dropped after upgrades from 55b86ba7, as from 56 to 5.
- A held result that is too large may lack `INPUT_LAPSED` when its element is terminated.
- After two repairs, `millrace dev` with a pinned clock once gave a message to another wait than a node did.
- A PostgreSQL exporter that stalls between Bind and Sync may escape the idle timeout.
