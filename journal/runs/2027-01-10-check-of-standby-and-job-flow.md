# A check of the standby, the job limits and the renewal of messages

Date: 2027-01-10

An independent check of `4c4b18bf`, with real nodes on loopback and backups in a folder. The scripts are in Python, use REST and the
commands, and are not in the repository. Other tests shared the four cores.

## Finds

| Find | How it showed | State |
|---|---|---|
| The write that fences a job or stores its lease waited in its call tree's queue, so polls waited for such jobs and got no others. | Six nodes, two of them paused, and jobs with a message boundary event. Polls with `withLease` got 0 of 20 jobs of healthy instances, in both of two runs. Plain polls got 20 of 20. | Mended: the write is taken at once, as a suspension is. The same script then got 20 of 20. |
| After such an outage those writes leased their jobs to nobody, which used up `maxActive` for a whole lease. | 73 of 83 jobs were still waiting 20 s later, in one of four runs. It needs the limit's owner to be up, which is so in half of the runs. | Mended by the same rule. It showed in none of ten runs, of which at least two had the owner up. The simulation has a test. |
| A job counts against `maxActive` while its result is queued. | In those two runs, 7 and 11 jobs were handed out, and then none until the outage ended. | Mended later: a stored lease ends when its result is queued. |
| A cluster that had been restored ignored `--standby-of`. | It handed out jobs, and `millrace promote --accept-data-loss` succeeded without a claim. The primary ran on, and 20 later starts were missing. | Mended: the catalog says whether a restore was a promotion. |
| A standby of six nodes was promoted from a point with one damaged file. | It made its claim, and did not serve in the 8 s that were allowed. | Known issue `promotion-misses-damage`. The founder should hear every node's trouble before it claims. |

## What held

| Run | What was checked |
|---|---|
| Promotions, seeds 1 to 11, with 638 to 1,264 instances each. The primary split and was killed, and the standby's three to five nodes were killed, paused and wiped. Some promotions had up to three kills, and some a running primary. | Every start, result, message and erasure from before the point's time was there. Repeats kept their keys, each instance ended once, the replicas' digests agreed, and the primary stopped. |
| Four promotions back and forth on the same addresses, each followed by a wipe. A standby of a primary that was upgraded from version 3. | All instances were kept, and no key was used twice. |
| `maxActive` 6 and `perSecond` 40, seeds 1 to 5, for a minute each, with kills, pauses, restarts, splits, renewals, suspensions and changes of priority. | Workers held at most 6 jobs, and the busiest second by the jobs' deadlines had 40. No job was held twice, completed twice or left over, and no former token was accepted. |
| Nine held jobs of two tenants, through a renewal, a change of priority, a suspension, a migration, three crashes of all nodes, a split and a restore. | No further job was handed out, former tokens got 409, and the present ones were accepted. |
| Limits and tokens for jobs from version 3, and renewals of its messages, also after a promotion. | They worked. A `millrace:fairnessKey` that version 3 had ignored with a warning takes effect, so a bad one raises incidents. |
| Renewals under pauses, kills and splits, seeds 1 and 2: 7,409 rounds with the Go client and 1,664 with REST. | No late attempt reached a later wait, each deliberate repeat renewed, and no message was taken twice. |

The first drafts of `TestARunDoesNotHoldUpAnActivation` failed by their own fault. The last expected a paused run to stand still during a command.

## Leads left

- An activation's write that is late in the log, and not in a queue, can still lease its job to nobody. It could lapse after its poll has given up. (It does now.)
- If the founder's disk is lost after its claim, no standby can be promoted any more, and the refusal does not name `--restore`. That is from reading the code.
- Not tried: partitions, S3, storage that ignores conditions, job streams and Zeebe's gRPC under limits, and the order of fairness keys under faults.
