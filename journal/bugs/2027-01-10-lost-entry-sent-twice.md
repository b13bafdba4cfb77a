# A lost entry was sometimes sent again twice

Date: 2027-01-10

**How it showed.** `TestALargeEntryThatWasLostIsSentAgainOnce` began to fail at seed 1000000002. The follower got the entry of 500 KB twice, 100 ms apart, over a link that lags by 500 ms.
With `-script-seeds 60`, 10 of 120 seeds failed, and 16 did at `eb22cf59`. So the bug was older, and a change of timing brought it to one of the test's six seeds. For a while that seed was an expected failure.

**Cause.** A trace showed two answers that the leader handled together. The first, to a heartbeat, had Raft repeat its probe with the entry, which used up that tick's allowance for old entries.
The second ended the probing. Raft does not count a probe's entries as sent, so it wanted to send the entry anew, but the pace put that off until the next tick.
`trimRepeatedProbe` found no later message and a follower that was no longer being probed, and let the first copy pass. The second followed a tick later.

**Fix.** A repeated probe also loses its entries if Raft still counts them as unsent.

**A wrong guess.** We had meant to leave out whatever was sent within the last round trip. That needs a clock and an estimate of the distance, which in this run was 5 ms for a link of 500 ms.

**Test.** The same one, with its former limit for every seed. It also passed with `-script-seeds 500`, which is 1,000 seeds.
