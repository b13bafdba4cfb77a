# An ended item leaves an expired message to a later wait

**Found by.** The independent check of the core at 5e338119.

**How it showed.** A multi-instance needed two messages and got three, two of them during a suspension. The spare one expired, and then reached a wait that opened 5 s later. It is also at 41c8fb7b.

**Cause.** A wait that another item ended before its mailbox had answered left a claim to all that was sent until then, although the input that ended it was much older.

**Fix.** The claim ends at the effective time of that input, unless that is a timer or a cancellation which has passed a silent shard.

**Test.** `TestAnItemThatEndsLateLeavesNoClaimToASpareMessage` in `internal/shard/message_late_wait_test.go`.

**Cost.** None.
