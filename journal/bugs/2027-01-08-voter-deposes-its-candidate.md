# Over slow links, a voter deposed the candidate that it had just elected

**How it showed.** After unrelated changes of timing, one of the 128 timings of `TestFollowersLeaveABrieflyDeafLeaderTimeToReturn` made a timer 5.03 s late. A round trip takes 700 ms there.

**Cause.** A replica that was asked for its vote put its own campaign off by 300 ms. But the winner is heard only a round trip later, so the voter began a new term first.

**Fix.** After granting its vote, it waits for a round trip to the candidate as well. On a quick network that is no tick at all.
A first fix waited whenever a vote was asked for. That also delayed the second attempt after a split vote, and made timers 15.9 s late over a link of 1.3 s.

**Test.** That one, unchanged, and the case "has voted for one that is far away" in `internal/raft/leadership/elector_test.go`.
