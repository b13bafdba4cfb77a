# Keys for elements that are computed, and not stored

**Problem** (element-key-zero). Only scopes and elements with a job, a task, a child or an incident had a key. A waiting catch event showed 0, and could not be read or terminated by key.

**Options.** The last was chosen.

1. *Hand out a key at each activation.* An instance has seven that are free, and each further eight cost two rows. A shipment that is rerouted once would use all seven on its jobs and waits alone.
   Instances that are waiting already would keep the key 0.
2. *Hash the instance and the version,* as for variables. Finding the instance takes a scan of its slot, which a write must not need, and two elements could share a key.
3. *Pack the instance's block and the version into the key* (`schema/keys/element.go`). It is exact, needs no row and no event, and works for old journals.

The first layout assumed that a shard's counter is small. It leaves the version 23 bits on a new shard, and 15 after 16 million instances.
But a restore makes the counter jump by a large, random amount, and a restored backup showed keys of 0 again. So option 2 serves where the version does not fit.
An element that waits then gets a stored key, so only reads scan a slot. Of 80 million such instances, we estimate that about one pair shares keys.
A wait that an earlier build opened, and that has such a hashed key, can be read and terminated by it, but its variables cannot be set by it.

Message subscriptions and decision evaluations get their keys in the same way, from their own events.
