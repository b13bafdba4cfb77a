# A cause names its past

**The problem.** A late wait counts as open from its cause's effective time, and collects the signals that were sent since then.
Some of those have caused it. The code told them apart by a guess, that a signal for which a reply was held cannot be a cause, and
remembered only the last message of a chain. One signal then ended 144,829 calls of a loop.

**The rule.** A cause carries the keys of the signals, and of the messages without a time to live, that led to it (`state.Past`). Taking an
input joins its past with that of the wait. No wait and no start gets anything from its past. The two kinds of retained signal, the second
cursor of `MissedSignals` and the mark of a started instance are gone.

**Options.**

- *The highest key of each name.* Signals can arrive out of order, so that loses some.
- *Marks for each family.* Siblings must each get a signal, and spread children are other families.
- *A list.* It must be bounded, so it has the latest 16 of each kind. Earlier signals are summed up by a filter of their names and the last
  of their moments. A late wait passes over a signal within that summary only if its effective time is no later than the wait's own. Such a
  signal was both caused and sent before the wait's causes, so it is not owed. Without that condition a chain of 150 throws loses one.

A message with a time to live is not listed, since it may reach a wait that it has caused. So an ordinary message now costs its next wait
less than before, which needs no row. A wait passes its past on only to an input of the next 10 s, so a slow loop carries one entry.

**A clock that stands still.** An effective time is now a moment, with a serial. In a sandbox that serial is also stored with each message, wait
and envelope, so the order of the log decides there what the clock decides on a node.

**Cost.** At most about 550 bytes in a cause, and one more read of its subscription for each delivery of a signal.

**Old rows.** A cause from format 3 has no signals in its past. A run that was suspended or late at the upgrade can therefore take the signal that caused it once more.
