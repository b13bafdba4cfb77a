# A burst of signals that start their own throwers stands still

**How it showed.** A signal started a process, which threw the same signal with a counter until that was three. On three nodes, 2,000 instances of another process each began such a circle at once.
Within seconds nothing moved any more: 833 instances of the first process and 180 of the other stayed throttled, and the request that had set them off got 504 on every repeat. No fault was needed, and nothing was lost.

**Cause.** An instance is throttled while its shard has 128 thrown signals of that name on their way, and its process's starts are refused meanwhile. A thrown signal stays on its way until its starts are admitted.
So if the signal starts the throttled process, directly or through others, each waits for the other.

**Still open.** The same standstill is what bounds a circle that branches, whose instances would otherwise multiply for ever. Admitting these starts would give up that bound (P10), and a higher limit would only need a larger burst.
A fix must admit the starts of a circle that does not grow, and still refuse those of one that does.
One such fix was built, and undone. If a thrown signal started just one instance, that could throw the same name once in its first step without being throttled. On three nodes, the 2,000 circles then ended, and their request was acknowledged after 4 s.
But it mended only that shape: circles that wait before they throw, or go through several names, still stood still in the simulation, and a signal that starts several processes was not covered.
And it no longer slowed circles of that shape that never end. A burst of 2,000 ran 14,000 instances a second, whose journals use up the disk, while other throwers of the name on its shard stayed throttled. That is worse than the standstill.
An operator can delete the process's definition. All instances then ended within 5 s, but the waiting signals start nothing. Cancelling the instances was not enough, because those signals started new ones.

**Test.** `TestABurstOfSignalsThatStartTheirOwnThrowerComesToAnEnd` in `internal/testing/sim` is expected to fail.

**Cost.** None.

**Review.** None yet.

**Fixed on 8 January.** A cause now carries a small Bloom filter of the names in its chain, and an instance keeps the one with which a signal started it. A throw that closes a circle no longer gets its process's starts refused. Nor does any throw that a signal led to, once its outbox has taken nothing for two seconds, because two bursts can each wait for the other's starts before either has closed a circle.

That gives up the old bound, so there is a new one: after 8,192 throws that close a circle while the name stays throttled, such runs end in `RUN_TOO_LONG`. A count was chosen over a time, so that an outage of the name's shard raises no incident. A limit on the depth was rejected, because a circle that branches widely never gets deep. A finite burst that is large enough gets the incidents too, and they can be resolved.

The simulation test now passes with 1,000 circles, also through a timer and through two names, which the earlier fix did not mend. `TestACircleThatBranchesIsAcknowledgedAndEndsInIncidents` covers the bound.
