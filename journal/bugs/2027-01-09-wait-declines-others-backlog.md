# A wait declines another group's backlog one message at a time

**Found by** the independent check of the connectors at 0a9e454c.

**How it showed.** With 1,500 records of one key buffered for two groups, the request that opened the wait got 504, and the records took 11 s instead of 0.1 s. Nothing was lost. 5a76a3cc had caused that.

**Cause.** Each group now stores its own copy, and each foreign one costs an offer and its refusal.

**Fix.** A wait that has declined a message is offered runs, and passes over all in a run that are not for it, also between those
that it takes. A filter in the mailbox was weighed, but the instance must see each copy, in case it is migrated to that process.

**Test.** `TestAWaitPassesOverTheCopiesForAnotherProcessInFewCommits` and `TestAWaitTakesItsOwnAmongOthersCopiesInFewCommits`, which took
407 and 2,005 commits before. `TestWhatOneInstancePassesOverReachesAnotherInOrder` mixes the kinds of wait.

**Cost.** A wait that takes one message may be sent a run in vain.
