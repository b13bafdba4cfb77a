# Request ids were forgotten during a freeze of all nodes

**Found by** an independent check of `7db3989f`.

**How it showed.** All nodes were paused for 70 s under a dedup window of 60 s. Afterwards, twelve of twelve repeated starts made a second instance.

**Cause.** A shard noticed an outage only at the beginning of a term, and a leader that was frozen with its followers goes on in the same one.

**Fix.** A leader takes a pause of over 30 s between two of its ticks for an outage, and its sweeps say until when the shard is to keep its ids. That also covers an id whose time ends just after the freeze.
The log alone cannot tell a freeze from an idle shard.

**Cost.** One number in each batch of sweeps after such a freeze.

**What remains.** After an outage that begins a new term and in which nothing fell due, an id that ends just afterwards is not kept longer. The guarantees do not promise that. A raised window holds only for later requests, as the manual says.

**Test.** `TestRequestIDsOutlastAFreezeOfAllNodes` in `internal/testing/sim`.
