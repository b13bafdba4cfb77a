# Priority, fairness, limits and fenced leases

## The problem

A carrier allows 50 calls a second. The REST connector made up to 802, and left 1,650 incidents for 2,100 parcels. A
worker that paced itself kept the limit, but premium parcels then waited 43 s behind one big customer, and two such
workers made 98 calls a second.

## Where the features meet

This was written before the code.

| With | Priority and fairness key | Limit | Fenced lease | Retry-After |
|---|---|---|---|---|
| a suspension | The job leaves its queue and returns to the same place. Its priority can be changed meanwhile. | A withheld job needs no permit. One that a worker holds still counts as active. | The token stays valid. | The back-off is an ordinary one, and ends after the resumption. |
| a migration | The job keeps both, as it keeps its type. Later jobs use the new model. | It goes by the job's type, which stays. | The token stays valid. | The back-off goes on. |
| a split | The rows go with their instances. Each successor begins its round anew. | The successor that has the type's slot is a new owner. Counts of leases go by slots, so they divide. | The token is in the journal. | Nothing changes. |
| a failover | The order is stored. Only the position in the round is lost. | A new owner grants nothing until all earlier permits are over, and counts the leases anew. Leases that die with a leader no longer count. | The token stays valid until the job is handed out again. | Nothing changes. |
| a restore | The order is stored. | Limits are in the catalog, and come back with it. | Tokens are random, so one from after the backup matches nothing. | Nothing changes. |
| a batch operation | A retry keeps both. A modification creates a new job, which evaluates them again. | Jobs that a batch releases wait for permits like any others. | Giving retries needs no token. | Nothing changes. |
| a tenant | Each tenant's job type is a queue of its own. | A limit belongs to one tenant's type. | Nothing changes. | Nothing changes. |

Two cells turned out wrong. Leases that die with a leader do count, as "maxActive" below explains. And a token is a
request id that the node makes up, which is as unique as a random number.

## Order

| Option | Verdict |
|---|---|
| A virtual time for each key, stored in the job's row | Rejected unbuilt. It needs a row for each key, and a rule for merging at a split. |
| A list of the keys in the leader's memory | Rejected unbuilt. A million keys would be a million seeks after each election. |
| A second table for jobs with a priority | Rejected unbuilt. Every plain activation would have to look there too. |
| One table, ordered by priority, hash of the key and age, with a cursor that seeks past the last key | Built. |

A job with neither priority nor key has the row that it had in `a46fcb10`. The others take a time of 1 ms or of the end of time
in that row's place, so one scan reads all in order. The fixed log of the revision before gave the same rows.

`BenchmarkHandingOut` has only the leader's part, with 100,000 jobs queued in memory, on a saturated machine:

| Keys | µs for a job, three runs | Allocations |
|---|---|---|
| none, and no priority | 2.3, 3.2, 3.7 | 2 |
| 10 | 5.0, 7.5, 8.1 | 8 |
| one for each job | 5.0, 5.3, 6.6 | 8 |

In memory, many keys cost no more than ten. **The aim of at most 20% more than a plain job is missed at this level:** it is about
twice as much. I guessed that the seek for each job was the cause, and tried "Try reading four jobs with each seek". In three alternate runs, with a plain job
at 1.7 to 2.1 µs, ten keys took 3.2 to 4.1 without it and 2.9 to 4.8 with it. A key for each job took 2.8 to 3.6, against 2.8, 3.0 and an unexplained 86. So it was reverted.

`BenchmarkCostOfAJob` in `e2e` measures a real node's processor time, for polls of 32 through the Go client. Three nodes take turns for seven rounds of 16,000 jobs, on a
saturated machine. These are the medians in µs for a job, with the range for handing out:

| Waiting | Keys | Handing out | Completing |
|---|---|---|---|
| 300,000 | none | 9.8 (9.1 to 12.2) | 23.7 |
| | 10 | 14.2 (13.6 to 21.9) | 30.6 |
| | one for each job | 15.9 (14.2 to 20.3) | 30.2 |
| ten million | none | 13.2 (11.7 to 17.7) | 39.4 |
| | 10 | 31.0 (25.7 to 47.2) | 40.3 |
| | a million | 44.1 (39.7 to 56.3) | 78.9 |
| the same, with four jobs for each seek | none | 10.2 (7.8 to 13.4) | 32.8 |
| | 10 | 25.2 (21.5 to 39.5) | 32.9 |
| | a million | 66.6 (48.6 to 79.8) | 72.7 |

**So with ten million waiting, handing out costs 2.3 times as much with ten keys, and 3.3 times with a million. Both aims are missed there,** that of 20% and
that a million keys cost no more than ten. With its completion, a job costs 36% and 134% more. Reading ahead did not pay on disk either ("Try reading four jobs with each seek on a backlog that is on disk").

These nodes were not profiled, so the causes are guesses. Each job costs a seek in the store's files. And with a million keys the turns go by the keys' hashes, so each instance
is read from another block, which would also explain the dearer completion. I would next keep some jobs of each key in memory between polls, and give the keys their turns in the order of their oldest jobs.

`BenchmarkShipment` has the same 6,406 allocations and 1,279 bytes of log as before, and 0.35% more allocated bytes. At first it had
120 more allocations, because the function that makes a job's key was no longer inlined. Its times varied by 30%, and say nothing.

