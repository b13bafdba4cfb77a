# token-at-join-unseen: nothing showed a token that waits at a join

**Found by.** The independent check of the console at `41c8fb7b`.

**How it showed.** An instance that was stuck at a parallel gateway had no wait and no element. No count or search showed the token, and `why` found nothing wrong.

**Cause.** Such a token is only a count in its scope, and every reader walked over tokens and waits.

**Fix.** `Instance.Joins` yields them. A read lists them in `joins`, and follows the model from the scope's other tokens to say whether each gateway can still open. They are a list of their own, because programs compare `waits` with the journal. They also count as the gateway's active tokens in the instance, the index and the statistics. A core of cluster version 2 lacks them in its sums, and is counted again when it is opened.

**Test.** `TestScenarios/joins`, `TestACoreOfVersion2GetsTheJoinsOfItsPagesCounted`, `TestTokensAtAJoinAreCountedFoundAndMoved` and `TestWhyBlamesAJoinThatCanNeverOpen`.

**Cost.** The index has a new format, and is rebuilt once. The total of a search for active element instances is a lower bound while it may cover such a gateway.

## The console's side

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** "Waits for" left out a token at a join.
- **Cause.** It showed only waits.
- **Fix.** It shows the instance's `joins` too, stuck ones first. Modify gets them from `elements`.
- **Test.** "a token that is stuck at a join" in console/test/offers.spec.ts.
- **Cost and limits.** None.
