# Messages and thrown signals keep an erased instance's variables

**Found by** an independent check of `7db3989f`.

**How it showed.** A backup that was taken 20 s after an erasure had the address from a message that had lived for 1 s, and from a signal that the instance had thrown.

**Cause.** A message's row stays for the dedup window after it expires, and a signal is retained for an hour for late waits. No erasure reaches either.

**Status.** It is open, and the manual now lists both copies. `9f4c9c0c` took their variables out, and was undone because other instances lost them too; see [the decision](../2027-01-10-erasing-copies.md).

**Test.** `TestOnlyTheListedInputsOfAnErasedInstanceRemainInTheAPIOrInANewBackup` in `internal/node` expects these copies and no others.
