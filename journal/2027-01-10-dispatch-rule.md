# A free job and a waiting worker meet within a bound

2027-01-10. Current.

## The problem

Five bugs had one shape. Something that a job or a poll depended on lapsed on a timer while it was in use: a type's state, a node's demand, a permit, or a limit's counts.

## The rule

Nothing lapses while it is in use. Each poll renews its node's demand. A type's state stays while it has a fetch or asks for a permit. A draw renews its permit.
Counts stay while the type has a `maxActive`. `TestAFreeJobAndAWaitingWorkerMeetWithinABound` draws workers, limits, delays and faults, beside instances that always have another job.

## Options

**Demand.** Earlier fixes each added a reason to announce it: a poll that was not filled, a backlog, a priority, a tenant without sources. Announcing it for every poll removes them all, and a field of the reply.
It adds no hint for a job, because a node that is polled steadily keeps its own shards' hints as before. `TestJobsStayOnANodeWhoseWorkerKeepsPolling` still finds fewer than 0.02 for each.

**A worker that returns after its demand has lapsed.**

| Option | Verdict |
|---|---|
| Keep the demand for as long as the worker's leases last | Not built. Hints would go for hours to nodes without workers, and a first poll would still miss urgent jobs. |
| Listen for 100 ms and a round trip | A worker that sends each poll to another of 24 nodes waited 35 ms for a job on average, where the test allows 25. |
| **Listen for 30 ms, two round trips and two batch intervals** | Chosen. That worker waits 19 ms. In a cluster of hundreds of nodes the most distant shards may answer later, which was not measured. |

**Permits over long links.**

| Option | Verdict |
|---|---|
| A life that follows the measured times | Not built. A new owner must wait out the longest life that an earlier one may have granted, so every failover would pause the type for that long. |
| Take a new permit for the jobs in hand | Not built. Under `maxActive` those jobs fill the room that the permit needs. |
| **Renew the permit while its draw lasts** | Chosen. The pause after a failover stays at 3 s, and a draw of under 250 ms sends nothing more. |
