# One item's timer fired the other items' deadlines ahead of their messages

**Found by** the independent check of the core at 7f921593. `41c8fb7b` has it too.

**How it showed.** Four items of a parallel multi-instance each waited for a message of their own or a deadline. Three got their messages during a suspension, before the deadline.
After the resumption, 7 of 8 instances had an item that took the deadline all the same. It also happened without a suspension, if the deadline had passed when the items began.

**Cause.** A timer's turn fires all the overdue timers of its family that were due earlier. Whether an unconfirmed wait blocks the turn was asked only for the item of the timer whose turn it was.

**Fix.** A turn takes the path of each timer that it is about to fire, and joins the family's queue if that one is blocked (`internal/shard/timers/timer.go`).

**Test.** `TestOneItemsTurnFiresNoDeadlineAheadOfAnotherItemsMessage` in `internal/shard/timer_items_test.go` fails without the fix.

**Cost.** A timer now also waits for the mailboxes of the items whose timers were due before it. That is one round trip, or a second if such a mailbox is silent.
