# A build replays the log of an unreleased build under other rules

**How it showed.** The rules change many times before a cluster version is released. A later build took such a folder for its own,
replayed the log, and got other rows than the clients had been told of. The manual only warned of it.

**Cause.** A folder and a frame named their cluster version, and nothing else.

**Fix.** They also name `record.RulesRevision`. The fixed log holds the revision under which it was recorded, and cannot be renewed
without a higher one. So a change of the rules that the fixed log notices cannot land without a new revision.

**Options that lost.** A hash of the sources would also refuse data after the edit of a comment, and a release could never be
patched. A hash of the fixed log needs no care at all, but takes four bytes in each frame instead of one. A revision in each
log entry would stop a replica only after the node had begun to write.

**What is left.** The unreleased builds of version 3 wrote no name or revision. Between 954f2048 and a46fcb10, no format
of the log, the store or the catalog changed, and the only new fields are optional ones. So a folder need not show which of them wrote it, and a rule
that refused the one would refuse the release's data too. That was read from the two commits, and not tried.

**Test.** `TestDataOfAnotherRevisionOfTheRulesIsRefusedUnchanged`, and `TestForeignFramesLeaveNoTrace`.

**Cost.** One byte in each direct frame.
