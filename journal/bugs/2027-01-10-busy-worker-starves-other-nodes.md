# A busy worker never gets the jobs of other nodes

**Found by** an independent check.

**How it showed.** While instances on a worker's own node filled each of its polls, 16 of 24 instances got none of about 1,000 jobs, not even one with priority 100.

**Cause.** A node told others of its workers only if a poll waited, was not filled, or met a backlog or a priority. Fresh local jobs gave none of those reasons.

**Fix.** Every poll renews the demand of its node, and the special reasons are gone. See [the rule of dispatch](../2027-01-10-dispatch-rule.md).

**Cost.** A node whose polls are all filled now gossips once in 2 s for each type, as any other with workers does. No message is added for a job.

**Test.** `TestAFreeJobAndAWaitingWorkerMeetWithinABound` in the simulation.
