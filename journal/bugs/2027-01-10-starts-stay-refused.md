# Starts stay refused after an overload

**How it showed.** In [a season](../2027-01-10-season.md), a node of 256 MiB that had fallen behind refused nearly all starts for the rest of the run. This shows it after 90 s, on one core for the node and one for the generator:

    millrace bench season --nodes 1 --wait 15s --residents 100000 --rate 4500 --duration 60s

Four generations are accepted, and the fifth is more than the core can do. The six after it showed no accepted start, although the last accepted shipment was due to end within four. No answer was reported wrong, but the runs were ended before their final check.

**A wrong guess.** We took it for the live heap reaching the collector's limit. At 6,000 a second, a node with `GOMEMLIMIT=1GiB` collapsed in the same generation as one without, and stayed so. The collector makes it worse, with 30 to 50% of the core, but does not cause it.

**Causes.**

1. A start is charged the work that its process has done in the last ten seconds, divided by the starts in that time. When starts are few and older instances go on, that is hundreds of times too much. A process that is being limited also pays
   at least its average over ten minutes, and that average begins from the same ten seconds, so it keeps the error. This needs no overload. In the scheduler's model, a load that fits stopped for a minute. It then got 20 of its 600 starts a second through, and all of them after 140 s.
2. Reads get one burst of 2 ms in each round of the apply loop, however long that is, and not the quarter that is meant. At 6,000 a second they had 1% of the core, and 34,260 of 34,580 reads of journals were refused, after 2.6 s on average.
3. Clients repeat what was refused, with no bound on how many at a time. The node holds each attempt for seconds, which is what fills its heap.

**Test.** `TestStartsAreWelcomeAgainWhileOlderInstancesGoOn` in `internal/flow` shows the first cause on a simulated clock, and is expected to fail.
