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

So many keys cost no more than ten. **The aim of at most 20% more than a plain job is missed at this level:** it is about
twice as much. I guessed that the seek for each job was the cause, and tried "Try reading four jobs with each seek". In three alternate runs, with a plain job
at 1.7 to 2.1 µs, ten keys took 3.2 to 4.1 without it and 2.9 to 4.8 with it. A key for each job took 2.8 to 3.6, against 2.8, 3.0 and an unexplained 86. So it was reverted, though it may pay
when the rows are on disk. The whole cost of a job, with its calls and its result, was not measured.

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
customer queued. Then came 50 small and 50 premium ones, before and after the owner's leader was killed. The script is not in the repository.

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

## State of the work

Built:

- Priorities and fairness keys: models, the journal, polls and streams, `PATCH /v2/jobs/{key}`, searches' results, the Go client, `millrace prioritize` and `why`.
- Limits: the catalog and its audit log, the three routes, the Go client, `millrace job-limits`, `why` and `millracetest`.
- Fenced leases: REST, our own stream, and the Go client with its worker.
- `Retry-After` in the REST connector.

Tested:

- In `shardhost`, the order against a plain reading of the queue, under random starts, results, abandonments, changes of priority, suspensions and
  new leaders; and the timing of permits and counts. The random tests of `process` change priorities.
- In the simulation, `job_order_test.go`, `job_limits_test.go` and `fenced_leases_test.go`, with kills, pauses, partitions and splits, and `-seeds 6`. The
  stories' deliveries have priorities and keys, and `TestSeeds`, `TestSeedsWithMoves` and `TestSeedsWithRepairs` passed with `-seeds 12`.
- In `millracetest`, each feature, and a migration with a suspension. `e2e/job_flow_test.go` has the commands and REST. The tests of roles and tenants have the new routes.

Not tested:

- The whole simulation, the rest of `e2e`, and the race detector. `TestStoredFoldersOfEveryReleaseOpenWhole` was cut off after three minutes without a verdict.
- The main job on real nodes. Watch it under overload, where a backlog now announces demand, and may send jobs to other nodes.
- Ten million waiting jobs, rates near 10,000, and hundreds of shards under `maxActive`.
- A restore or a batch operation with any of these, Camunda's own clients, and the connector against a carrier's limit on real nodes.
- An update whose own step ends its job, in `Queues.Update`.

Left, in the order that I would take:

1. The cost of a job with a key, above. Measure it from end to end first.
2. `POST /v2/jobs/batch-update`; the priority, its update and lease tokens in Zeebe's gRPC protocol; `priority` as a filter of searches.
3. Limits and lease tokens in the simulation's stories and in `verify`, and promises for them in `docs/guarantees.md`.
4. The console's Queues page, and a metric of the time for which a limit holds jobs back.
5. All connector jobs share one type, so one limit covers all of a tenant's REST calls. A limit for each host needs a key beside the type.
6. A node that has just started obeys the limits in its saved catalog until gossip brings newer ones. A write of a stored lease that lands after its time-out leaves
   that lease to nobody until it ends.
7. Quotas of tenants, of which nothing is built.
