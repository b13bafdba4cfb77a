# A signal id that was reused during an outage got 504 for good

**How it showed.** Two shards that were cut off from each other each delivered another content under one id. With all shards live again, every repeat
of either was told to repeat.

**Cause.** Neither 200 nor 422 is true of a signal that has reached some of its subscribers, so the shard said "unknown".

**Fix.** Once every shard has reported, a repeat gets 409, with a detail which says that an earlier attempt may be partly delivered. A refusal
speaks for its own call, so it is given only when the call that stored the signal must have ended. That two contents can be
delivered at all follows from P3, which has each shard deliver without the name's shard.

**Test.** `TestTheRepeatsOfASignalIDWithTwoContentsGetAFinalAnswer` in `internal/shard/signal_ids_test.go`, which fails without the fix. In the
original reproduction both repeats now get 409.

**Cost.** None.

**Review.** A second person read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
