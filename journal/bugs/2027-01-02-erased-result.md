# The repeat of an awaited start did not get its first answer once the instance had been erased

**How it showed.** A start with `awaitCompletion` got 200 with the instance's variables. After an erasure, its repeat got 409 with the instance's key.

**Cause.** The erasure deleted the result. This was first taken for a conflict between two promises. But P1 gives every repeat its first answer, and no promise says that an erasure takes
everything at once: the request ids stay for the dedup window, and a received message keeps its variables.

**Fix.** An erasure keeps the result of an awaited start in the same way as a short retention does, until the request ids are forgotten (`internal/shard/start_awaited.go`). Only a repeat of that start can read it.
Nothing is kept for a start that did not await its result, or for an instance that ended more than a dedup window ago.

**Test.** `TestTheRepeatOfAnAwaitedStartGetsItsFirstAnswerAfterAnErasure` in `internal/shard/start_test.go` fails without the fix. `TestAnErasureKeepsNoResultThatNoRepeatIsOwed` checks the limits.

**Cost.** The final variables of such an instance stay on disk for up to one dedup window after its erasure, and no request removes them sooner.

**Review.** An independent review confirmed that the test fails without the fix. The result also outlasts the erasure of a long journal and a split (`TestTheResultOfAnErasedInstanceOutlastsItsLongJournalAndASplit`), and is deleted in the end.
On real nodes, 30 repeats got their first answers byte for byte after a batch operation had erased their instances. The documents are true. The console's dialog and the help of `millrace erase` did not mention the exception, and now do.
