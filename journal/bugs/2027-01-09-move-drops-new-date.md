# move-drops-new-date

- **Found by** the independent check of the fixes to models at aaa05cfd, in that of [move-refires-date](2027-01-09-move-refires-date.md).
- **How it showed.** A move dropped a date that had never fired, because an earlier date of the same event had.
- **Cause.** A scope remembered only which events had fired.
- **Fix.** It goes by their due times.
- **Test.** `TestAMoveTellsADateThatHasFiredByItsDueTime`.
- **Cost.** None beyond the earlier fix.
