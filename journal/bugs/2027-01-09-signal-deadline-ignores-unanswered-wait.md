# A rule ignored a partition between an instance and its unanswered wait

- **Found by** the independent review of the checks at 41c8fb7b, in `verify --nodes 5 --duration 12m --schedule aimed --seed 96014`.
- **Showed as** a violation of `signal-within-5s`. The instance's inputs queued behind a message wait, whose shard had a majority on the other side of a partition.
- **Cause:** the rule asked whether all shards were live, and not whether those two were linked.
- **Fix:** `isOverdue` decides for all three rules about a signal's deadline. Behind an unanswered wait, the 5 s begin when its shard is in touch with the instance's.
  The other users of `openBy` and `everyUp` were read and left. They judge a wait from its cause, as P2 says, or already ask for a connected cluster or an acknowledged request.
- **Test:** `TestOnlyTheShardOfAnUnansweredWaitExcusesALateSignal` has two sound records and six planted violations. The run's own record was not judged again.
