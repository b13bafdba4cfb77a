# An extended message was not offered to its instance behind 128 others

**How it showed.** A loop came back for an extended message behind 140 instances that had no claim to it. It did not get the message, which then read `EXPIRED`.

**Cause.** To bound the work, a consumer looked only at the first 128 subscriptions for one that may take a skipped message.

**Fix.** The search has no limit. It remembers how far it has come, so that it normally looks at a subscription once, and a sweep
goes on with it if the entry's budget runs out. No wait is confirmed meanwhile.

**Test.** `TestAnExtendedMessageIsOfferedBehindAnyNumberOfOthers` in `internal/shard/message_repairs_test.go`, which fails without the fix.
In the original reproduction the message is now delivered.

**Cost.** The search begins again whenever more messages are skipped, or skipped ones are extended.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
