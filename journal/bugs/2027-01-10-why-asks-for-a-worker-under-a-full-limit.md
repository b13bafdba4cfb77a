# An explanation asked for another worker although the limit was full

**Found by** [an independent check](../runs/2027-01-10-check-of-the-console.md), before it was released.

**How it showed.** A live stream held the one job that its type's limit allowed. After a minute the type counted as unserved, and the advice for that is to start another worker, which would get nothing.

**Cause.** A stream without room does not poll, and the advice for a missing worker replaced that for a full limit.

**Fix.** Under a full limit, the advice names the limit and its holders.

**Cost.** None.

**Test.** `TestWhyMissesAStreamThatHasDiedWithAJob`.