Across shards, hints and replies carry the highest priority. A node whose polls were always full never announced its demand, and so
never heard of other shards. It now does if the type has priorities, or if the next job has waited for a second.

## Rate

Shards could have asked for tokens in numbered windows. Then the owner would have had to learn their priorities and keys, and a
delayed token could bunch with the next window's. Instead the node with the poll asks for a permit, and dispatch chooses the shard as
always. A permit counts from its grant until a second after its settlement, so no delay inside the cluster can exceed the rate. That costs
two calls for each draw, and 1 to 5% of the rate. A new owner waits 3.1 s.

## maxActive

The first design counted the leases in the leaders' memory, and was wrong. Workers held five jobs under a limit of four in four of six
seeds of the test that is now `go test ./internal/testing/sim -run MaxActive -seeds 2`. A successor of a split that another node leads begins
without leases, as does a leader after a crash. Now such a type's leases are stored before the workers get them. The test then also got three
kills, and with them leases of 15 s in place of an hour, since a killed node can leave a lease to nobody. Types without `maxActive` still lose leases so, as they did before.

## Real nodes

Nine nodes and five unpaced Python workers shared four cores with compilers and simulations. The limit was 50, with 6,000 parcels of one
customer queued. Then came 50 small and 50 premium ones, before and after the owner's leader was killed.

| Build | Busiest second, at the workers | Means | Pause | Premium | Small | Verdict |
|---|---|---|---|---|---|---|
| one turn for each shard | 52 | 49.7, 49.5 | 3.2 s | 0.98 s | **5.9 s** | fails |
| four turns where keys contend | 50 | 49.9, 49.5 | 3.1 s | 0.96 s | 3.7 s | holds |
| the same | **56** | 49.8, 49.5 | 3.1 s | 0.95 s | 3.4 s | fails |
| the same | 53 | 49.8, 49.5 | 3.1 s | 0.99 s | 3.7 s | holds |
| with stored leases, at the lowest CPU priority | 55 | 49.0, 49.5 | 3.1 s | 1.04 s | 3.6 s | holds |

No run had an incident. The 5.9 s came from shards that had only the big customer's jobs, and took most turns. The 56 is over the 55 that
was allowed. The likely cause is that starved workers took their times late: the last run also took the times from the jobs' deadlines, and found 50 where the workers
saw 55. That is not proven for the run with 56, so repeat it on a quiet machine.

The check is now `TestACarriersLimitHoldsOnNineNodesWithUrgentParcelsFirst`, with 3,000 parcels queued. Its one run, on four cores of a saturated machine, had 54 calls in
its busiest second, means of 49.1 and 49.2, premium parcels within 1.4 s, small ones within 3.5 s, and no incident. With `-flow-binary` set to `a46fcb10` it fails, as that refuses the model.

## Leases that nobody works on

Two kinds of stored lease used up `maxActive` for nothing. One was that of a job whose result waited in its call tree's queue. It now ends when the result is
queued, unless that has a former token. If such a result is refused in its turn, the job is free at once. The other came from a write that landed after its node had
given the job back. Such a write now names the time after which it is refused.

## Updates in bulk

`POST /v2/jobs/batch-update` is a batch operation whose leader searches jobs in place of instances. An instance still has one turn, in which the filter is
tried on all its open jobs. So the cursor skips the rest of an instance whose jobs go on over the end of a page.

## State of the work

Priorities, fairness keys, limits and fenced leases are in REST, our own stream, the Go client, the command line and `millracetest`. Priorities and tokens are also in
Zeebe's protocol, whose field numbers are those of the Java client 8.10.7. The console's Queues page sets limits and changes priorities. [Quotas](2027-01-10-quotas.md) have an entry of their own.

Tested:

- In `shardhost`, the order against a plain reading of the queue, under random starts, results, abandonments, changes of priority, suspensions and
  new leaders; and the timing of permits and counts. The random tests of `process` change priorities.
- In the simulation, `job_order_test.go`, `job_limits_test.go`, `job_batches_test.go` and `fenced_leases_test.go`, with kills, pauses, partitions and splits. The
  stories' deliveries have priorities and keys.
- In `verify`, one job type has a rate and fenced leases, with the rules `rate-kept` and `former-token-refused`. They held in three runs of 30 to 70 s under random faults, and in an aimed one. That one broke `answer-within-7s` once, with seed 1281224346: a batch modification got its 504 after 9.3 s, from a node that had been cut off. The cause is unknown.
- On real nodes, by [an independent check](runs/2027-01-10-check-of-standby-and-job-flow.md).

Not tested:

- The cost to the main job on real nodes. Watch it under overload, where a backlog now announces demand, and may send jobs to other nodes.
- Rates near 10,000, and hundreds of shards under `maxActive`.
- Camunda's own clients with any of these, and the connector against a carrier's limit on real nodes.
- An update whose own step ends its job, in `Queues.Update`.

Left, in the order that I would take:

1. The cost of a job with a key, above.
2. Limits and lease tokens in the simulation's random stories. Adding them changes the course of every seed. `maxActive`, priorities and quotas in `verify`.
3. A metric of the time for which a limit holds jobs back. An update in bulk has no `timeout`, passes over failed jobs, and is only in REST and the console.
4. All connector jobs share one type, so one limit covers all of a tenant's REST calls. A limit for each host needs a key beside the type.
5. A node that has just started obeys the limits in its saved catalog until gossip brings newer ones. A lease that is stored in time but answered too late
   belongs to nobody if its leader then fails.
