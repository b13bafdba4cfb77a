# A leader that stuttered behind slow links gave up the lead too late

**How it showed.** A leader had 960 ms of delay each way, and was frozen for 479 ms of every 574 ms. Its heartbeats kept the followers loyal, and timers were up to 7.6 s late.

**Cause.** It had to find itself much farther than its followers at ten ticks in a row. Ticks stop while the process does, so that took six seconds instead of one.

**Fix.** A second by the monotonic clock suffices too, if at least three ticks in a row have seen the difference. One pause does not bring that about, because the round trips are short again straight after it.

**Test.** `TestALeaderThatStuttersBehindSlowLinksGivesUpTheLeadInTime` in `internal/testing/sim/late_test.go` fails without the fix at 960 ms, where timers are 6 to 7 s late. They are now within 3.1 s. On real nodes the latest was 3.9 s late.

**Cost.** A node that is frozen again and again can lose its leads sooner.

**Review.** An independent review read the fix, and tried no new fault against it. Its test passed at 40 seeds, and failed with the fix disabled.
