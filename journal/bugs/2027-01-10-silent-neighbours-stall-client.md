# Two silent nodes stall the Go client

**Found by** an independent check.

**How it showed.** When two neighbours in the address list froze together, a tenth of all starts waited 5 to 10 s.

**Cause.** The client called a node silent only once the next in the list had answered a probe, and waited 10 s for that.

**Fix.** An answer of any other node will do. The client probes them in a random order, twice as many every 20 ms, and stops once the node itself answers.

That alone left 2 of 1,600 starts waiting for 10 s, in two of four freezes. They had been repeated through the second silent node before that was found out, and only a first attempt was ever broken off. Now a call can leave all nodes but one.

**Cost.** A few more probes while several nodes are silent.

**Test.** `TestASilentNodeIsLeftWhicheverOthersAreSilentToo` in `client`.
