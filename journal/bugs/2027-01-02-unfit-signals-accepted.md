# A signal was accepted although its deliveries could not be made in 5 s

**How it showed.** A signal for 6,000 subscribers that each run a costly script reached another process's subscribers after 53 s. Behind 9,000 copies of a thrown signal of 100 KB, it took 34 s.

**Cause.** A delivery ran the whole step that follows it, and deliveries went by the instances' age, whatever their process.

**Fix.** A delivery that is half a second behind has a fixed cost on average: costly steps after it are postponed to their process's queue of pauses (`shard/state/budget.go`). The acknowledgement waits for them as for any pause, and
they count towards the backlog for which further signals of that name are refused. A process whose deliveries are costly by their bytes is passed over after a quota, and served in later passes (`shard/signals/fanout.go`).
A wide signal is refused while the deliveries that other names owe on its name's shard would keep it past 4 s.

Since 2027-01-09, a client's signal gets 413 if one shard reports over 700,000 subscribers. That had been rejected because no repeat can succeed until nodes are added, which splits the shard. But the contract puts the 5 s before going on without an operator.
One core took 5.8 s for 501,000 subscribers, and a signal for a million is now refused. The limit is no lower because a count can be a third too high, and 500,000 must be reachable. So from about 450,000, or fewer on slow or cold nodes, a signal is still accepted and late.
`TestASignalIsRefusedWhileOneShardHasTooManySubscribersToReachInTime` fails without the rule.

**Still open.** The copying itself can take over 5 s, and then makes that process's own deliveries late. A client gets 413 for such variables, but a thrower has moved on before the name's shard has counted the subscribers.
Nor is a signal refused for other names' signals that have not reached its name's shard.
Signals that outran one instance waited in its family's queue for over 9 s. The time that a client's signal has waited there now counts once its turn comes, so a family that is blocked gets nothing refused (`TestSignalsThatOutrunAnInstanceAreRefusedOrArriveInTime`).
It counts for at most 100 ms for each input that is still queued, or a single signal that an outage had held up would get its name refused.
Thrown signals do not count. When they did, a circle within one instance had its own throws refused, and its request was not answered in 30 s.

For a thrown signal with too many subscribers, this is the contract's third conflict. The thrower and the subscribers may all have been started before a job's result gave them the name, so nothing could be refused, and P3 owes the signal to each.
Large variables are no such conflict. The bottleneck there is that each subscriber's journal gets its own copy, at about 32 MB a second for a shard. Three ways to close the rest have been weighed, and none was built.

| Design | Why not |
|---|---|
| An incident at the throw, judged by the subscribers on the thrower's own shard | Every process's subscribers would get nothing until an operator acts, where now only the heavy one's are late. |
| Refusing the starts that would add subscribers to a full name | It would cap a healthy population for a signal that may never come, and running instances open waits too. |
| One copy for each shard, to which the journals refer | It would cure large variables. But replay, splits, erasure and backups all take a journal to be whole by itself. |

**Test.** `TestASignalArrivesInTimeWhateverTheStepsAfterItCost` and `TestCopyingALargeSignalToOneProcessDoesNotDelayAnother` in `internal/shard/step_allowance_test.go` fail without the fix, and so does
`TestAWideSignalIsRefusedWhileOtherNamesOweTooMuch`. The other process now has the first signal after 1.7 s, and the second after 0.1 s by its journals. The start that throws it gets 504, because it waits for all the copies.
`TestAThrownSignalWithLargeVariablesArrivesInTime` in `internal/shard/known_issues_test.go` is expected to fail.

**Cost.** A postponed instance is loaded and written once more, and its journal shows the pause. A subscription has four more bytes.

**Review.** An independent review ran both reproductions. The one with the thrown signal still reports 7.3 s, because it looks at the subscribers only after the start has had its 504. With the start sent in the background, the other process had the signal after 0.8 s.
On 2027-01-08 both reproductions got that 504 first, and reported 7.3 and 8.9 s.
One more run of each on busy cores was judged by the journals instead, those of the other process and a sample of the heavy one's that included the youngest. With costly steps, the other process had the signal after 0.15 s and the heavy one
after 0.64 s, so only the acknowledgement waits there. With the thrown 100 KB, it was 0.05 s and 9.9 s, which is the part that is still open.
