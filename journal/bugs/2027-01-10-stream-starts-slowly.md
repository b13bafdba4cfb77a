# A new or idle job stream gets one job at a time

**Found by** an independent check. It is mended for an idle stream, and open for a new one.

**How it showed.** A burst of 200 jobs took 24 s where `a46fcb10` took 2, and one job that hung held all others for its whole lease.

**Cause.** The [window](../2027-01-10-stream-window.md) follows the rate at which jobs are finished. An idle time counted as a low rate, and a new stream has none.

**Fix.** A round in which the stream waited for a job for over a lease does not narrow the window below 32 ([a wider rule failed](2027-01-10-slowed-stream-keeps-window.md)), and the next round begins with the next job. After a minute without jobs,
32 threads did 10 jobs in 6 s before, and now over 128.

**What is left.** Widening a new stream's window by time alone was not built. A second job that is sent at time t runs out in the buffer of a worker with one thread
if a job takes longer than half of t and the lease together. So it would run jobs twice, unless the stream also extended the leases of the jobs that it has sent ahead.

**Cost.** None in format or speed.

**Test.** `TestAStreamKeepsItsPaceThroughAnIdleTime` in `gateway/zeebe`. `TestANewStreamIsNotHeldUpByOneSlowJob` is still expected to fail.
