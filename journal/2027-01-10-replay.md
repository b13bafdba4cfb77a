# Replay

## The problem

A deployment takes all traffic at once, and nobody could see beforehand what it would do to real instances. A prototype started an
engine for each instance, and did 10 shipments a second. The goal was 5,000 for each core, with no write and no guess.

## The design

`tools/replay` is a host of `process.Runner`, in the command's own process. The server, the API and the log are unchanged.

| option | judgement |
|---|---|
| An engine for each instance | This was the prototype, at 100 ms each. |
| A `shard.Shard` in memory | Not built. It would bring the order of a call tree's tasks with it. But it decides for itself when timers fire and which wait gets a message, and a replay has to keep the recorded order, late timers included. |
| A host of the interpreter | Chosen. It repeats one rule of the shard, the order of tasks in `shard/calltrees/run.go`, and has no causal contexts. |
| Replay on the nodes | Not built. It would spare the JSON, but would run users' candidates beside the main job. |

Each call hierarchy is run twice. The baseline has the recorded models, and must give the journals' path events and computed
variables, or the instance is undecided. So where this host and the shard part ways on a record, no difference is reported. That guard
does not cover a path that only the candidate takes. The baseline also tells exactly which timers the candidate has changed, and when
each wait was open. A journal has only the messages that were taken, so a wait outside those times is undecided.

Jobs, user tasks, incidents and timers are matched by instance, element, name and number, since keys and versions shift with any change.

## Wrong guesses

- I took forms to have no bearing on a path. Random models failed at once, because a missing form is an incident.
- I thought that every decision asks its host for cluster variables, and searched the XML to tell. Only one that reads `camunda` does.
- I put a child's inputs before its parent's within a millisecond. In 1 of 400 seeds the parent's timer had fired first. The baseline now
  tries both orders. A mixed order can still end as undecided.
- `USER_TASK_ASSIGNING` is not always a request: a task with an assignee has it at its creation.

## What was tested

| test | result |
|---|---|
| 400 pairs of random models with random inputs, against their own models (`-seeds 400`; the default is 30) | 1,793 the same, none different, and 207 undecided because their models read cluster variables |
| 400 random models with changed conditions and mappings, beside a second engine that really runs the candidate | 342 the same and 58 different, each as that engine says. No timer, message or element is changed in these. |
| 17 kinds of change to one model, among them timers, new tasks and stubs | each has the verdict that was written down beforehand |
| Starts by each kind of event, a moved timer, and a message in the inbox | the same, and different where the start is changed |
| A threshold in a child's decision, on 300 instances, lowered and raised | exactly the calculated business ids |
| By hand: 13,550 instances of `bench mixed` on three nodes, two of which were each paused for 5 s | all the same. This was before the last two fixes above. |
| By hand: 1,948 more, with the customs threshold lowered from 150 to 100 | exactly the 22 that a separate script named. The cluster and its backup gave the same JSON. |
| The stored backup of the last release; by hand also its point, and two earlier builds' backups | none different, and undecided only where suspended or migrated |
| By hand: one instance of a tenant, from both sources | the same |

## Speed

These are 20,018 shipments of `bench shipments`, with `GOMAXPROCS=1`, without PGO, in three alternating runs. The command and three
nodes shared four cores at idle priority on a busy machine, so the rates are for each second of the command's CPU time.

| source | CPU, s | shipments for each CPU second | elapsed, s | CPU of the nodes, s |
|---|---|---|---|---|
| backup, with its loading | 3.24, 2.76, 2.81 | 6,200 to 7,300 | 3.4, 3.0, 3.1 | none |
| cluster | 4.82, 4.92, 4.76 | 4,100 to 4,200 | 6.2, 6.1, 5.8 | 5.6, 5.7, 5.6 |

The backup meets the goal, and the cluster misses it. With the nodes' CPU counted, a cluster gives about 1,900. The search alone, with `--sample 0%`,
took the nodes 4.3 s in one run, so a small sample spares them little.

| change | gain |
|---|---|
| Decoding pages with the scanner of `model/variables` in place of `encoding/json` | `BenchmarkShipment` from 195 and 190 µs to 151 and 150, not in alternating runs |
| `GOGC` of 1000 in place of 100 (the command sets 400) | from 8.3 to 6.5 s of CPU, one run each |
| 64 reads at once in place of 16 | from 13.5–14.5 s to 5.8–6.2 s elapsed, and from 6.2–6.5 to 4.8–4.9 s of CPU |

One HTTP request and one page of JSON for each instance stand in the way. The next step is to read through the Go client's batching stream.

## What is left

[An independent check](runs/2027-01-10-check-of-replay-and-paging-back.md) mended six wrong verdicts, and has the run of 100,000 mixed instances.

- Nothing paces the reads but `--parallel`.
- Modifications and migrations always leave an instance undecided, even where they would still apply, because the API's events do not show their
  instructions. So do suspensions, ad-hoc requests, requests that task listeners judge, starts with `startBefore`, and calls that failed.
- Cluster variables have no history, and no flag supplies them.
- `now()` is the time of the input for a whole run. If the shard took part of that run in a later commit and stored the time, the instance is undecided.
- A cluster is read by one search and by instance, not shard by shard. The keys of all roots are kept in memory.
- `--backup` takes only the latest backup of a place, and was not tried on S3 or on a restored cluster's.
- Bindings by version tag have no test of their own.
- The diagram shows ids, not names, and only the first plane of a process.
