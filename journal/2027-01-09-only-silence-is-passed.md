# Only silence is passed

**The problem.** A timer waited one second for all the unconfirmed waits ahead of it together. That bound was meant for outages, but it also cut off
the acknowledged messages that a healthy mailbox was still handing over.

**The rule.** A timer or a cancellation passes a wait only once that wait's mailbox has been silent for a second (`families/patience.go`). It still waits
only for the messages that were stored before it became an input.

- *Answers count, and not progress.* A thousand resumed instances may share a key, and most then get no offer for seconds.
- *Silence is passed on.* A mailbox whose own offer has had no answer for a second says so, and that does not count as an answer. Otherwise an instance on a dead shard would stop
  the timers of all others on its key.
- *A shard's own outage is no silence.* While answers have been coming, the family looks after half a second, and counts the other half from when it did look.
- *Silences do not add up.* A new question to the slot that was just passed gets no time, nor does any after two silences. So dead shards delay a timer by at most 2 s.
  After those two, a healthy mailbox can be passed before its first answer. The journal then says so, and the claim goes to the next wait.

## The conflict with the 5 s of a timer

A suspension can collect any number n of acknowledged messages, and each takes a step that costs some c > 0. P2 puts them all before a deadline that falls due later,
because that deadline may end the instance. So the timer fires no sooner than n·c after the resumption, which exceeds 5 s for some n. To refuse messages beyond some n would not help,
since the wait that will take them need not exist yet, and its mailbox cannot know of it. An incident would not deliver them. Safety comes first, so the timer is
[late](bugs/2027-01-09-backlog-delays-timer.md).
