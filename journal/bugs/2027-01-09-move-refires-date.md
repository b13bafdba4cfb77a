# move-refires-date

- **Found by** the independent check of modifications at 4b37015e, as a lead.
- **How it showed.** A token was moved out of an interrupting event subprocess that a date had started. The date fired again at once, and undid the move.
- **Cause.** The scope listens again, and set all its timers anew.
- **Fix.** A start event is left out if its date has passed, and it has fired in that scope or is that of the terminated event subprocess. At first only the latter was, which left the bug move-refires-other-dates.
- **A regression.** At first a scope kept only the events' ids, so a new date was dropped too. The independent check at aaa05cfd found that. It keeps the due times now; see `TestAMoveTellsADateThatHasFiredByItsDueTime`.
- **Tests.** `TestAMoveOutOfAnEventSubProcessDoesNotFireItsDateAgain` and `TestAMoveOutOfAnEventSubProcessFiresOnlyTheDatesThatAreStillOwed`.
- **Cost and limits.** A scope keeps the ids of those events, and an instance whose top scope has any gets no further bookmarks. A date that fired before the switch to cluster version 3 is not among them, because the snapshots of that time lack it.
