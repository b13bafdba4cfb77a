# A halt in a child's first step blames nobody

An independent check of `7db3989f` found this on real nodes. Its report follows, with the lines and script names of that time.

**Promise:** O15. **Script:** `halt_blames_nobody.py`. It showed in 2 of 2 runs.

A timer leads one parent to a call, and the child panics. The status asks for a mended build. Setting the parent aside brings the shard back at once, but no node names it.

**Cause, from reading.** A batch of timers has no identity, and `Blank` clears `LastUsed` (`internal/shard/instances/journal.go:277`).

**Fix.** Report the root of the call tree whose turn it is, and the definition.

**What was done.** A panic now blames the instance whose step was running, even before it is stored, and [puts it in quarantine](../2027-01-10-quarantine.md). The case `child` of `TestAPanicInAStepCostsOnlyItsInstancesAndLosesNoInput` shows it.
