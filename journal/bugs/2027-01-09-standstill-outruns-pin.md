# After a restore or a long outage, a suspended instance's message is deleted before its pin arrives

**Found by** the independent check of the operator's tools at 954f2048. It is a gap in the fix of [long-suspension-loses-message](2027-01-09-long-suspension-loses-message.md), and 41c8fb7b loses the message too.

**How it shows.** An instance is suspended, a job's result is queued, and the message for its next wait is published. A backup from then is restored after more than the dedup window. After the resumption, 30 of 30 instances waited for ever, with no note in their journals.

**Cause.** The pin and the deletion are both overdue, and the deletion comes first. The late pin still counted as made, so `MESSAGE_MAY_HAVE_BEEN_MISSED` was left out.

**Fix, in part.** Each sweep that pins has a deadline. Once one has missed it, no pin of that suspension spares a wait the note. So the loss shows, unless only the way between the two shards was down.

**An attempt.** "Try to delete no message just after a shard has stood still" (e9823e80) put each deletion off once, by a quarter of the window, if the shard had had no commit for half a window. The test below then passed.
But a shard cannot tell an outage from idleness that way, so idle shards kept messages and their ids beyond the window. `TestTheDeletionOfALaterMessageHidesNoOlderOne` and two of `TestScripts` failed for that, and it was reverted.
It also did nothing for an outage of only the instance's shard. A fix may well exist.

**Test.** `TestASuspendedInstanceKeepsItsMessagesWhileAllShardsStandStill` was expected to fail for the message. It requires the note, and failed for that without the fix.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. The message is taken at once, so there is no pin to renew. `TestASuspendedInstanceKeepsItsMessagesWhileAllShardsStandStill` in `internal/shard` shows it.
