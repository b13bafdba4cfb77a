# Starts stay refused after an overload

**How it showed.** In [a season](../2027-01-10-season.md), a node of 256 MiB that had fallen behind refused nearly all starts for the rest of the run. This shows it after 90 s, on one core for the node and one for the generator:

    millrace bench season --nodes 1 --wait 15s --residents 100000 --rate 4500 --duration 60s

Four generations are accepted, and the fifth is more than the core can do. The six after it showed no accepted start, although the last accepted shipment was due to end within four. No answer was reported wrong, but the runs were ended before their final check.

**A wrong guess.** We took it for the live heap reaching the collector's limit. At 6,000 a second, a node with `GOMEMLIMIT=1GiB` collapsed in the same generation as one without, and stayed so. The collector makes it worse, with up to half of the core, but does not cause it.
We then took the first cause below for the main one. It is in the scheduler's model, but on the node the third counts for most.

**Causes,** as they were found.

1. A start is charged the work that its process has done in the last ten seconds, divided by the starts in that time. When starts are few and older instances go on, that is hundreds of times too much. A process that is being limited also pays
   at least its average over ten minutes, and that average begins from the same ten seconds, so it keeps the error. This needs no overload. In the scheduler's model, a load that fits stopped for a minute. It then got 20 of its 600 starts a second through, and all of them after 140 s.
2. Reads get one burst of 2 ms in each round of the apply loop, however long that is, and not the quarter that is meant. At 6,000 a second they had 1% of the core, and 34,260 of 34,580 reads of journals were refused, after 2.6 s on average.
3. Clients repeat what was refused, with no bound on how many at a time. The node holds each attempt for seconds, which is what fills its heap.
4. Nothing shows what cold steps and expiry cost until they come. The first four generations took 40 to 200 µs for each start, and a whole life took 500 or more in the season's own runs, so the node owes more than a minute of work when it first refuses.
5. Expiry catches up at full speed as soon as the node is not crowded. It then took a quarter of the core, and reading ahead a sixth, while starts were refused. The shard's measured speed, which bounds the starts, was a quarter of its usual one.

## What was built

| commit | by itself |
|---|---|
| "Divide a process's work by its ends while those exceed its starts" | In the model, the 30 s after the pause accept 600 starts a second instead of 31. After 30 s at half speed, all are accepted again within 20 s instead of 120. On a node, a start's charge stayed under 5,000 units instead of passing 38,000. |
| "Give reads their quarter of a busy loop too" | Only its unit test shows a clear gain. At 6,000 a second reads had 5% of the core instead of 1%, but the old build had 5% too at 4,500. The node collapsed all the same, with timers 18 s late instead of 14. |
| "Refuse reads at once while their flow is far behind" | It was not run alone. With the one before, 75% of the reads of journals were answered instead of 46%, in a sample of 5 s. |
| "Bound the refused reads that the Go client has under way again" | With the old node, 46% of them were answered instead of 5%, and starts were refused instead of timing out. Hardly any was accepted by the eleventh generation. |
| "Let a repeated read keep its turn until it ends" | The run ends. With a turn for each attempt, both long runs gave up on a read that had no answer for two minutes. |

These runs had the command above with a longer duration, two at a time, on a machine with a load of 60 to 100. **Each line is one run.** Each generation is offered 67,500 starts, and the table has the thousands that were accepted.

| build | 4 | 5 | 6 to 9 | 10 | 11 | 12 | 13 | 14 | 15 | end |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 13 | 0 | 0 | 0 | | | | | | gave up on a message |
| new node, old client | 30 | 0 | 0 | 0 | 0 | | | | | stopped |
| both, with a turn for each attempt | 27 | 0 | under 1 | 3 | 33 | 29 | | | | gave up on a read |
| the same | 67 | 3 | under 1 | 0 | 0 | 29 | | | | gave up on a read |
| both, as they are now | 41 | 0 | under 1 | 1 | 12 | 24 | 13 | 3 | 8 | final check passed |

So the node now comes back, but only after 90 s, and to a fraction of what it could carry. It depends on the client, and the benchmark's reads go through the Go client. The last run reported a timer as 77 s late. That figure includes the wait
for the reads that watch timers, and the node's own histogram had none beyond 15 s. Timers miss their 5 s in such an overload with either build.

**What failed.** Capping a start's charge at twice its average over minutes did nothing for the pause, since that average is just as wrong.

**Cost.** A round of a busy loop is up to a third longer while reads are behind, which writes and timers pay for. A client whose 256 turns are all taken by reads of one overloaded shard makes its refused reads of other shards wait too. First attempts never wait.
The main job was not measured with these changes.

**Simulations.** About 80 tests of overloads, floods, storms and tenants ran with the first four commits. Only `TestANodeThatCanKnowWhatIsDeployedStartsItWithoutTheCatalog/restarted-older` failed, as it did without them.
After the backup's scrub was added, 75 tests of overloads, reads and backups ended without a failure, and eight were cut short. None ran after the last change to the client or that to the catalog, and nor did the tests in `e2e`.

## The first and fifth causes, later

A process's later steps are now divided by the rate at which its open instances were started, if that is more than its recent starts. That ends the first cause where no instance has ended yet. Expiry keeps to its crowded pace while starts are refused.
In one pair of runs side by side, generations 3 to 12 accepted 66,000 starts instead of 16,000, and the first to accept over 10,000 was the eighth instead of the thirteenth. Both builds collapsed again after each recovery.

## The fourth cause, in part

With [one signal and one controller](../2027-01-10-one-throttle.md), a start is charged for each wait in its model before any has been seen. An independent check's case offers three nodes of 256 MiB 8,500 shipments a second with waits of 15 s.
They took 370,000 to 450,000 starts at full speed, and timers were 18 to 22 s late. They now take 2,500 a second, and timers were at most 2.4 s late in one run. `TestAStartIsChargedForItsWaitsBeforeAnyInstanceHasEnded` shows it.
The cost is that bulk imports are slower.

## Still open

- In that run the sixth to eighth generations still accepted under 300 starts a second, and requests took up to 14 s. By then the stores were twice the memory and expiry had begun, and the nodes could not do the later steps of 830 starts a second each.
  The price of a cold step is a constant. It would have to be learned from the first cold steps, in the node's CPU time and with expiry.
- The node holds refused writes until their deadline, about 17,000 of them in these runs, and other clients repeat without a bound.

**Tests.** In `internal/flow`, the tests named `TestStartsAreWelcomeAgain…` cover the fixes, and `TestStartsGoOnAfterAnOverloadWhoseCostShowsOnlyLater` is expected to fail.
The reads' tests are in `internal/platform/fair` and `client/repeated_reads_test.go`.
