# A suspension holds the cancellation of an instance that was started with `terminateAfter`

**Found by** an [independent check](../runs/2027-01-10-check-of-suspension.md), on three real nodes. a46fcb10 terminates the instance, and no release has it.

**How it showed.** Such an instance was cancelled, and then suspended while a worker had its canceling listener. After the listener's result it stayed `SUSPENDED`, held at its end.

**Cause.** `holdsEnd` took every termination of such an instance for the one that its start had asked for.

**Fix.** That guess is gone. A termination that has waited for listeners ends with the last of them, whatever began it. A suspension still withholds their jobs.

**Test.** `TestASuspensionHoldsNoCancellationOfAnInstanceWithStartOptions`.
