# A stream keeps a wide window when its worker slows down

**Found by** the check of [the fix for idle streams](2027-01-10-stream-starts-slowly.md), which had caused it. It was never released.

**How it showed.** A worker was fast at first, and then did 10 jobs a second while 12 arrived. In two minutes 755 and 926 jobs were sent to it again, and it completed a quarter as many as before. `7db3989f` sent none again.

**Cause.** A round in which the stream mostly waited for jobs did not narrow the window. But a stream waits for jobs whenever its window has room, however far behind its worker is.

**Fix.** Only a wait that outlasts a whole lease counts as idle, and no more than 32 of the window outlast it. That is what a stock client's poll holds. The case then sent none again.

**Cost.** After a trickle of jobs, a burst begins with a narrow window, as in `7db3989f`.

**Test.** `TestAWorkerThatSlowsDownUnderSteadyArrivalsGetsANarrowerWindow` in `gateway/zeebe`.
