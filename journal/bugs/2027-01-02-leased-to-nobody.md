# After a slow link, a pause or a partition, jobs were leased to nobody

**How it showed.** With 700 ms each way at a worker's node, 105 of 153 jobs were leased for an hour to polls that had been answered with no job.

**Cause.** A node gave a fetch up after a second, or at a lost frame, but the leader served it all the same.

**Fix.** Each fetch has a name, which its leases keep. A node that gives one up, or whose worker has left, repeats that name to the shard or its successors until it is answered. That ends exactly those leases, and voids the fetch if it comes later. A shard whose answers come too late gets up to 4 s, so a worker behind slow links is served too. A leader serves a call for jobs as it does a write, only once and only in the term that it names, and the router never repeats one that is in doubt. A replica forgets its leases when another leads.

**Test.** `TestNoJobIsLeasedToNobody` in `internal/testing/sim` fails without the fix, for slow links, lost replies and paused leaders. `TestAbandoningAFetchEndsItsLeasesAndNoOthers` covers the leader. Both original reproductions hold.

**Cost.** The call for jobs has new fields. A poll can be answered up to 4 s after its own timeout. If the node dies before it has named a fetch, those leases last as they do when a worker dies. A leader that returns after another no longer knows its earlier leases.

**Review.** An independent review found three holes in the simulation and on a leader, and mended them. A frame that the network repeated was served twice, and left up to a fifth of the jobs with nobody (`TestAFetchThatTheNetworkRepeatsIsServedOnce`); a leader that came back still had the leases of a fetch that had been named to its successor (`TestALeaderThatReturnsHasNoLeasesOfFetchesThatWereGivenUp`); and giving a fetch up ended a lease that a worker had renewed. Lost replies during splits and moves held over 30 seeds.
