# An election beside a very slow disk takes several terms

**How it showed.** The [review of changed tests](../2027-01-08-review-of-changed-tests.md) varied `TestASlowDiskDoesNotSplitTheVote`, in which the leader dies and one follower takes 2 s to sync.
Either follower was the slow one, and the two met again after 0.1, 0.7, 2.5 or 5 s. Each of those eight cases ran with ten seeds.

| Build | Runs of over two terms, of 80 | Mean time to elect, with the second member slow | With the last member slow |
|---|---|---|---|
| `b9d10e76` | 0 | 5.2 s | 9.1 s |
| This one | 16 | 4.9 s | 10.3 s |
| This one, without the time for a sync in `WinsTie` | 7 | 5.0 s | 6.8 s |

Times were rounded down to whole seconds. The longest on this build was 18 s.

**Cause.** It is not known. The last row suggests that the rule which lengthens a tie beside a slow disk now does more harm than good.

**Still open.** A replica with such a disk is not live, so no promise is broken, and every run elected a leader.

**Test.** `TestASlowDiskOfTheLastMemberDoesNotSplitTheVote` in `internal/testing/sim/slow_leader_test.go` is expected to fail.

**Cost.** None.
