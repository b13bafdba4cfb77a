# A node that reboots under heavy load takes over 10 s to be ready

**Found by** [the promise check](../runs/2027-01-08-promise-check.md) with seed 95001, and by [runs on separate machines](../2027-01-08-flatness-repeated.md#why-a-restarted-node-is-slow-to-be-ready).

**Cause.** The node runs the entries of all three of its shards until it has caught up, where a healthy one runs those of one. Near the cluster's capacity it gains only slowly. It stores the log and votes meanwhile.

**Failed attempt.** A follower whose queue of write sets is full drops the oldest, so one that is far behind might never reach any. `b5736592` dropped the newest instead.
One of three one-core nodes was rebooted for 11 s under shipments, once for each build and rate, on a busy machine. That showed no clear gain, so it was undone.

| Shipments a second | Ready after | With the attempt |
|---|---|---|
| 3,500 | 5.3 s | 5.9 s |
| 5,000 | 7.7 s | 7.9 s |
| 7,000 | 14.2 s | 16.9 s |
| 8,500, with refusals | 21.1 s | 16.9 s |

**A second attempt.** "Try racing a snapshot against any longer backlog" (`6b4da6be`) fetched a snapshot as soon as the entries at hand would take longer than that, instead of four times as long. The test failed as before, so it was undone.

**Fix.** Leaders [keep all write sets](../2027-01-10-kept-write-sets.md) for a follower that is behind, also through the election that its reboot causes.

**Test.** `TestANodeThatRebootsUnderSteadyHeavyLoadIsSoonReady` and `TestANodeThatWasAwayTakesWriteSets` in `internal/testing/sim`.
