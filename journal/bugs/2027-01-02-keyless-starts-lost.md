# Acknowledged messages without a correlation key started nothing

**How it showed.** Forty messages of 900 KB, whose name starts six processes, were all acknowledged, and about 45 of the 240 starts never
happened. Small messages were lost too, if they queued behind an offer to a wait for the empty key.

**Cause.** `advance` started at most one instance. With a correlation key, the end of that instance calls it again. Without a key
nothing does, so a mailbox that had once fallen behind stayed behind.

**Fix.** `startInstances` goes on while a message is left and no instance holds the key. If the entry's budget runs out, it leaves
the rest to a sweep, whichever command led to it.

**Test.** `TestEveryMessageWithoutAKeyStartsAnInstance` in `internal/shard/message_starts_test.go`, with small messages and
with ones that need several entries. It fails without the fix. In the original reproduction all 240 instances now start.

**Cost.** None.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
