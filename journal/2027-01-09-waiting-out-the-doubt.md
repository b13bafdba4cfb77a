# The sender waits out the doubt about the clocks

**The problem.** A client sees a wait on shard A, and sends a message without a time to live, or a signal, to shard B. Or it does the reverse. Nothing has passed between
the shards meanwhile, so only their clocks tell the two orders apart, and no round trip shows an offset below its own length.

**The rule.** B keeps a margin: the largest offset that cannot be ruled out (`state/margin.go`). What is sent counts as sent for that long, and its reply is held for twice that.

- Each envelope says how far its sender's recent round trips leave the offset open. That takes two round trips in a row, so one stall or election causes no margin.
- A leader also logs the round trip of its node's slowest link, from 10 ms. That covers shards which have sent nothing yet, as in an idle cluster.
- The margin lasts 10 to 20 s, is at most 750 ms, and is in the shard's rows, so a new leader has it.
- It is not granted to a start, to a wait in the slot of an instance that has had the message, or to a wait on the shard of the signal's name. Those may follow from what was sent.

**Options.** Counting every wait from the earliest possible time loses nothing, but gives wrong answers with good clocks. Backdating only the waits that a client had read
(`464569ad`) let a wait take an expired message after a change of leader.

**Cost.** A message whose time to live is at least the margin pays nothing. Other messages, and clients' signals, are acknowledged no sooner than twice the margin and 1 ms after they were
logged, and take no shortcut. On a sound network the margin is about one commit. Beside a link of 300 ms each way the reply takes 1.2 s, whichever shards it concerns. An idle shard beside a slow link logs one entry every 10 s.

## What is left

B must answer before it hears from A, or every such request would need every shard, against P9. Take two runs that are the same at B until its reply. In one the link is quick and the clocks agree. In the other the link has just
slowed down and A's clock is ahead by more than B's margin. B answers both alike, and afterwards A's envelope can be made the same for a wait that came before the message and for one that came after the reply. So one of the two is judged wrongly. That is
[a known issue](bugs/2027-01-09-sudden-delay-hides-clock.md).
