# Keys for elements that are computed, and not stored

**Problem** (element-key-zero). Only scopes and elements with a job, a task, a child or an incident had a key. A waiting catch event showed 0, and could not be read or terminated by key.

**Options.** Only the last was built.

1. *Hand out a key at each activation.* An instance has seven that are free, and each further eight cost two rows. A shipment that is rerouted once would use all seven on its jobs and waits alone.
   Instances that are waiting already would keep the key 0.
2. *Hash the instance and the version,* as for variables. Finding the instance takes a scan of its slot, which a write must not need, and two elements could share a key.
3. *Pack the instance's block and the version into the key* (`schema/keys/element.go`). It is exact, needs no row and no event, and works for old journals.

The first layout assumed that a shard's counter is small. But a restore adds 2^34 to it, so the block is now packed as two numbers.
The version has 23 bits on a new shard, 15 after 16 million instances, and 5 to 11 fewer after losses or restores. Where it does not fit, an element that waits gets a stored key, and one that is only passed shows 0.
So does a wait that an earlier build opened that deep in a journal.

Message subscriptions and decision evaluations get their keys in the same way, from their own events.
