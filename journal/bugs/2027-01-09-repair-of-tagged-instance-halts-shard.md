# A repair of a suspended instance with tags halted its shard

**Found by** the independent check of the core at 954f2048. `41c8fb7b` does not have it.

**How it showed.** An instance that was started with tags or a runtime instruction was suspended, and queued a result. A repair whose token left an element then halted all three replicas.

**Cause.** To see whether the token's move ends the instance, the start options were asked about an event that had no element yet.

**Fix.** They are asked about the element (`internal/process/start_options.go`).

**Test.** `TestASuspendedInstanceWithStartOptionsCanBeRepaired` in `internal/shard/resumption_test.go` panics without the fix.

**Cost.** None.
