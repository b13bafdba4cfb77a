# A Java client's time on a whole minute is refused

**Found by** an independent check.

**How it showed.** A search or a batch operation with midnight in its filter got 400.

**Cause.** Java leaves out seconds that are zero. Five places parsed the times of requests, each as strict RFC 3339.

**Fix.** They all call `api.ParseTime`, which also takes a time without seconds, or with a zone's name after its offset. The dates of a user task are rewritten as RFC 3339 before they are logged, so the shards' rules are unchanged.

**Cost.** None.

**Test.** `TestEverySpellingOfATimeMakesTheSameRequest` in `gateway/rest`.
