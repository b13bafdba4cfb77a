# Messages and thrown signals kept an erased instance's variables

**Found by** an independent check of `7db3989f`.

**How it showed.** A backup that was taken 20 s after an erasure had the address from a message that had lived for 1 s, and from a signal that the instance had thrown.

**Cause.** A message's row stays for the dedup window after it expires, and a signal is retained for an hour for late waits. No erasure reached either.

**Fix.** The erasure tells their shards, which take the variables out and keep the rest; see [the decision](../2027-01-10-erasing-copies.md).

**Cost.** An erasure sends one envelope for each message, and one for each name of a signal, which passes through all shards if the signal was delivered to any in the last hour. A signal that is thrown with variables has one more row with its thrower, and two on each shard that retains it. A wait that comes late gets no variables.

**Test.** `TestNoInputOfAnErasedInstanceRemainsInTheAPIOrInANewBackup` in `internal/node`.
