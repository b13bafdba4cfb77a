# A signal has its turn before a late timer, and the wait behind that misses it

**Fixed.** Found by an [independent check](../runs/2027-01-10-check-of-suspension.md), on six real nodes. It is what remains of [late-timer-expires-message](2027-01-10-late-timer-expires-message.md), where a46fcb10 gives the signal to no wait behind a late timer.

**How it shows.** A non-interrupting cycle, due after 7 and 14 s, leads to a signal wait. The instance's shard is down from 2 to 24 s, and the signal is acknowledged at 17 s.
Without the outage both waits get it. With it only the first does, and the second waits on without a note.

**Cause.** A signal is one input of an instance, and reaches the waits that this has in its turn. The first wait collects it, and it then goes ahead of the second occurrence, although that was due before it was sent.
The instance's mark keeps the second wait from collecting it again. By the code, the same follows if the first wait was open all along, because `fire` gives an instance its signals before a timer.

**Fix.** When a signal is next in a family, the timers that count from its sending or earlier join the queue ahead of it, at their own times, until none is left (`shard/calltrees/late_timers.go`).
They are then ordinary inputs, so the bound on one entry, the waits for mailboxes and the patience of timers need nothing new. One place serves both a fan-out and a collected signal.
A thrown signal counts from its cause if that is earlier. A deadline that was due before the signal was sent now wins against it, as it does without the outage.

**Options that were not built.**

- A second turn for the signal would break the rule that it is one input, on which the marks rest.
- Firing the timers inside the delivery cannot stop for a wait that one of them opens, and leaves out collected signals.
- Ordering the queue by `Signal.SentAt` does not help, since a timer that has not been served is not in the queue, and the next occurrence of a cycle does not exist yet.

**What remains.**

- A cycle that is far behind must not hold up an acknowledgement or a cancellation. So after 16,384 timers, or at the bound on the work ahead of an impatient input, the signal goes first.
  Its first wait then shows `SIGNAL_MAY_HAVE_BEEN_MISSED`.
- A timer never fires early, so one whose due time has not surely passed on its own shard does not go first.

**Hidden timers.** The first fix searched a family with children by the first 64 rows of each of its two lists, which are in other orders than the one that matters here. Three ways to hide a timer followed, and each lost a signal without a note:

- 64 timers that were resumed or set for the past after the signal was sent stood before an overdue one. In a test, 1 of 2 waits got the signal.
- The timers of an earlier release were not listed until a sweep had come to them. In a test, 1 of 3 waits got it.
- By the code, a timer that was due in the very millisecond of the signal and had joined the queue behind it was in neither list.

The search is now exact. A family lists every open timer by the time from which it counts, so the first rows are the answer (`shard/timers/before_signal.go`).
An old family's upgrade, which visits all members in bounded pieces before the family does anything else, writes the lists. That replaces the sweep of old timers.
Where the search cannot tell, because the upgrade is under way or it has met rows of a member that was set aside, the signal waits in its own family's queue. Each such turn makes progress.

Searching on past the 64 rows would have left a step's cost unbounded, or needed a cursor. Letting the 64 timers fire first would have let a deadline win against a signal that was sent before its resumption.
Waiting for the sweep would have held every old family's signals for the whole shard. The price of the list is one more small row for each timer of a process that has calls or is a child in a family; its time was not measured.

**Cost.** A lone instance looks through the waits that it has loaded anyway. A family with children needs a scan, which took 24% of the profile of `BenchmarkBroadcast` with a far timer and a child (907 ms for 20,000 subscribers).
So the shard first asks whether any of its timers is due at all (556 ms, beside 559 ms without a child; single runs on a busy machine). The search then has no sample in either profile of 7 s.
The scan remains for a signal that was sent after the due time of any timer that the shard has yet to fire.

**Tests.** `TestLateTimersDoNotChangeWhichWaitGetsWhichSignal` plays a random story with punctual and with late timers, and compares which wait has had which signal. Without the fix, 129 of 300 seeds fail.
Its first form also delayed the deliveries, and failed with the fix too: a signal that is not yet acknowledged may reach a later wait. `late_timer_test.go` also has the case above, the bound, and 5,000 timers in bounded entries.
`hidden_timer_test.go` has the hidden timers. The first form of its test of 64 rows passed without the fix, because the signal reached an open wait before the resumption. It takes a signal that is collected afterwards.
