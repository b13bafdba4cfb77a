# An election beside a very slow disk takes several terms

**How it showed.** The [review of changed tests](../2027-01-08-review-of-changed-tests.md) varied `TestASlowDiskDoesNotSplitTheVote`, in which the leader dies and one follower takes 2 s to sync.
Either follower was the slow one, and the two met again after 0.1, 0.7, 2.5 or 5 s. Each of those eight cases ran with ten seeds.

| Build | Runs of over two terms, of 80 | Mean time to elect, with the second member slow | With the last member slow |
|---|---|---|---|
| `b9d10e76` | 0 | 5.2 s | 9.1 s |
| This one | 16 | 4.9 s | 10.3 s |
| This one, without the time for a sync in `WinsTie` | 7 | 5.0 s | 6.8 s |

Times were rounded down to whole seconds. The longest on this build was 18 s.

**Cause.** A trace showed no split vote. The candidate judged how long to wait by the voter's recent syncs, which had been quick. It then began a pre-vote, and Raft dropped the vote when that came.

**Fix.** A candidate that nobody has turned down, and whose supporter still answers, repeats its requests in the same term. A replica in a later term answers them with that term. A repeat is only what a network might do, so it bears on no rule of safety.
With the last member slow, all of 200 runs now take one term. Before, over 30 of 80 took three or four.

**Test.** `TestASlowDiskOfTheLastMemberDoesNotSplitTheVote` in `internal/testing/sim/slow_leader_test.go` fails without the fix.

**Cost.** By itself, it made a vote that was really split over a slow link last a second longer. [That split is now avoided](2027-01-02-slow-pair-late.md).
