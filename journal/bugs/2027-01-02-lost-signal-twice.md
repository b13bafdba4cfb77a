# After `recover`, the repeat of a lost signal reached a catch twice

**How it showed.** In a script. The shard of a signal's name loses the broadcast, which other shards have delivered. The client repeats it with the same id, as the operations guide advises, and a loop takes it a second time.

**Cause.** The repeat gets a new key, and a shard took a known id with a greater key for an id that had been forgotten and used again.

**Fix.** A shard notes when it saw a signal. The same id and content within the dedup window, under a key from after a loss, count as the first delivery. A fan-out that is still under way takes the new key, so the acknowledgement waits for it.

**Test.** `TestTheRepeatOfALostSignalReachesNoCatchTwice` in `internal/shard/loss_repair_test.go` fails without the fix. `TestAnotherSignalUnderTheIDOfALostOneIsDelivered` guards the other side.

**Cost.** One more field in the row of a seen signal. The status of such a repeat does not count the instances of a fan-out that had ended, since that count was among the lost writes.

**Review.** An independent review had the same signal lost three times in a row, with and without a repair in between. Each catch took it once, and that script is now `TestTheRepeatOfASignalThatIsLostAgainReachesNoCatchTwice`.
