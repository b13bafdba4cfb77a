# A timer ends a late wait that has yet to collect its signal

**Found by.** Seed 5633 of `TestEachInputReachesJustTheWaitsThatItsTimeAllows`, which does not excuse it.

**How it showed.** A suspended instance queued the input that leads to a signal wait, and the signal followed. At the resumption, the shard of its name was cut off. An overdue timer ended the wait.

**Cause.** The instance's shard had no subscriber for that name, so only the name's shard has the signal. A timer [passes a shard that is silent](../2027-01-09-only-silence-is-passed.md) after a second.

**Open up to cluster version 3.** Take two runs that differ only in whether the signal was sent. They are the same on the instance's shard until the outage ends, since a signal involves no shard without subscribers (P9). In the run without it, P5 has the timer fire within 5 s. So it fires in the other too.
To register a suspended instance's names beforehand would make each signal wait for a shard that has no subscriber, which P9 forbids, and a name can be computed from a later input.
To keep the timer waiting would make it depend on the name's shard, for as long as that is down. So no fix keeps P3, P5 and P9 together.

**Test.** `TestATimerDoesNotPassTheSignalOfALateWaitInAnOutage` in `internal/shard/overtaken_test.go` was expected to fail.

**Mended.** The argument above keeps P5 and gives up P3, against the order that puts safety first. Under cluster version 4 [no timer passes such a wait](../2027-01-10-no-timeout-on-safety.md). What remains is a delay, [timer-waits-for-signal-shard](2027-01-10-timer-waits-for-signal-shard.md). `TestATimerDoesNotPassTheSignalOfATokenThatAnOutageHasDelayed` in `internal/shard` shows it.
