# The repeat of a message without a key starts a second instance

**Found by.** The independent check of delivery at `41c8fb7b`.

**How it showed.** A message from before its process's deployment was renewed and started an instance. A repeat after the dedup window started another.

**Cause.** The id was kept in the slot of the empty key, but the referral to that slot ran out at a fixed time.

**Fix.** A referral is deleted only once that slot says that it has forgotten the id.

**Test.** `TestTheIDOfAReferredMessageLastsAsLongAsItsInstance` in `internal/shard/token_contexts_test.go`.

**Cost.** One envelope for each referred message in each dedup window in which its id is kept.
