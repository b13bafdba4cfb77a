# console-calls-shards-leaderless

- **Found by** [a run with many shards](../2027-01-08-many-shards.md).
- **How it showed.** Shards that answered were shown without a leader.
- **Cause.** A node that missed the survey's 600 ms counted as leading nothing.
- **Fix.** Its shards have `leaderUnknown`, and the console says "No report".
- **Test.** `TestTheShardsOfANodeThatIsLateAreNotCalledLeaderless`, and console/test/truth.spec.ts.
- **Cost and limits.** A node that was silent already when the survey began still counts as down.
