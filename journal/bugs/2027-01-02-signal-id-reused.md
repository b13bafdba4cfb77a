# A signal id that was reused during an outage got 504 for good

**How it showed.** Two shards that were cut off from each other each delivered another content under one id. With all shards live again, every repeat
of either was told to repeat.

**Cause.** Neither 200 nor 422 is true of a signal that has reached some of its subscribers, so the shard said "unknown".

**Fix.** Once every shard has reported, a repeat gets 409, with a detail which says that an earlier attempt may be partly delivered. A refusal
speaks for its own call, so it is given only when the call that stored the signal must have ended.

**Still open.** P1 promises 422 for the other content, and here both are partly delivered. P3 has each shard deliver without the name's shard, so two shards that are cut off from each other
can each take a different one. Only holding every signal back while its name's shard is down would prevent that. Nothing that was acknowledged is at stake, so P1's answer gives way.

**Test.** `TestTheRepeatsOfASignalIDWithTwoContentsGetAFinalAnswer` in `internal/shard/signal_ids_test.go`, which fails without the fix. In the
original reproduction both repeats now get 409. `TestASignalIDThatIsReusedInAnOutageGets422` in `known_issues_test.go` beside it is expected to fail.

**Cost.** None.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.

**Fixed on 8 January.** The fallback broadcast is gone, so only the name's shard accepts a content, and the other gets 422. `TestASignalIDThatIsReusedInAnOutageGets422` is now an ordinary test in `signal_ids_test.go`. See [retained signals](../2027-01-08-retained-signals.md).
