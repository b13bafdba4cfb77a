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

B must answer without hearing from A, or such a request would need every shard, against P9. So it answers after some time W, however we choose that. Take two runs in which A has long been silent, and its link takes longer than W.
In one the clocks agree, and the wait's cause comes just after the reply. In the other A's clocks have always been ahead by more than W, the cause comes just before the message, and the link's two directions make up for the offset.
Both shards see the same in both, so one is judged wrongly. A larger margin only moves that limit. Within the margin, and between nodes that are in touch, [a step of the clocks is allowed for](bugs/2027-01-09-sudden-delay-hides-clock.md).
