# Request ids were forgotten during a freeze of all nodes

**Found by** an independent check of `7db3989f`.

**How it showed.** All nodes were paused for 70 s under a dedup window of 60 s. Afterwards, twelve of twelve repeated starts made a second instance.

**Cause.** A shard noticed an outage only at the beginning of a term, and a leader that was frozen with its followers goes on in the same one.

**Fix.** A leader takes a pause of over 30 s between two of its ticks for an outage, and its sweeps say until when the shard is to keep its ids. That also covers an id whose time ends just after the freeze.
The log alone cannot tell a freeze from an idle shard.

**Cost.** One number in each batch of sweeps after such a freeze.

**An outage in which nothing fell due.** An id that ended a second after such an outage was forgotten before its client's next try. In the log, that silence looks like an idle shard's change of leader.
Now no id is forgotten in the first minute of a term that follows a silence of over 30 s, or for as long as that silence if it was shorter. A minute is the least dedup window.
Giving every such silence the full grace lost by argument: each rolling restart of a quiet cluster would have kept expired instances for up to a day more.

A raised window holds only for later requests, as the manual says.

**Tests.** `TestRequestIDsOutlastAFreezeOfAllNodes` in `internal/testing/sim`, and `TestARequestIDThatEndsJustAfterAnOutageLeavesTimeForARepeat` in `internal/shard`.
