# A request to an overfull instance was acknowledged before a wait that it led to

**How it showed.** In random models with a lowered limit on the load, a step opened a message wait although the model said that its input leads to none. That run was not kept.
Reading the code gave a case with the real limits that has the same symptom.

**Cause.** Beyond 55,000 active elements and waits, a message for a non-interrupting event stays in the inbox. Any path that makes room lets it begin its own path, which may open a wait.
That is harmless within one step, because the reply waits for each wait that the step has opened, and across a pause, for which `Instance.HeadsFor` looks at the inbox.
It did not look there while the path waited for a decision, or for a throw to return from the parent. The request was then acknowledged early, and a message that was published
next without a time to live could have missed the wait.

**Fix.** `HeadsFor` also looks at the inbox of an overfull instance that has such a wait. A call's end can make room too, so calls are followed once a process with a call has a non-interrupting message event that leads to a wait.

**Test.** `TestAnOverfullInstanceHeadsForTheWaitsOfTheMessagesInItsInbox` in `internal/process/overfull_test.go` uses the real limits, and fails without the fix.
So does `TestAModelListensAfterACallWhoseEndCanMakeRoomForAMessageInTheInbox` beside it. They test the prediction, not a lost publication.

**Cost.** While an overfull instance has such a message in its inbox, a request to it waits for all its pending decisions and throws. Beside an endless loop of decisions it [stays unknown](2027-01-02-endless-work-holds-reply.md), as it did beside one of scripts.
Deploying such a process makes the cluster [follow all calls](../../docs/guarantees.md), however small its instances are. A request that reaches a call then waits for the child's shard.

**Review.** A reviewer who did not write the fix saw its test fail without it, and kept it. The reviewer found the case of the call and the cost beside an endless loop by reading the code, and added the fix for the call.
A second reviewer saw that fix's test fail without it, and kept it. No model in `examples/` has a call, so none changes. That review found a further cost. Once such a process is deployed, the start of any other process
that loops through calls for ever, or whose child never reaches its end, [stays unknown](2027-01-02-endless-work-holds-reply.md), although it was acknowledged before. The same holds wherever calls are followed.
