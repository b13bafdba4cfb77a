# A storm that is too large for the remaining machines makes timers late

**How it showed.** In the peak night, timers were 7 to 12 s late on 400 nodes, and 87 s late on 48 cores. A cold fan-out took up to 6.5 s.

**Cause.** A node that has taken over a lost machine's shards has more due work than it can do in 5 s. Batches that [fired one timer each](2027-01-02-one-timer-a-batch.md) made that worse, and are mended.

**Fix.** [Starts are refused](2027-01-02-unfit-timers-accepted.md) once a due time has more timers than a node could fire in 3 s while leading twice its share, at the speed that its leader has measured. On three one-core nodes, of which
one was killed, 200,000 timers for each were 6.0 s late, so the limit is 170,000.
That alone accepted the share of the night on 48 cores, which is 42,000 cold timers for each node, and they were 7.5 and 10.0 s late. So a node whose stores are larger than its memory budget counts a timer eight times
if it is due in over 30 s. Its limit is about 22,000 for each core. The factor is from this one machine, where 20,000 were 2.9 s late.

In the last 30 s, all the timers of a storm were judged as warm, so refused starts that were repeated then got in. Since 2027-01-09 each booking says whether it was set that late, and only those count as warm.
`TestAColdNodeAddsNoTimersToAFullStormJustBeforeIt` and `TestANewLeaderKnowsWhichTimersOfAStormAreCold` each let 1,000 more in without that. A booking has up to two more bytes.

**Still open.** Stores that fit in memory can be cold all the same, as after a reboot. To count those as cold would refuse the storms of 150,000 for each node that keep their 5 s. A store can also outgrow its memory after
the timers were accepted, or lie on a slower disk. Fan-outs are not booked. The peak night itself [now keeps its 5 s](../2027-01-08-the-tail-at-scale.md#the-night) on 400 machines of two cores, with 1.9 and 1.6 s.
That is 2,500 timers for each core, and far larger storms are accepted. With one core for each node, it has been run only on 12 machines, with 3.4 and 4.8 s.

The expected failure that remains is a conflict. Its nodes become a hundred times slower after the last start has been answered, so [the proof for starved nodes](2027-01-09-starved-nodes-fire-late.md#what-remains-is-a-conflict) applies.
That does not cover caches that a reboot has emptied, which a lower limit for all nodes would. That has not been built, for the reason above.

**Test.** `TestAStormOfTimersIsOnTimeWhenAMachineIsLost` in `internal/testing/sim/storms_test.go` fails without the fix, where its 1,500 timers are 10 s late. `TestAColdNodeAcceptsFewerTimersUnlessTheyAreDueSoon` in `internal/shardhost`
fails without the factor. `TestAStormOfTimersIsOnTimeOnNodesThatAreColdByThen` is expected to fail, and stands for stores that are cold or slow for any of those reasons.
[Performance](../runs/performance.md#storms-and-overload-after-the-fixes) has the runs on real nodes.

**Cost.** Storms above the limit are refused, even if no machine would have been lost. The lower limit goes by the budget, so it also applies where the page cache holds the larger stores. A node with large stores also refuses starts that steadily set more than about 9,000 distant timers a second for each core.

**Review.** An independent review ran the nights, found the 48-core share accepted and late, and added the factor. The first test was once an expected failure in which all 1,500 starts were accepted.
It has the same nodes, starts and bound, and now allows the refusal that the contract allows. The expected failure still requires that all 1,500 are accepted.
Another independent review attacked the factor on three one-core nodes. Of the 125,000 timers of the 48-core share, 68,204 were accepted. Further starts for that time got 503 with the reason within about 10 ms. Starts for another time and of another process were all accepted,
and so were 6,000 shipments a second, whose timers were 0.1 s late. That night was not run to its end. With stores that fit, 150,000 timers for each node were accepted and 1.3 s late.
`TestAColdNodeAcceptsASteadyLoadOfDistantTimers` offers 5,000 a second, and none is refused.
