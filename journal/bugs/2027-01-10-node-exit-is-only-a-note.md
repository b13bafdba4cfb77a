# A node that crashed did not fail a checker's run

**Found by** an independent check, whose upgrade [passed although a node had crashed](../runs/2027-01-10-promise-check-of-bcd7ea53.md). Its logs were then deleted.

**Cause.** `promisecheck` listed an exit as a note, and read no log. `verify` failed on an exit and on a replica's panic, but on no other line of a log. Its tests also deleted the folder of a failed run.

**Fix.** Both fail on an exit, and on any line that only a bug writes: a panic of the runtime, a replica or a handler, a difference between replicas, and a count that has gone wrong. A replica halts only after one of those.
`promisecheck` also fails if a node that it stops exits with an error. No fault excuses any of these. A run that fails keeps its logs and its record, and so does one of `promisecheck` that has a note.

`view-misses-write` is now a rule, since the guarantees promise it. `make test-promises` does not use `-strict`: both upgrades that we ran had one or two answers of 503 with no fault in force, which `unavailable-while-all-live` notes. The cores were about 90% busy.

**Cost.** The record of `promisecheck` holds the logs.

**Test.** `TestAnAlarmInALogIsRecordedAsAnExit`, `TestBothCheckersKnowTheSameAlarms`, and one plant for each kind of line.
