# A deposed leader handed out the jobs of cancelled instances

**Found by** the independent checks of replication and of the clients at 41c8fb7b.

**How it showed.** A leader was cut off or paused, and its successor acknowledged suspensions, cancellations and completions. Polls that were sent to the former leader after that still got those jobs.

**Cause.** A call for jobs went straight to the apply loop, without the confirmation of the lead that a read gets. So did the question for the state of a backup.

**Fix.** Every answer from a group's state is now either logged or goes through the queue of reads. That covers polls and job streams, which fetch in the same way. Only pings and refusals that store nothing are still answered at once.

**Test.** `TestADeposedLeaderHandsOutNoJobs` in `internal/testing/sim` fails without the fix.

**Cost.** A fetch of jobs waits for the next batch and for one round trip to a follower. A leader without a majority hands out nothing.

With the new timing, the jitter in `TestAFetchThatTheNetworkRepeatsIsServedOnce` made a leader pass the lead on in 2 of 60 runs, which ends its leases by contract. That test now allows a job to go to a second worker only if its shard's term has changed.
