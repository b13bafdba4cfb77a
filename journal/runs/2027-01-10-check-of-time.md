# An independent check of one time for the cluster

The check began with the commit "Let promisecheck pass over a story that made no call". Real nodes ran on four shared cores, and their clocks were moved by `--test-clock-file`.
A reboot was imitated by deleting the saved interval. The machine itself was suspended twice, for 32 s and 182 s. The runs that this spoilt were repeated, except the one that is marked.

## Finds

| Find | Seen on | `a46fcb10` | State |
|---|---|---|---|
| [A small step slows every write](../bugs/2027-01-10-small-step-slows-writes.md) | one and three real nodes | no | mended: 2.3 ms after 100 s instead of 22 |
| [Two clocks of the catalog fire timers early](../bugs/2027-01-10-catalog-clocks-move-all-shards.md) | nine real nodes | no | mended: 60 of 60 timers on time |
| [A stamp just before a leap](../bugs/2027-01-10-stamp-before-leap.md) | the simulation | no, by argument | mended |
| [`now()` lags the clocks](../bugs/2027-01-10-now-lags-the-clocks.md) | the simulation | no, by argument | mended |
| [A leap without the catalog](../bugs/2027-01-10-leap-without-catalog.md) | the simulation | no, by argument | mended later, by a refusal |
| [Timers wait for both times](../bugs/2027-01-10-timers-wait-for-both-times.md) | the simulation, and nine real nodes | no, by argument | open |
| [A frozen leader](../bugs/2027-01-10-frozen-leader-stamps-old-time.md) | a unit test | yes, by argument | a limit |

The proof that intervals meet holds by reading. It says nothing about their width, nor about the moments around a new era, which is where the finds are.

## What held on real nodes

- One, two and three nodes, beside `a46fcb10`: one clock an hour off either way, all 10 s ahead, all 10 s back, and restarts 12 hours later, 1.5 s later and an hour earlier.
  The first write came as soon as on `a46fcb10`, and no timer was early. Timers were 1.5 s later after the small step, and writes took 16 ms while the time ran slowly, which the manual now says.
  A step of eight hours met the machine's own suspension, and stopped both builds for over 90 s.
- Three nodes lost none of 1,938 messages with 10 s to live that were sent through three steps of 12 s and three restarts after eight hours.
- Nine nodes, with all three of the catalog's down: a restart of the others, a pause of 8 s, a cell without its saved time, and a step of 1.2 s. Each time 18 starts had rising times, and their timers fired.
  After a step of 6 s, writes stopped for 13.5 s, and timers were late. The catalog's return and a wipe of one of its nodes cost nothing.
- A backup of three nodes that were an hour behind was restored, and its 30 overdue timers fired at once. One of nine nodes that were 30 s ahead refused all writes for those 30 s and said why, as the manual describes. `a46fcb10` has no such wait.
- `millrace dev`, with its clock pinned in 2001 and in 2096, fired a timer for `now()` plus an hour and one for a duration exactly at their millisecond.

## Tests that the change altered

| Test | Verdict |
|---|---|
| `TestAStepOfAShardsClocksDoesNotMisplaceADelayedWait` | It fails on `a46fcb10` in all four cases, by a missed or a surplus signal. |
| The three other replacements for tests that used a suspension | They are stricter. On `a46fcb10` they fail in 3 of 6, 3 of 6 and 2 of 4 cases. |
| `TestANodeThatCanKnowWhatIsDeployedStartsItWithoutTheCatalog` | It is weaker, as the promise is: after a reboot of every machine, shards now wait for the catalog. `TestARebootedSiteWaitsForTheTimeAndGetsItFromAnyNode` covers the wait. |
| `eachWayToWait` | It is weaker. Choosing the site hid that timers are late on a shard whose clocks differ, which now has an entry and a test. |
| `TestALoneNodeThatBootedWithItsClockAhead` | Its four more minutes follow from the slow time, and belong to a known issue. |
| The tests of `mesh/clock_test.go` and `replica/leader_test.go` | Only names and arguments changed. |

Two scripts failed by chance, and both were wrong themselves. They now pass for all the seeds below.

- `TestGivenUpNodesThatAreCutOffAddNoPoints` failed for 24 of 60 seeds, by up to 52 µs between intervals. It has two catalogs on purpose, and so two keepers. It now says so, and its own assertions are unchanged.
- `TestANodeWithAChangeThatTheCatalogHasReplacedStops` failed in 8 of 240 runs with `-script-seeds 60`, and in 3 of 120 on `a46fcb10`. It sent one deployment a second after the recovery, and took a refusal for want of a leader as a failure. It now repeats a refused one for up to 5 s.

The whole simulation then ran with `-seeds 40 -backup-seeds 2 -script-seeds 1 -nodes 48 -flat-nodes 48`, and two tests failed.

- `TestGivenUpNodesStopWhenTheyMeetTheSurvivor` has two catalogs too, and got the same exemption.
- `TestSeedsWithMoves` reported `expired-reaches-nobody` for the seeds 1000000008 and 1000000010. Each wait was behind a timer that a fault had delayed, and such a wait counts from the timer's due time.
  The checker did not know that rule, and both pass now that it does.

## Not tried

The upgrade with a cell that is off, new nodes, a recovered catalog, a long idle period, real nodes behind slow or one-sided links, a split or a move of the catalog during a step, raw clocks that are over 100 ppm off, and macOS, whose raw clock runs on during sleep.
