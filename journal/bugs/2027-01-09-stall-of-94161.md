# All nodes on one host once stalled for 25 s

**Found by** [the promise check](../runs/2027-01-08-promise-check.md) with seed 94161. Timers and answers were late, and the script's own unmounting stalled too, which points to the host's disk.

**Still open.** It has not come back, so its cause is not proved and it has no test.

**Change.** `verify` recorded only syncs of a second or more, so a disk that was merely very slow left no trace. Every local run now records the times of all its probe's syncs, summed over 5 s, and reports the worst mean. They excuse nothing.
`TestSlowSyncsAreRecordedAlthoughNoneIsAStall` in `internal/tools/verify/faults` shows that.
