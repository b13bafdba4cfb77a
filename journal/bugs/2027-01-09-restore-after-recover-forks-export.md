# A restore after an accepted loss left the export with the wrong events

**Found by** the independent check of the operator's tools at 4b37015e.

**How it showed.** A recovery went back to before a backup, which was then restored. The export lacked 120 of 160 events, kept 120 that the cluster had not, and reported nothing.

**Cause.** The histories part at the commit that the recovery kept, which the restored shard cannot know.

**Fix.** A cursor carries the commit that each setback kept, and the feed goes back to the earliest that the two histories do not share.

**Test.** `TestACursorKnowsWhereItsHistoryLeftThatOfABackup`.

**Cost.** A cursor grows by a number for each setback.

**last-kept-too-late.** A search's position had no such numbers, so a reader that began at one was told of a loss, but with too late a `lastKept`. A position now ends as a cursor does, and the test tries both.
