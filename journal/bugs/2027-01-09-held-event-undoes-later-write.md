# A held event's mapping can keep a later write from having its event

**Found by** 2,500 random pairs of instances with and without a suspension, in the check of [held-event-fires-on-false-condition](2027-01-09-held-event-fires-on-false-condition.md).

**How it shows.** Two events wait for `n > 0`, and the first maps `n` to 0. It is set to 1 twice. Without a suspension both happen. With one, only the first does.

**Cause.** The event of the first write runs at the resumption, after both writes, and so its mapping has the last word.

**Open up to cluster version 3.** 954f2048 let every held event happen, and so gave this story its second event. But it gave it for a single write too. Against that, the present rule mends 88 of the pairs and breaks 9, all with two writes of one variable. In 169 pairs the jobs still differ, and only those 9 were read.
Each write's events would have to run with the variables of its own time, which has [the cost](2027-01-09-queued-input-sees-later-write.md) of hiding a later write from a whole path.

**Test.** `TestARepeatedWriteHasItsEventAlthoughAHeldOneChangesItsVariable` in `internal/shard/resumption_test.go` was expected to fail.

**Mended.** A suspended instance now takes its inputs as they come, under cluster version 4. No event is held, so each write is judged in its turn. `TestARepeatedWriteHasItsEventAlthoughAnEarlierOneChangesItsVariable` in `internal/shard` shows it.
