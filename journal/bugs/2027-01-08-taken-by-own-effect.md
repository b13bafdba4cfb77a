# A message without a time to live reached a wait that it had caused

**How it showed.** In the promise check, a child took such a message and ended. Its parent then waited for the same name and key, and took the message too: in 140 of 140 cases on the key's shard, and 140 of 160 on another.
The released build did so in 23% of them. By Camunda's rule the message is gone by then.

**Cause.** A wait's moment is known only within the clocks' uncertainty, which is at least a millisecond, and the doubt goes in the wait's favour. Commits have become quicker than that.

**Fix.** There is no doubt about a wait that the message itself has led to. A cause now names its latest message, through calls and thrown signals, and a subscription takes that along to the mailbox.
Counting such a wait from a millisecond later was not enough, because the uncertainty is added afterwards. Leaving that out would lose messages where the clocks differ.

**Cost.** Nine bytes for a wait or an envelope that a message has caused. The main job has none.

**Test.** `TestAMessageReachesAWaitThatItHasCausedOnlyIfItHasATimeToLive` in `internal/shard/message_own_effect_test.go` failed before the fix.
