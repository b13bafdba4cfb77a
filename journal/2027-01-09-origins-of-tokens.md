# A token's time never goes back

**The problem.** All the waits of a run counted from the time of its input. But an input can be taken after a later one, as when a suspended child had queued it, and a token that then passes a join
could not have got there so early.

**The rule.** A token's origin is the latest time, and the joined past, of all that it has waited for (`process/origin.go`). It meets the others at a join, at the end of a scope or of a child, and at a message in the
inbox. At a conditional event it meets the write that triggers it. A token that a repair moves has that repair's. Waits, throws, calls and a child's result go by the origin of their token, also across a pause.

**Options.**

- *One clock for each family.* That loses signals. A suspended child has a result from time 1, a signal comes at 2, and an unrelated branch's job ends at 3. The wait behind the child is still owed the signal.
- *Origins in the journal.* They depend on the load, so the host keeps them in the instance's annex. A missing row means no later cause, so old instances need no conversion.

**Cost.** One small row is written for each token that comes to a join or ends in a subprocess before the last, and for each message that waits in an inbox.

**Not covered.** A join with several tokens on one flow counts from the latest of them, and so does a
multi-instance that its completion condition ends.
