# A call that one wait declined never reached the later wait that it was for

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** Two successive waits shared a message, and differed in their conditions. The call for the second came first, got 200, and was never taken.

**Cause.** An instance is offered nothing from before the last message that it took, or that started it.

**Fix.** That place is not noted if the wait has declined a message that another element of its model could take, or if the start has passed one that is for a wait.

**Test.** `TestACallThatOneWaitDeclinesReachesALaterOneInOrder` and `TestACallForAWaitMayComeBeforeTheCallThatStartsItsInstance`.

**Cost.** [One more offer](2027-01-09-loop-declines-siblings-anew.md) for each turn of a loop, while such messages are buffered.
