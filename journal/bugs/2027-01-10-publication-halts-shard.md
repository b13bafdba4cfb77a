# One publication halted its shard

**How it showed.** An independent check sent random requests, and then a publication with the same number as `Record` and as `Input`. All three replicas halted on "unreadable row".

**Cause.** One family of rows held a marker byte, a definition's key or a `TakenInput`, under a number that the sender chooses. Each reader expected one of the three.

**Fix.** All rows of that family are read as one type, `note`, by a function that knows every form. That changes no entry which did not panic, so `millrace-v4` has it too.
There a collision still lets one note overwrite another. So cluster version 5 gives `TakenInput` a family of its own, and looks in the old one only for what version 4 has left.

**Cost.** A connector's message reads one more absent row for each mark of its input.

**Test.** `TestMarksThatCollideStopNoShard` and `TestARecordWithTheMarkOfItsInputDoesNotHideThatInput` in `internal/shard`.
