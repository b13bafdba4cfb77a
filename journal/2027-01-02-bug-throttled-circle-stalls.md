# A burst of signals that start their own throwers stands still

**How it showed.** A signal started a process, which threw the same signal with a counter until that was three. On three nodes, 2,000 instances of another process each began such a circle at once.
Within seconds nothing moved any more: 833 instances of the first process and 180 of the other stayed throttled, and the request that had set them off got 504 on every repeat. No fault was needed, and nothing was lost.

**Cause.** An instance is throttled while its shard has 128 thrown signals of that name on their way, and its process's starts are refused meanwhile. A thrown signal stays on its way until its starts are admitted.
So if the signal starts the throttled process, directly or through others, each waits for the other.

**Fix.** The same standstill is what bounds a circle that branches (P10), so only a throw that adds nothing is spared. If a thrown signal starts just one instance, that may throw the same name once in its first step, which takes the first signal's place in the outbox (`freeThrow` in `internal/shard/signal_throw.go`).
A signal from another shard has no such place to pass on, so its starts wait while the name's shard has 256 on their way. Its deliveries do not wait.
On three nodes, the 2,000 circles now end, and their request is acknowledged after 4 s. Circles that branch, by two throws or by two processes, stood still at 226 and 460 instances of a process, and other timers were at most 10 ms late.

**Still open.** A burst still stands still if its circle waits before it throws, goes through several names, or has a signal that starts several processes. The first two were seen in the simulation with the fix in place.
The rule does not carry over to them, because the first signal has left the outbox by then, or is in another name's. A loop elsewhere could then fill that outbox without bound. No rule for these circles was built.
An operator can delete the process's definition. All instances then ended within 5 s, but the waiting signals start nothing. Cancelling the instances was not enough, because those signals started new ones.

**Test.** `TestABurstOfSignalsThatStartTheirOwnThrowerComesToAnEnd` in `internal/testing/sim` fails without the fix, and `TestABurstOfCirclesThatWaitBeforeTheyThrowComesToAnEnd` is expected to fail.
`TestFreeThrowsDoNotFillAnOutbox` in `internal/shard` fails if a second throw or a second instance is spared, or without the bound of 256.

**Cost.** Throttling no longer slows such circles if they never end. Only their process's share of the shard does, so their ended instances use up disk faster, and other throwers of that name on the name's shard stay throttled meanwhile.
On three nodes, a burst of 2,000 endless circles ran 14,000 instances a second, where 50 had run about 400 before. Memory levelled off at 0.5 GB, no other start was refused, and other timers were at most 20 ms late. A new version without the start event stopped them at once.
A thrown signal with starts that comes from another shard counts up to 256 rows.

**Review.** None yet.
