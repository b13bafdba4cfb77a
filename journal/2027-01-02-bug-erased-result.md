# The repeat of an awaited start does not get its first answer once the instance has been erased

**How it showed.** A start with `awaitCompletion` got 200 with the instance's variables. After an erasure, its repeat gets 409 with the instance's key.

**Cause.** An erasure promises to delete the variables, and P1 promises a repeat the first answer, which consists of them.

**Still open.** No design keeps both: a cluster that can give the variables again has not deleted them. The repeat starts nothing, and its
answer is final and says what has happened. Answering 200 without variables was tried, and withdrawn because it looks like a true result.

**Test.** `TestTheRepeatOfAnAwaitedStartGetsItsFirstAnswerAfterAnErasure` in `internal/shard/start_test.go`, which is expected to fail.

**Cost.** None.
