# A review of the promises and of six tests, before version 4

Date: 2027-01-10

The reviewer wrote none of the changes that [the third landing](2027-01-10-third-landing-of-version-4.md) had left unreviewed. The mends below are the reviewer's own, and have had no second review.

## Promises that are weaker than in `a46fcb10`

These come from reading the difference in `docs/guarantees.md`. None was won back, since each is the price of ending a loss or a wrong answer.

| What is weaker | Where it is stated |
|---|---|
| A suspended instance's tokens move. A wait behind a held step can miss a signal or a short-lived message. Its user tasks always get 409, and some resumptions wait their turn. | A ruling, in the changelog |
| Timers and cancellations wait behind a late signal wait whose shard has no quorum (P5). | timer-waits-for-signal-shard |
| A spread child's incident waits for the parent's shard (P9). | child-incident-waits-for-parent |
| After an accepted loss, messages wait for every shard (P9). | accepted-loss-holds-messages |
| Without the catalog, replies slow by up to 750 ms, and a rebooted machine must hear the time from another (P9). | A ruling, in the changelog |
| After a blackout, every shard waits for the catalog (P5, P9). | blackout-needs-catalog |
| The catalog's clocks affect every shard, and a step of a shard's clocks makes its timers late for longer than 4 s. | most-clocks-wrong, timers-wait-for-both-times |
| A briefly frozen machine can stamp a write out of order. | frozen-leader-stamps-old-time |
| Some deployments, deletions and migrations are refused for a connector's sake. | A ruling, in the changelog |

P8 reads as before, but a shard now also waits if a fence's holder loses its disk. That is in fence-blocks-majority.

**The follower's 5 s is not among them.** `a46fcb10` refused no starts for a follower at all, and set no bound on its lag. The 2 s were never released, and we did not go back to them: [with them](../2027-01-10-slow-machines-stop-deciding.md),
672 to 911 starts were refused instead of 0 to 16, for about the same worst lag. The changelog says that a cell now accepts fewer starts under overload. That a repeat must come from the same caller was already in that release's page on security.

## Tests

| Test | Verdict |
|---|---|
| `first-result-wins` | **As strict,** by reading. A result without a token is judged as in the release. One with a token may get 409 only once its lease can have ended, and two planted cases guard that. |
| The expected failure of refused starts | **It bounded too little.** The two earlier cases are ordinary tests with their old limits. The new one let the starts fall to nothing, and did not look at job results. It now demands 240 starts a second, where 291 are accepted, and no refused result after the recovery. Before the recovery about 60,000 results are refused, which the known issue now mentions. |
| `TestSeedsWithFences` | **It was weaker, and is narrowed.** The operator attends only to the groups in which a stop has left a fence. 600 seeds pass. |
| promisecheck's `fenced` | **It was weaker.** Each of its two stops is now a crash half of the time. In nine episodes on three nodes, nothing was lost or answered wrongly, and three waited until the bad disk was put back. Two of three had waited before the change. Each wait had a reboot beside the bad disk, as in lost-disk-beside-reboot. |
| `TestACopyResumesAfterItsReceiverRestarts` | **The test was right, and is unchanged.** It failed in 16 of 120 runs with `-script-seeds 30`, and now in none. A copy was saved only when a chunk came at least 5 s after the last save. In the run that we traced, the first chunk came after 4.8 s, and the node was killed at 8.5 s, before the second. A chunk is now also saved if the next is likely to come too late. |
| `TestReadersOfTheFeedKeepTheirRateBesideADeadCell` | **As strict, but one seed was too few.** At 817d56fa its seed kept 99.7% of the rate, and five others kept 92 to 98%, so that was chance. Ten seeds now keep 94 to 97%. The expected failure goes by the sum of three seeds, and each must keep 90%. |
