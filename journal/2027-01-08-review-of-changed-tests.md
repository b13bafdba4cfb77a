# Are the tests that changed since `b9d10e76` as strict as before?

The changed and deleted tests and the rules of both checkers were read by a reviewer who wrote none of the changes. Most changes are renames. One test had become weaker, and one behaviour had no test.

## Changes of substance

| Change | Verdict |
|---|---|
| `TestASlowDiskDoesNotSplitTheVote` keeps the followers apart until the leader is dead. | The cut is needed, because they now elect one of themselves before the leader steps down, so the old script fails with all six seeds. But the test **became weaker**: it used to fail without the time for a sync in `WinsTie`, and no longer does. A unit test now covers that rule. Variants of the script found [slow-disk-splits-vote](bugs/2027-01-08-slow-disk-splits-vote.md). |
| `TestALongPollIsNoSlowClient` calls `WatchClient`, which the new HTTP server needs to notice that a client has left. | The change is sound, but **nothing tested** that the REST routes call it. A new test does, for polls and awaited starts, and fails without the call. |
| `TestAPollThatMayHoldALeaseIsNotToldThatItHasNone` judges only the runs in which a lease was taken. | It is sound. Four of its twelve seeds take one, where it had a single seed, and it fails if none does. |
| `TestAReadThatWasHeldIsGivenUpWithinSevenSecondsInAll` gives each read a fresh outage. | It is sound. P9 now has an older outage refused at once, which `outage_test.go` checks. The limits are unchanged. |
| A killed process refuses connections in the simulation, so its peers notice sooner. | Real machines do too. Reboots and pauses remain silent, and have their own limit on the stall. |
| `TestABusyInstanceAcknowledgesEachRequestInItsTurn` repeats a signal that is refused for its backlog. | P7 demands that refusal, and the test fails without the repeat. Its limits are unchanged. |
| The shard's observer counts a wait from the arrival of its queued input. | That is P2's moment of the cause. |
| Three tests of cancellations set `SkipListeners`, and a migration may have an empty target. | These follow changes that the changelog lists. |
| The tests of elections and loans in `raft/replica`, and of compressed write sets, were deleted. | `raft/leadership` tests the rules that replace them, and a truncated write set is still tested. Loans and compression no longer exist. |
| The log syncs once for a batch, and the model of recovery drops a rebooted follower's acknowledgement. | Three damaged logs are a new limit. The model now assumes that no machine reboots within 200 ms. The known issues say both, but no test that is expected to fail shows the second. |
| The deep search of receipts has no delayed answer. | That search is new, and did not finish with one. The combination remains unproved. |
| The gRPC server's tests expect other charges for tiny frames and replies. | They follow the new buffers. The charge for frames now has an upper bound too. The tests of floods and strangers keep their limits. |
| `mayRead` includes `POST /api/v1/counts` and `/timers`. | Both only read. The pattern is anchored, so it does not match the route that moves a timer. |
| The store's tests of write sets, sorting and cells changed with its interface. | They check as much or more. |
| Tests of delayed and lossy leaders, one-way cuts, a full disk, costly steps, and heavy or unfit signals became ordinary ones. | All keep their limits and workloads. The checker has lost its excuse for lossy leaders. |
| The checker excuses a late signal while its subscriber has an unanswered wait and a shard is down. | P3 allows that only if the shard is the wait's own. The checker does not ask which is down, so it excuses somewhat more. |
| The second checker accepts lapsed inputs, an expiry that is not final, and a wait within the network's delay. | P1 and P2 allow each. It still reports a shard that does not come back, before it overrides the wait. |

## Three reproductions of mended bugs

They no longer compiled. Each passes with the new names, and the project already has a test as strict, so none was added.

| Bug | Renames | The project's test, in `internal/shard` |
|---|---|---|
| signal-twice-after-split | `broadcastRow` is `BroadcastRow`. | `TestASignalPassesOverTheInstanceThatItStartsOnASplitShard` tries three splits instead of one. |
| barrier-second-message | `HasBarrier(result.Barrier)` is `HoldStands(result.Hold)`. | `TestAStartWaitsForTheSignalWaitsOfAllItsBufferedMessages` has 40 messages in 20 orders, instead of three in one. |
| one-timer-a-batch | `instances.get` is `instances.Get`, and `instances.cache.release` is `instances.Release`. | `TestDueWorkCostsLittleMoreInASmallSlice` has the same slices and limit. |

## The changes since `d22fe3dc`

| Change | Verdict |
|---|---|
| The tests of costly steps use a deadline instead of a catch event. | The old model's starts are now refused, as intended, and a new test holds the accepted ones to the same 5 s. The limits are unchanged. |
| The tests of rehearsed cycles and timers became ordinary ones. | They keep their workloads. The expected failure now uses deadlines that cost ten times as much. |
| The tests of shortcuts no longer expect a new leader to take none. | What it needs to know is now in the rows. The test of a late copy is unchanged. |
| The store's model tests read a capture after further writes, and the pressure is tested on a real store. | They check more. |
| The tests of the heap's goal and of a relaying node's interval expect new values. | They follow the new rules, and are still exact. |

The shard's tests also passed with a rehearsal after every commit that sets a timer which is bound to fire. Reading the changes found one bug: after a lost receipt and an accepted loss or
an order to set something aside, a message could reach two instances. Answers in receipts were [taken back](2027-01-08-fewer-things.md) for that, together with their changes to the tests.

## A wiped node that has heard from both peers

`TestAReplicaThatOnlySkippedATermDoesNotOutdateItsFormerDisk` failed on 1 to 2% of seeds, on `d22fe3dc` too. It expected the node to wait, which is right only if one of its replicas has not yet heard from both peers.
In those seeds all had, and so were witnesses. The test now demands there that the cluster goes on with every instance, and elsewhere what it did before. A second reader checked that on 300 seeds, and had the instances read before the former disk returns.

## The changes since `84509c72`

The tests of held writes and of a stopped Kafka export are new, and replace none. Two fixes were taken back with their tests, so their known issues stand.

**Backdating a wait that a client may have seen** (`464569ad`) was to fix [slow-link-hides-clock](bugs/2027-01-08-slow-link-hides-clock.md). It went by the delay of the latest receipt,
and a new leader counted every older wait as seen. In seed 17 of `TestSeeds`, one slow receipt 12 s after a wait had opened backdated it by 325 ms.
The wait then took a message that had expired at least 160 ms before it opened. That was one of about 100 runs.

**Receipts that name their tenant and caller** (`eea95b89`) were to fix [the answers to used request ids](bugs/2027-01-08-request-ids-and-scopes.md). They give other rows for the same log, under the same cluster version.
After a crash of the build before and a start with both fixes, replicas reported different rows, and a shard had no leader for over 90 s. The likely cause is that each replica replays from its own checkpoint.
A later attempt should write the new form only for commands that ask for it.
