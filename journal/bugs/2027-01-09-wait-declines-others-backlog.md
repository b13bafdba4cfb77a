# A wait declines another group's backlog one message at a time

**Found by** the independent check of the connectors at 0a9e454c.

**How it showed.** With 1,500 records of one key buffered for two groups, the request that opened the wait got 504, and the records took 11 s instead of 0.1 s. Nothing was lost. 5a76a3cc had caused that.

**Cause.** Each group now stores its own copy, and each foreign one costs an offer and its refusal.

**Fix.** None has been tried. The wait could decline a whole run of an offer's messages.

**Test.** `TestAWaitPassesOverTheCopiesForAnotherProcessInFewCommits`, which is expected to fail.

**Cost.** None.
