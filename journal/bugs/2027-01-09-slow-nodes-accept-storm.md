# Slow nodes accepted a storm of costly steps

- **Found by** the independent audit of the tests that changed before 41c8fb7b.
- **Showed as** instances that moved on up to 191 s late, on simulated nodes of a twentieth of the usual speed. The test of refusals had overridden its slow plan.
- **Cause:** there were three. A leader that has applied only small entries takes its speed to be the usual one. The bookings are a sample, so about 200 timers always got through.
  And the starts that were queued behind the first rehearsal had been admitted already.
- **Fix:** where the bookings would allow for under 3/5 of the time that a timer's rehearsals took, the leader counts those timers one by one, and weighs them by that time (`shardhost/step_ledger.go`).
  It judges a start as it is about to be logged. All processes share the 3 s, and one with a small part in them is not refused. Other timers are admitted as before.
- **Test:** `TestSlowNodesRefuseStartsBeforeTheStepsAfterTheirTimersWouldBeLate` was the expected failure. Its instances now move on 1.8 and 2.7 s late. `step_ledger_test.go` checks that spread timers, cancellations and one odd instance get nothing refused for long.
- **On real nodes,** each beside nine busy loops, with a script over 15,000 items after one date: 407 starts were accepted and 9.7 s late before, and 100 were 1.9 s late with this fix and [the next](2027-01-09-starved-nodes-fire-late.md). These are single runs.
- **A wrong turn:** the first version never went below the meter, which overrates some scripts threefold. Unhindered nodes then accepted 1,428 starts of a flood where 3,678 had been on time. `TestStepsThatTheMeterOverratesAreWeighedByTheirTime` guards that.
- **Cost:** such steps may take about 45% of a core that leads one shard, since they must fit after the loss of a machine. Their starts are previewed.
  The count covers the timers of a start's first step, and a new leader begins it anew. That remainder is part of [steps-after-timers-late](2027-01-02-steps-after-timers-late.md).
