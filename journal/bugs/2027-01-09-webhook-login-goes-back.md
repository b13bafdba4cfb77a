# A webhook went back to a replaced password

**Found by** the independent check of the edges at 41c8fb7b.

**How it showed.** The old password worked again once the version that replaced it was deleted, or had no instances.

**Cause.** Only versions that were served had a say, with the latest first.

**Fix.** The newest version with the id decides, unless it is deleted and has no instances.

**Test.** `TestAKeyThatWasReplacedStaysSoUntilItsSuccessorIsGone`.

**Cost.** After such a deletion, or a start of `connect`, that id waits for one census of all shards.
