# A leader passes the lead to a follower whose links have just become slower than its own

**How it showed.** In seed 1007000505 of `TestSeedsWithSlowLinks` at `7a2c4e48`, one follower's links took 324 ms each way, and 13 s later the other's began to take 746 ms. Three timers were up to 6.0 s late.

**Cause.** The leader's [delay](../2027-01-08-leadership.md) rose to 660 ms. The second follower's last report had left just as its links slowed down, and said 114 ms.
So the leader passed the lead to the slowest replica, which passed it back. That took two elections over slow links.

**A partial fix.** A distant rival can be quick only if it is near the third replica. In `aedbcc27`, the leader does not believe that while the third reports a long delay which its disk does not explain.
The seed passes with that. It came too late to be tested with the whole suite, and was taken out again. It is now back.

**What that fix leaves open.** If the links of both followers slow down at once, both reports are old. Until newer ones come, that looks just as if the leader's own links had slowed down.
Waiting for newer reports would delay the replacement of every leader behind slow links, which takes only one fault, so it was not tried.
The slowest node can also win an election, and then be replaced. At 500 ms and 1 s each way, that made a timer 14.8 s late, in a fault that lasted 15 s.

Even with 6 s between the two faults, the latest timer of six runs was 4.4 to 6.2 s late. The quick node keeps its leads, but the second slow node must be replaced in its own shards by a [distant pair](2027-01-02-slow-pair-late.md), which took 4.2 s in the worst run.

**Measured again, 2027-01-09.** In 100 runs of the test's two faults, timers were over 5 s late in 52, by up to 14.9 s. With the partial fix and [quicker elections](2027-01-02-slow-pair-late.md), that is still 52, by up to 13.6 s.
The worst run that was traced had no wrong transfer. The slowest node had the longest log, won after 5.4 s, and was then replaced. So what remains is mostly the cost of elections over such links.

**Test.** `internal/testing/sim/slow_followers_test.go`. It is expected to fail. `TestHowSoonASlowLeaderPassesTheLeadOn` in `internal/raft/leadership` fails without the partial fix.

**Cost.** With the partial fix, a leader behind slow links keeps the lead for longer if one follower has had a long delay in the last second or two.
