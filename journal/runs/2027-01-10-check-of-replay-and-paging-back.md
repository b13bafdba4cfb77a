# An independent check of replay and `page.before`

A reviewer who wrote neither feature read both, and ran them against three nodes as separate processes. The machine had 32 cores and
a load of 40 to 100 from other work.

## Wrong answers, all mended

Those of replay were found by reading. Each has a test against the engine in memory that failed before its fix.

| the candidate | replay said | it now says |
|---|---|---|
| shortens a timer before a task that has a deadline | different: the task waited for the time of its recorded result, and so missed the deadline | undecided |
| changes a job's type, with a stub for it | different: the stub put it ahead of the record | undecided |
| gives a job that failed fewer retries | the same | undecided |
| replaces only a child or a decision that a recorded caller binds by deployment | different, although no deployment could do that | the same |
| renames a signal that it throws and catches | the same | different |
| lengthens a timer after which the instance terminates itself | different: it took the termination for a cancellation | the same |

A candidate whose ids matched no process also passed the gate. The report now counts the instances that ran none of its files, and the
command fails if that is all of them. On real nodes, a cursor in the order of `endDate` was accepted as `page.before` of a search without a sort. It now gets 400.

## Replay

| run | result |
|---|---|
| `bench mixed --rate 800 --duration 135s --residents 0 --seed 7`, with four kills and three pauses of 5 s, against its own models | 108,094 the same, none different or undecided |
| The customs threshold lowered from 150 to 100, with a node paused for 8 s during the replay | exactly the 1,430 that a script named from their variables. The backup gave the same JSON. |
| Four replays of the last 4 s, beside `bench mixed --rate 300` | all 3,939 the same |
| 13 odd histories in two tenants, written by this build, or begun by `a46fcb10` and upgraded; from the cluster and from backups of both builds | Suspended, migrated and modified ones are undecided, and an erased one is absent. Repaired, retried, canceled and waiting ones have the right verdict. |
| Tokens with `read`, one tenant, one or both processes, `worker` and `monitor` | Only what the token may read is shown. A hidden parent or child leaves the instance undecided, and the last two are refused. |
| Under `strace` | It sends only `GET`s and searches, to the one address. It opens a backup only to read, and then connects to nothing. |
| `go test ./internal/tools/replay -seeds 300`, after the fixes | passes |

These are 20,018 shipments with `GOMAXPROCS=1` and without PGO, in three alternating runs. The goal is 5,000 a second for each core.

| source | the command's CPU, s | for each CPU second | the nodes' CPU, s |
|---|---|---|---|
| backup | 3.42, 2.80, 2.92 | 5,900 to 7,100 | idle |
| cluster | 5.33, 5.43, 5.34 | 3,700, or about 1,600 with the nodes | 7.93, 7.03, 6.97 |

**A cluster misses that goal, and the goal of under 10% on the main job's p99 is not shown.** At 500 shipments a second, p99 was 74, 119 and
125 ms alone, and 425, 86 and 159 ms beside a replay, in alternating runs of 10 s. The machine was too busy for that to measure much, but nothing paces the reads.

## Paging back

A script walked 15 routes forwards and backwards with random limits, in 146 combinations of order and filter, with ties, two tenants and an instance of
130 tasks. It sorted the expected lists itself, except for a search's own order and that by `value`. It did so in calm, through a kill and a pause, and while three shards split into seven.
Four more walks had up to 163,236 items, or a filter that no index serves. Going back took up to 2.5 times as long there, and 1.1 s against 0.2 s for elements.
Of 3,000 damaged or foreign cursors, none got a 5xx. One that still decodes and has as many sort fields is accepted, as it is for `page.after`.

## Failed runs

- In one failover, a page *forwards* did not begin with the expected task. The script had ignored `missingShards`, which such a page may have, and did not keep the answer. It now asks again. In 596 walks of that search under
  12 faults, 14 pages forwards named a missing shard, 7 of those differed, and nothing else did. No page back lacked a shard.
- Twice the time of a backup's folder changed after `millrace backup` had returned. In the second run it was seen that no file had. Replay's trace has no write there.
- Two upgrades did not start, because the script had not put `millrace-v3` beside the program.

## Leads left

- Replay: backups in S3 or of a restored cluster, bindings by version tag, and a clock that is far from the cluster's.
- A task that begins later than it did still gets its result at the recorded time, and so seems quicker. The manual states that assumption.
- `page.before` was not tried with Camunda's clients, in the simulator, or on real nodes while the items changed.
