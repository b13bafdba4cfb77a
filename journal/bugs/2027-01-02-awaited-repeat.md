# The repeat of an awaited start got 504 for ever once its instance was gone

**How it showed.** A start with `awaitCompletion` got 200. After the instance had been erased, or had passed a short retention, every repeat was told
that there was no result yet. The repeats for a cancelled instance got 504 for ever too.

**Cause.** The node took an instance that it could not find for one that was still running, and had no final answer for one without a result.

**Fix.** The result of an awaited start now outlasts a short retention until its request id is forgotten, so a repeat gets the first answer. If the instance has been
cancelled, the shard refuses a repeat with 409 and the instance's key (`shard/start_awaited.go`). A call that may itself have stored the start gets 504 instead.

**Test.** `TestTheResultOfAnAwaitedStartOutlastsAShortRetention` in `internal/shard/start_test.go`, and `TestTheRepeatOfAnAwaitedStartGetsAFinalAnswerOnceThereCanBeNoResult`
and `TestTheCallThatHasStoredAnAwaitedStartIsNotRefused` in `internal/testing/sim/families_test.go`. They fail without the fix. Both original reproductions now hold.

**Cost.** One more field in a start's row. With a retention shorter than the dedup window, the variables of awaited instances stay on disk for that window.

**Review.** The first fix answered 200 with no variables, which a client could not tell from a true result, and left a cancelled instance at 504. The review replaced it
with the one above. A later fix [keeps the result after an erasure](2027-01-02-erased-result.md) too.
