# After `recover`, an error or an escalation that was on its way to a parent could wait for ever

**How it showed.** In a random run of three shards, with random models, repairs and accepted losses. A child stayed at its throw event, with no incident. Requests to it, and to a parent whose call was unconfirmed, were not acknowledged.

**Cause.** The throw, or the answer that nobody catches it, had been confirmed and was then lost. The repair after a loss asked again about calls and message waits, but not about throws. A parent also ignored a throw whose call it had forgotten, or that had the id of an earlier, forgotten throw.

**Fix.** After a loss, each waiting thrower reads from its journal what it threw, and throws it again under the number of that loss (`throwAgain` in `internal/shard/loss_repair.go`). A parent's receipt says what it did with a throw, so it passes it on or answers once more for each loss, and does not catch it twice (`giveToParent` in `internal/shard/call_throw.go`). The throw of a child that runs on without a call comes back as uncaught (`disown`).

**Test.** These tests in `internal/shard/loss_repair_test.go` fail without the fix: `TestAThrowWhoseAnswerIsLostGoesOn`, `TestAThrowIsCaughtOnceAndGoesOnWhateverPartOfItsWayIsLost`, `TestAJobsErrorThatItsParentHasLostIsThrownAgainWithItsVariables`, `TestAThrowWithTheIDOfAForgottenOneIsCaughtIfItIsAnother` and `TestAThrowAfterALossGoesOnIfItsCallIsForgottenAndNotIfThatIsCancelled`.

**Cost.** A throw's receipt and its answer now hold its code. A catch that the parent loses after the thrower has gone on is among the lost writes. A thrower that has gone back, and throws the same code under the same id, counts as repeating its throw, whatever the variables.

**Review.** All five tests fail without the fix. Without a loss, every throw has the number zero, so a receipt stops each repeat as before and `disown` sends nothing. The receipt is now written after the catch, which is safe because only a later sweep deletes an instance's rows.
Two assertions held in all the tests of `internal/shard`, and in some 250 random runs with migrations, suspensions and splits: until a loss, an answer has the code of its wait, and the event before a throw's wait is one that `throwAgain` can read. No flaw was found. A split during the repair was not tried.
