# A repeat was taken again after its message's name had gone back and forth

**Found by** the independent check of the connectors at 844ca29d. The fix of rollback-drops-repeated-webhook had widened it.

**How it showed.** A call was taken under the name A. Versions with B, A and B followed, and its repeat was taken under B, by the migrated instance or by a new one.

**Cause.** The stored write was put down to the newest version that makes it, so B seemed owed to the second version. And an instance left no note of a call that had a message id but no `Idempotency-Key`.

**Fix.** The cluster is asked whether the stored message's sender knew the version that seems owed. A call with a message id is noted too.
That note must not hide a new call with the same body from a version that takes its id from a header, so such a version's receiver does not name it.

**Test.** `TestARepeatIsRecognisedAlthoughItsMessageHasGoneBackAndForth` and `TestAMigratedInstanceGetsANewCallWithAnEarlierOnesBody`.

**Cost.** One more small row for each such call that an instance takes.
