# The ids of messages, signals and conditional starts were forgotten while their instances were active

**How it showed.** After the dedup window, the repeat of a message, a signal or an evaluation started a second instance beside the first, and a published
message was in one journal twice.

**Cause.** These ids were swept with their message, signal or evaluation, which knew nothing of the life of its instances.

**Fix.** The sweep of a message or a signal leaves a small row with the first answer, and the instances that it started or that took the message.
A sweep asks each instance's shard, by a new envelope, until when it is kept, and deletes the row once all are gone (`shard/kept_ids.go`).
An evaluation keeps its own row likewise. A signal's id is not kept for the instances that only caught it.

**Test.** `TestAnIDIsRememberedForAsLongAsItsInstanceIsKept` in `internal/shard/kept_ids_test.go`, for six kinds of request. It fails without
the fix. In the original reproduction no repeat takes effect any more. Its pause is shorter than the
minute for which all ids are now kept, so it was also run with a pause of 75 s.

**Cost.** A new table and a new kind of envelope. Each publication and signal reads one more row. Each message that was taken costs a small row
for its instance's life, and about one envelope for each period of retention in that life.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
