# An explanation hides a dead worker

**Found by.** An independent check of 7db3989f. It found no fault, and advised a change of a limit of which 1 in 50 was in use.

**Cause.** A lease counted as a sign of a worker, and any limit was named as the remedy.

**Fix.** A type is unserved once its jobs have waited a minute without a poll, whatever is held. The finding gives the last poll and the number held, and advises on a `maxActive` only if that is reached. The time before an election counts for a minute at most.

**Cost.** A worker that has no room for a minute while jobs wait is reported too, and the advice names both causes.

**Test.** `console/test/explain.spec.ts` and `TestWhyMissesAStreamThatHasDiedWithAJob`.
