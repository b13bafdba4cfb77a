# A wait missed the signal that its own run threw, by chance

**How it showed.** The story `triplets` of the promise checker gave three instances of one model the same inputs, and 5 of 198 pairs ended differently. The smallest model forks into a wait for a signal and a throw of it.
If the name was new to its shard and belonged to another, the wait got the signal in 7 of 20 orders of delivery. Otherwise it always did. A parent that listens for its child's signal was hit in the same way.

**Cause.** The shard's registration and the throw are two envelopes to the name's shard, and the wait opens only with the receipt of the first.

**Fix.** A leader holds a thrown signal back until its shard's first waits for that name have opened. Letting such waits collect what they have missed would also work, but by the clocks, and they could then get a signal from before their cause.

**Test.** `TestAWaitGetsASignalThatItsOwnRunThrows` in `internal/testing/sim` fails without the fix.

**Cost.** Such a throw takes a round trip longer.
