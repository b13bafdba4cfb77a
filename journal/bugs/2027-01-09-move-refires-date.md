# move-refires-date

- **Found by** the independent check of modifications at 4b37015e, as a lead.
- **How it showed.** A token was moved out of an interrupting event subprocess that a date had started. The date fired again at once, and undid the move.
- **Cause.** The scope listens again, and set all its timers anew.
- **Fix.** The start event of the terminated event subprocess is left out if its date has passed.
- **Test.** `TestAMoveOutOfAnEventSubProcessDoesNotFireItsDateAgain`.
- **Cost and limits.** The past dates of the scope's other event subprocesses still fire, even if they had before. The instance does not know whether they had, and leaving them out could lose a deadline.
