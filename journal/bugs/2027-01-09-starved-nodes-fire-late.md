# Timers are late on nodes that lose their processor time

- **Found by** the independent audit of the tests that changed before 41c8fb7b.
- **Showed as** timers up to 23.5 s late on saturated cores, with the recorder's seeds 93202 and 93203. Those runs had been called void. They count as failures: the same lateness shows without any fault beside busy loops. The two seeds were not run again.
- **First cause:** an apply loop calls `sched_yield` every 0.3 to 1 ms, for the sake of the node's other threads. A busy neighbour then takes the rest of its turn, so the node got about a seventh of its fair share.
- **Second cause:** admission goes by the time that log entries take. The kernel lets a thread that has slept go first, so small entries are quick on the busiest core.
- **Fix:** a node does not yield its core while others take 40% or more of its cores (`platform/loop/yield.go`). It then also keeps a thread busy for 15 ms in every 5 s, and admits timers by the share of a core that this gets,
  or by its control group's quota (`platform/machine/core_share.go`). The quota has met only a test's files.

Three one-core nodes, each beside busy loops throughout, in single runs:

| Load | Busy loops | Before | Without the yield | With admission too |
|---|---|---|---|---|
| One date | 3 | 25,518 timers, 3.4 s late | 25,326, 0.4 s | |
| One date | 9 | 45,968, 9.9 s | 35,443, 1.0 s | |
| A flood of starts with 10 s and then a script | 9 | 1,711, 45.6 s | | 359, 6.3 s |
| A flood of starts with twenty timers of 10 s each | 9 | 73,980, 144 s | 116,560, 49 s | 191,080, 6.9 s |

- **Test:** `TestNodesWithBusyNeighboursAcceptOnlyAStormThatTheyCanFire` is 8.9 s late without the share. `TestANodeDoesNotYieldItsCoreToBusyNeighbours` checks the first rule.
- **Cost:** on contested cores, a request can wait for the kernel's next tick behind the node's own work, and 10 ms behind a trial. Smaller storms are accepted there, even if the neighbours would have gone by then.
  With three nodes and `bench shipments --rate 2500` on two cores of a busy machine, in alternation, the p99 was 85, 94, 90, 177, 83 and 108 ms at 7f921593, and 751, 86, 107, 121, 94 and 72 ms at 642e4823.
  The run with 751 ms refused 7% of its starts. Its cause was not found.

## What remains is a conflict

A node may lose its share after it has accepted timers, to other programs or to the callers of a flood. Take two runs that are the same until the timers are due, and in one of which the nodes then get a hundredth of their time.
The engine answers the starts alike in both. If it accepts a second's worth of timers, they take 100 s in that run, and P7 forbids dropping them. The same holds for any smaller number with a smaller share, so only refusing every timer would keep P5.
`TestTimersAreOnTimeWhileOthersTakeMostOfTheCPUTime` is that run, and stays an expected failure. Its timers are 9.6 s late, and each must fire once.
