# What Millrace promises, and whether it holds

This page lists what the customer's brief, the [contract](../../docs/guarantees.md) and the other documents promised at `5c48dae`, each at its full strength. An edge that the documents admit does not weaken a row.
D38 and D39 were added in the fourth check. The ids are stable: add new rows at the end of their group, and do not renumber.

The verdicts come from [`promise-check/`](../../e2e/promisecheck/README.md), which was written without reading the engine. It runs every node as its own process, records what clients send and get back
while nodes fail under load, and judges the record. The fourth column says how, and the names in brackets are its rules.

There have been seven checks. This part of the page is about the seventh, and the [sixth](#the-sixth-check-at-0bc56e4), the [fifth](#the-fifth-check-up-to-e2fa674), the [fourth](#the-fourth-check-up-to-84fd7f0), the [third](#the-third-check-up-to-8fdeb62), the [second](#the-second-check-up-to-d17d18c) and the [first](#the-first-check-at-5c48dae) follow it.

"Now" means `8c40d22`. In [75 runs](#every-run), on 3 to 26 nodes, the checker recorded 764,992 writes. Another 24 runs were of `0bc56e4`, for comparison. Three runs of each build are void.
Of the 113 promises, **84 held and 29 are broken.**
The runs showed 17 of the broken ones. The other 12 did not fail here, or could not be tried, but the README's [known issues](../../README.md#known-issues) or limits break each.
A later review found [lost-call-arrives-late](../bugs/2027-01-02-lost-call-arrives-late.md), which breaks D1 again. The counts and verdicts here do not include that.
Since the sixth check, D1 has come to hold, and C-J.3 has been seen to fail, on both builds. **D35's verdict rests on `0bc56e4`,** because the formats have changed since, and no second build had the new ones.
A verdict's cases are summed over its rules and the runs of `promise-check/` on `8c40d22` that were not void, so one write may count several times. The run of M7 breaks nearly every rule at once, and counts only against its own row.
Apart from M7, no run lost or doubled a recorded write that was acknowledged, although in M26 five messages with no time to live expired that should have been taken. The runs of `recover-catalog`, `recover-calls` and `recover-orphans` accept a loss, and carry no other load.

## What is broken now

A finding keeps the name that an earlier check gave it, and M23 to M26 are new. M22 did not show again on its seed.

| | what happens | known issue | runs |
|---|---|---|---|
| M1 | Starts whose cost comes after a timer are admitted beyond what the nodes can do. `TIMER_FIRED` is on time, but the instances move on up to 30 s later. | steps-after-timers-late | 492 |
| M2 | Thousands of connections without a token keep out new connections that have one. Beside 4,000 strangers who send something, with room for 1,000, 116 of 123 calls failed. | strangers-crowd-out-callers | 517 |
| M4 | One disk is set back while another replica has rebooted. The shard waits for that disk or for an operator. The contract names this conflict. | lost-disk-beside-reboot | 449 |
| M5 | One replica is dead, and the other two are 860 ms apart each way. Timers are up to 8.9 s late, and some writes get 504. | slow-pair-late | 514 |
| M6 | A replica that reboots while another is dead waits for it. The contract excuses this, and the brief does not. | reboot-beside-dead | 519 |
| M7 | Two replicas that reboot on older copies at once lose acknowledged writes, if the third lacks those too. The contract names this loss. | two-older-copies | 515 |
| M8 | Under a mixed overload, publications to live instances are refused while starts are accepted. | live-refused-before-starts | 494 |
| M10 | A loop that does other work between its waits takes messages after their time to live. None is lost. | taken-after-time-to-live | most with all stories |
| M11 | With `--fence-after`, a replica that was fenced off does not count while another is down. | fence-blocks-majority | 513 |
| M12 | Under the overload of M8 from 9,000 callers, with three nodes on one core, instances moved on up to 6.6 s after their timers were due. Answers took up to 8.4 s, and thousands of writes got 504. | callers-starve-timers | 494 |
| M13 | A leader loses one direction to each follower, and those are 400 ms apart each way. Timers are up to 6.6 s late. | slow-pair-late | 493 |
| M14 | Two messages are in the inbox when an instance forks to their waits, and one path sees the other message's variables. | inbox-variables-at-fork | 512, and most with all stories |
| M20 | The journal of an instance that was suspended shows an event-based gateway as completed, although an earlier message's path ends the gateway's scope first. No variable, and no other completion, differs. | message-goes-to-ending-wait | 495, 508, 509, 510 |
| M23 | Requests whose thrown signals come back to one busy instance get 504 with no fault, and their wait grows while the load lasts. This is **worse than on `0bc56e4`**, which acknowledged some of them too soon. See [the table below](#chains-through-one-busy-instance). | endless-work-holds-reply | 463, 487 |
| M24 | With 26 nodes and the recorder on two cores that were over 90% busy, timers were up to 12.2 s late beside faults that left a live majority, and answers took up to 10.7 s. Two of four seeds showed it, and one of the same four on `0bc56e4`, by 5.4 s. The logs show that the node which took most requests was starved of CPU time, and it had a replica for 13 of the 14 late timers on `8c40d22`. They do not show why one shard stood still for 11 s under that node's lead, so a second cause is not ruled out, and nor is a regression. Without faults, six pairs of runs on 24 nodes showed no difference between the builds beyond the machine's noise: a publication took 125 to 509 ms at p50, and 173 to 412 ms on `0bc56e4` (runs 535 to 546). | probably callers-starve-timers | 461, 534; 529 on `0bc56e4` |
| M25 | Beside a fault or on saturated cores, a job reads as leased to a poll that is answered without it. In the four cases that were traced, another poll had the job within 6 s, where the lease was for 20 s. [The API](../../docs/api.md) says that such leases are ended. | lease-outlasts-poll | 461, 462, 534; 529 on `0bc56e4` |
| M26 | Beside an endless circle of signals that branches, a request that leads through a finite circle is acknowledged too soon. Of 25 messages with no time to live that followed, 5 expired. | thrown-signal-chain | 501 |

The check also aimed at the latest fixes, and ran the same cases on `0bc56e4`.

- **Finite circles of 7 to 60 signals are followed to their ends.** None of 293 messages with no time to live expired behind one, 193 of them while nodes were killed (runs 464 and 475). On `0bc56e4`, 53 of 111 did without a fault (run 450).
- **Endless circles did not hold up the requests of other processes.** No request of the steady load got 504, and its starts, publications, signals and job results took at most 138 ms at p99, also beside circles that branch (runs 498 and 501). On `0bc56e4` that figure was 264 ms (runs 502 and 503).
  The signal that began a branching circle got 504 until its instances were cancelled, where `0bc56e4` acknowledged it. That is the known issue endless-work-holds-reply.
- **After `millrace recover`, a child can be cancelled exactly if its call is gone.** All 43 such children were, and all 44 whose calls were open refused (run 472). On `0bc56e4`, none of 56 could be cancelled (run 457).
- **Backups under faults are whole.** All 29 that were given to `millrace backup verify` passed, and 12 were restored and judged. The bug that the folders' random suffix mends needs all disks to be set back, which was not tried.
- **A suspension changes few outcomes.** In random models, 90 of 10,008 suspended instances ended otherwise than their twins. Of those, 82 are M20, and 8 are the fair difference that the sixth check describes.

Not checked were any rolling upgrade, scale (B13, and the throughput of B14), more than 26 nodes, separate machines, TLS, roles over gRPC, the batching gRPC stream, and the Java client.
The known issues that the table above does not name were not reproduced.

## The customer's brief

| id | promise | source | how to check it | verdict at `5c48dae` | verdict up to `d17d18c` | verdict up to `8fdeb62` | verdict up to `84fd7f0` | verdict up to `e2fa674` | verdict at `0bc56e4` | verdict now |
|---|---|---|---|---|---|---|---|---|---|---|
| B1 | An acknowledged start is durable and is in exactly one instance's history, once, while nodes crash, pause, restart or are partitioned. | brief, promise 1 | Give each start a unique id, repeat it through other nodes, cut all power, list every shard, and count the id in all journals. [`lost`, `doubled`, `uncaused`] | held (1,240,996 cases) | held (1,116,703 cases) | held (1,166,415 cases) | held (2,374,960 cases, 636,179 on the last build) | held (2,556,722 cases, 1,019,756 on the last build) | held (1,088,723 cases) | held (1,311,251 cases) |
| B2 | An acknowledged message is durable and appears exactly once in its instance's history. | brief, promise 1 | Count each message's id in the journal of the instance that waited for it, whatever else was done to that instance. [`message-lost`, `doubled`, `doubled-by-migration`, `migration-lost-input`, `modification-lost-message`] | **broken**: F1, F4 | held (479,334 cases) | held (494,108 cases) | held (1,045,825 cases, 259,216 on the last build) | held (1,086,600 cases, 423,181 on the last build) | held (464,424 cases) | held (543,152 cases) |
| B3 | An acknowledged signal appears exactly once in the history of each instance that was subscribed. | brief, promise 1 | Count the signal's id in every journal whose wait was open throughout the call. [`signal-missed`, `doubled`] | held (894,394 cases) | held (471,216 cases) | held (493,026 cases) | held (1,046,821 cases, 259,996 on the last build) | held (1,084,768 cases, 423,103 on the last build) | held (462,840 cases) | held (545,755 cases) |
| B4 | Each journal has contiguous versions, with no gap and no duplicate. | brief, promise 2 | Read every journal at the end. [`journal-gap`, `journal-after-end`] | held (488,343 cases) | held (299,887 cases) | held (325,026 cases) | held (610,861 cases, 191,698 on the last build) | held (518,592 cases, 189,047 on the last build) | held (196,254 cases) | held (242,003 cases) |
| B5 | The versions that a client reads for one instance never go backwards. | brief, promise 2 | Compare every read with all reads that returned before it was sent, through any node. [`read-backwards`, `read-misses-write`] | held (309,120 cases) | held (77,597 cases) | held (94,297 cases) | held (224,901 cases, 49,462 on the last build) | held (196,723 cases, 60,164 on the last build) | held (75,964 cases) | held (84,579 cases) |
| B6 | A timer never fires early. | brief, promise 3 | Compare the stamp and the reads just before the due time with the recorder's clock, also under one wrong clock. [`timer-early`] | **broken**: F5; held in 10,825,737 other cases | held (3,008,259 cases, with F5's faults) | held (3,094,708 cases) | held (7,908,023 cases, 1,717,012 on the last build) | held (7,432,705 cases, 2,473,678 on the last build) | held (2,639,065 cases) | held (3,026,705 cases) |
| B7 | A timer fires exactly once, and is never lost, even in an outage. | brief, promise 3 | Pair each `TIMER_SCHEDULED` with one `TIMER_FIRED` or with a cancellation. [`timer-twice`, `timer-lost`, `timer-skipped`] | held (1,305,327 cases) | held (823,873 cases) | held (945,644 cases) | held (1,906,907 cases, 512,334 on the last build) | held (1,641,259 cases, 567,028 on the last build) | held (658,167 cases) | held (788,869 cases) |
| B8 | A timer fires within 5 s of its due time whenever two of its shard's three replicas are running, sound and in touch. | brief, promise 3 | Derive the majority from the log of faults, without the contract's graces for a reboot. [`timer-late`, `timer-late-plain-reading`, `timer-not-moved-on`] | **broken**: F2, F12, F14 | **broken**: N1, N2, N5, N6 | **broken**: M1, M4 to M6, M11, M12 | **broken**: M1, M4 to M6, M11 to M13 | **broken**: M1, M4 to M6, M11 to M13 | **broken**: M1, M4 to M6 and M11 to M13, and see slow-relays-delay-election and unfit-timers-accepted | **broken**: M1, M4 to M6, M11 to M13 and M24, and see slow-relays-delay-election and unfit-timers-accepted |
| B9 | Each read view reports the version that it reflects, and never regresses. | brief, promise 4 | Compare each view with the journal at the version that it names, and with earlier answers. [`view-wrong`, `view-backwards`] | held (1,035,948 cases) | held (586,932 cases) | held (664,204 cases) | held (1,571,260 cases, 344,858 on the last build) | held (1,460,085 cases, 488,673 on the last build) | held (552,025 cases) | held (660,794 cases) |
| B10 | When overloaded, the engine refuses new starts with an explicit error. | brief, promise 5 | Flood it, and require a titled 503 with `Retry-After`. [`refusal-unclear`] | **broken**: F14; the 241,292 refusals that were made were explicit | **broken**: N5; the 195,017 refusals that were made were explicit | **broken**: M1; the 211,942 refusals that were made were explicit | **broken**: M1; the refusals that were made were explicit (400,507 cases, 144,227 on the last build) | **broken**: M1; the refusals that were made were explicit (311,172 cases, 151,267 on the last build) | **broken**: M1; the refusals that were made were explicit (140,486 cases) | **broken**: M1; the refusals that were made were explicit (147,789 cases) |
| B11 | The engine never accepts a start and then drops it. | brief, promise 5 | Require each accepted instance to exist and to run to its end. [`start-dropped`] | held (194,878 cases) | held (116,585 cases) | held (135,772 cases) | held (245,730 cases, 82,213 on the last build) | held (186,469 cases, 66,320 on the last build) | held (64,238 cases) | held (69,706 cases) |
| B12 | A retry after a lost reply never stores the same batch twice. | brief, third failure | Hang up, lose replies and send to two nodes at once, and count the effects. [`doubled`, `answers-differ`] | held (1,909,334 cases) | held (1,042,206 cases) | held (1,071,423 cases) | held (2,250,963 cases, 547,378 on the last build) | held (2,452,583 cases, 978,873 on the last build) | held (1,080,614 cases) | held (1,234,012 cases) |
| B13 | Two million timers that are due together, or a signal to 500,000 instances, keep the bounds at the customer's scale. | brief, first two failures | Run `millrace bench night` on a fleet. | not checked; README.md admits that it is missed | not checked | not checked; README.md admits that it is missed | **broken, as the known issues say** (night-misses-5s); not checked here | **broken, as the known issues say** (night-misses-5s); not checked here | **broken, as the known issues say** (night-misses-5s); not checked here | **broken, as the known issues say** (night-misses-5s); not checked here |
| B14 | No component sees every event, timer or signal, and throughput for each added node stays flat. | brief, opening | Compare the score for each node at several sizes on separate machines. Run the scenario `shares`. [`choke-point`] | not checked; README.md admits 81% at 48 nodes | not checked | not checked; README.md admits that it is missed | not checked; README.md admits that it is missed | **broken, as the README's known limits say** (81% for each node at 48 nodes); throughput was not measured here. No node stood out in traffic or CPU time on 3 to 24 nodes (runs 284, 286 and 287) | **broken, as the README's known limits say** (81% for each node at 48 nodes); throughput was not measured here. No node stood out in traffic or CPU time on 24 nodes (run 444) | **broken, as the README's known limits say** (81% for each node at 48 nodes); throughput was not measured here. No node stood out in traffic or CPU time on 24 nodes (run 500) |

## The contract

| id | promise | source | how to check it | verdict at `5c48dae` | verdict up to `d17d18c` | verdict up to `8fdeb62` | verdict up to `84fd7f0` | verdict up to `e2fa674` | verdict at `0bc56e4` | verdict now |
|---|---|---|---|---|---|---|---|---|---|---|
| C-O.1 | A refusal (4xx or 503) stored nothing and never will. | Outcomes | Look for the id of every request whose attempts were all refused. [`refused-took-effect`] | held (217,886 cases) | held (192,991 cases) | held (211,920 cases) | held (392,861 cases, 146,616 on the last build) | held (320,966 cases, 157,869 on the last build) | held (150,746 cases) | held (157,421 cases) |
| C-O.2 | Every write is answered as acknowledged, refused or unknown, and a 503 has its title and `Retry-After`. | Outcomes | Check each status and header. [`bad-status`, `refusal-unclear`] | held (1,959,084 cases) | held (1,095,567 cases) | held (1,157,698 cases) | held (2,369,695 cases, 642,790 on the last build) | held (2,408,965 cases, 1,012,989 on the last build) | held (1,061,460 cases) | held (1,226,509 cases) |
| C-O.3 | An acknowledged write has been fsynced on a majority. | Outcomes | Run with `-power`, which drops unsynced writes at each reboot. [`lost`] | held (5 runs with `-power`) | held (in every run with `-power`) | held (in every run with `-power`) | held (in every run with `-power`, with 119 blackouts around elections) | held (in every run with `-power`, with 38 blackouts around elections) | held (in every run with `-power`) | held (in every run with `-power`) |
| C-O.4 | A node rides out a change of leader, so a call to a shard with a live majority does not fail. | Outcomes | Look for a 503 or 504 while the node and the shard were live and in touch. [`unavailable-while-live`, `unavailable-while-all-live`, `refused-after-outage`, `unknown-without-fault`] | **broken**: F2; also through a node behind slow links, as admitted | **broken**: N1, N2; a request is also unknown while another shard on its way is down | **broken**: M2 to M5, M11; a request is also unknown while another shard on its way is down | **broken**: M2, M4, M5, M11 to M13, and M15 at `f3e1d67`; see also early-message-needs-all-shards, lossy-leader-stays, copies-fill-link and endless-work-holds-reply | **broken**: M2, M4, M5, M11 to M13; see also early-message-needs-all-shards, lossy-leader-stays, copies-fill-link, endless-work-holds-reply and throttled-circle-stalls | **broken**: M2, M4, M5, M11 and M12; see also early-message-needs-all-shards, lossy-leader-stays, copies-fill-link, endless-work-holds-reply and throttled-circle-stalls | **broken**: M2, M4, M5, M11, M12, M23 and M24; see also early-message-needs-all-shards, lossy-leader-stays, copies-fill-link and throttled-circle-stalls |
| C-P1.1 | An acknowledged start, message, signal or job result is exactly once in the history of each instance that is owed it. | P1 | As B1 to B3, and for job results. [`lost`, `doubled`, `doubled-by-migration`, `wrong-place`] | **broken**: F1 | held (1,067,253 cases) | held (1,101,091 cases) | held (2,288,919 cases, 587,611 on the last build) | held (2,439,992 cases, 986,543 on the last build) | held (1,066,361 cases) | held (1,199,792 cases) |
| C-P1.2 | A repeat gets the first answer again, through any node, after any failover, split or restart, and after the instance has ended. | P1 | Compare all acknowledgements of one id, and allow no 4xx after one. [`answers-differ`, `repeat-refused`, `erased-result-differs`] | **broken**: F8; held in 1,103,894 other cases | **broken**: N7 only; the other repeats got their first answers | held from `8fdeb62` on (M9 before it); the other repeats got their first answers in all runs (653,517 cases) | held (1,366,336 cases, 324,329 on the last build) | held (1,564,964 cases, 645,846 on the last build) | held (706,874 cases) | held (800,827 cases) |
| C-P1.3 | The same id with other content gets 422. | P1 | Alter a repeat's variables. [`reused-id`] | held (23,402 cases) | held (26,327 cases) | **broken, as the known issues say** (signal-id-reused); it held here (29,151 cases) | **broken, as the known issues say** (signal-id-reused); it held here (61,174 cases, 12,423 on the last build) | **broken, as the known issues say** (signal-id-reused); it held here (61,319 cases, 23,476 on the last build) | **broken, as the known issues say** (signal-id-reused); it held here (28,161 cases) | **broken, as the known issues say** (signal-id-reused); it held here (46,158 cases) |
| C-P1.4 | A job accepts the first result to arrive, and only that. | P1 | Race two results. [`doubled`, `job-phantom`] | held (859,437 cases) | held (431,530 cases) | held (448,760 cases) | held (951,482 cases, 237,699 on the last build) | held (993,863 cases, 391,422 on the last build) | held (427,811 cases) | held (490,160 cases) |
| C-P1.5 | The repeat of a stored start under overload gets its first answer, or a refusal which says that it was not looked for. | P1 | The episode `overload-repeat` of `verify --schedule aimed`. | held (1 run of `verify`) | held (1 run of `verify`) | held (2 runs of `verify`) | held (`verify`: runs 186 and 240) | held (`verify`: runs 301 and 371) | held (`verify`: run 409) | held (`verify`: run 465) |
| C-P1.6 | Repeating a message that expired with no taker renews it, and it is still taken once. | P1 | The episode `expired-repeat` of `verify --schedule aimed`. | held (1 run of `verify`) | held (1 run of `verify`) | held (2 runs of `verify`) | held (`verify`: runs 186 and 240) | held (`verify`: runs 301 and 371) | held (`verify`: run 409) | held (`verify`: run 465) |
| C-P1.7 | A business id is unique among a process's active instances, and another start gets 409 and the key. | P1 | Race three starts, then cancel the winner and start again. [`business-id`] | held (5,680 cases) | held (2,400 cases) | held (1,792 cases) | held (4,300 cases, 908 on the last build) | held (4,535 cases, 1,530 on the last build) | held (1,670 cases) | held (1,609 cases) |
| C-P1.8 | Ids are remembered for the whole dedup window, even when one clock jumps by years. | P1, P5 | Repeat writes after a clock has been stepped. [`answers-differ`] | held (6 runs with wrong clocks) | held (in every run with wrong clocks) | held (in every run with wrong clocks) | held (in every run with wrong clocks) | held (in every run with wrong clocks) | held (in every run with wrong clocks) | held (in every run with wrong clocks) |
| C-P1.9 | The id of any request that starts or reaches an instance is remembered for as long as that instance is kept. | P1; guarantees.md | Use a short `--dedup-window`, and repeat each kind of request after it. | **broken**: F7 | held (six kinds of request, repeated 40 s after a window of 60 s) | held (six kinds of request, repeated 40 s after a window of 60 s: run 64) | held (six kinds of request, repeated 40 s after a window of 60 s: runs 162, 219 and 255) | held (six kinds of request, repeated 40 s after a window of 60 s: run 306) | held (with a window of 60 s: run 411) | held (with a window of 60 s: run 480) |
| C-P2.1 | A message to an instance's key is in its journal when acknowledged, and is refused if the instance has ended. | P2 | Read the instance straight after the acknowledgement. [`read-misses-write`, `lost`] | held (613,707 cases) | held (285,953 cases) | held (304,483 cases) | held (629,359 cases, 166,415 on the last build) | held (661,097 cases, 268,018 on the last build) | held (292,002 cases) | held (311,352 cases) |
| C-P2.2 | A published message reaches at most one instance of each process, and reaches it once. | P2 | Let several instances compete for one key, and count. [`doubled`, `doubled-by-migration`] | **broken**: F1 | held (420,572 cases) | held (434,430 cases) | held (915,200 cases, 229,703 on the last build) | held (963,621 cases, 382,115 on the last build) | held (416,025 cases) | held (476,791 cases) |
| C-P2.3 | A message is kept for its time to live, and reaches a wait that opened within it. | P2 | Start the taker just before the expiry. [`message-lost`] | held (100,268 cases) | held (48,123 cases) | held (53,186 cases) | held (116,687 cases, 26,392 on the last build) | held (108,250 cases, 35,761 on the last build) | held (42,008 cases) | held (60,611 cases) |
| C-P2.4 | A message does not reach a wait that opened after its time to live. | P2 | Start the taker 100 ms or more after the expiry, and compare a loop's waits with each expiry. [`expired-message-taken`, `extended-message-taken`] | **broken**: F13; held in 1,228 cases without a loop | **broken**: N8; it held without a loop | **broken**: M10; it held without a loop | **broken**: M10; it held without a loop | **broken**: M10; it held without a loop | **broken**: M10; it held without a loop | **broken**: M10; it held without a loop |
| C-P2.5 | Neither lag between shards nor an outage can expire a message that had a taker. | P2 | Publish with no time to live to an open wait, under partitions, migrations and modifications. [`message-lost`, `migration-lost-input`, `modification-lost-message`] | **broken**: F4 | held (58,762 cases) | held (59,678 cases) | held (130,625 cases, 29,513 on the last build) | held (122,979 cases, 41,066 on the last build) | held (48,399 cases) | held (66,361 cases) |
| C-P2.6 | If a message's taker has just left, the message passes to the next. | P2 | Race a modification or a timer with the message, and offer a second instance. [`message-lost`, `message-not-passed-on`] | held (100,268 cases) | held (48,123 cases) | **broken, as the known issues say** (interruption-cuts-off-paths); it held here (53,757 cases) | **broken, as the known issues say** (interruption-cuts-off-paths, message-goes-to-ending-wait); it held here (117,361 cases, 26,550 on the last build) | **broken, as the known issues say** (interruption-cuts-off-paths, message-goes-to-ending-wait); it held here (108,957 cases, 36,017 on the last build) | **broken, as the known issues say** (interruption-cuts-off-paths, message-goes-to-ending-wait); it held here (42,311 cases) | **broken, as the known issues say** (interruption-cuts-off-paths, message-goes-to-ending-wait); it held here (60,886 cases) |
| C-P2.7 | An instance takes two messages of one name and key in the order of their acknowledgements. | P2 | Compare the journal's order with the clients' order. [`overtaken`] | held (328,483 cases) | held (151,475 cases) | held (162,689 cases) | held (376,428 cases, 83,686 on the last build) | held (343,089 cases, 115,068 on the last build) | held (133,384 cases) | held (154,821 cases) |
| C-P2.8 | A message's status can be read, and agrees with the journals. | P2 | Read each status at the end. [`message-status`, `status-changed`] | held (116,775 cases) | held for the final statuses (88,320 cases); guarantees.md admits that `EXPIRED` can turn into `DELIVERED`, which was not checked | held (86,763 cases) | held (173,729 cases, 39,412 on the last build) | held (172,248 cases, 58,508 on the last build) | held (69,647 cases) | held (102,873 cases) |
| C-P2.9 | A message that is acknowledged before its taker's deadline beats that timer, unless the journal says that it may have been missed. | P2 | Publish 5 ms to 3 s before each kind of deadline. [`message-beaten`] | **broken**: F6; held in 1,819 other cases | held (1,190 cases) | held (625 cases) | held (1,322 cases, 270 on the last build) | held (1,233 cases, 309 on the last build) | held (244 cases) | held (243 cases) |
| C-P2.10 | Where a key is stored does not decide whether its messages expire. | P2 | Send each message of a chain once the one before is acknowledged, with random keys. [`next-message-expired`, `message-wait-not-open`, `wait-behind-catcher-not-open`, `next-expired-behind-timer`, `next-expired-behind-start`] | **broken**: F4, F11 | **broken**: N4 | **broken, as the known issues say** (unacknowledged-wait, thrown-signal-chain); it held here (6,022 cases) | **broken, as the known issues say** (unacknowledged-wait, thrown-signal-chain); it held here (11,284 cases, 2,588 on the last build) | **broken, as the known issues say** (thrown-signal-chain); M17 and M18 broke it at `2fa2bd1`, and it held here on the last build | **broken, as the known issues say** (thrown-signal-chain); it held here (4,617 cases) | **broken**: M26; it held wherever no endless circle branched |
| C-P2.11 | An instance that keeps coming back to wait takes its messages as fast as they are acknowledged, or the sender is refused. | P2 | Feed a loop, and require that no message expires and that none is taken long after its acknowledgement. [`loop-lost-message`, `extended-message-taken`] | **broken**: F13; a loop of its own lost none of 6,800 | **broken**: N8; no loop lost a message | **broken**: M10; no loop lost a message | **broken**: M10, and see loop-falls-behind; no loop lost a message | **broken**: M10, and see loop-falls-behind; no loop lost a message | **broken**: M10, and see loop-falls-behind; no loop lost a message | **broken**: M10, and see loop-falls-behind; no loop lost a message |
| C-P2.12 | Messages of one key start one instance at a time, each once and in order. | P2 (Camunda's rules) | Publish three to a message start event, and compare the instances' lives. [`message-start-overlaps`] | held (7,387 cases) | held (2,891 cases) | held (2,736 cases) | held (4,974 cases, 1,054 on the last build) | held (5,247 cases, 1,733 on the last build) | held (1,857 cases) | held (2,056 cases) |
| C-P3.1 | The request that opens a signal wait is acknowledged only once that wait is open. | P3 | After each of 23 kinds of request, send the signal at once. [`signal-wait-not-open`] | held (7,282 cases) | held (3,154 cases) | **broken, as the known issues say** (unacknowledged-wait, thrown-signal-chain); it held here (2,088 cases) | **broken, as the known issues say** (unacknowledged-wait, thrown-signal-chain); it held here (4,180 cases, 945 on the last build) | **broken, as the known issues say** (thrown-signal-chain); M17 broke it at `2fa2bd1`, and it held here on the last build | **broken, as the known issues say** (thrown-signal-chain); it held here (1,566 cases) | **broken, as the known issues say** (thrown-signal-chain); it held here (1,711 cases) |
| C-P3.2 | A signal reaches every instance whose wait was open from before it was sent until it was acknowledged. | P3 | Follow each wait from its opening to its end. [`signal-missed`] | held (88,954 cases) | held (55,196 cases) | held (61,348 cases) | held (137,581 cases, 31,605 on the last build) | held (127,579 cases, 43,324 on the last build) | held (49,383 cases) | held (71,524 cases) |
| C-P3.3 | Nothing that is sent after a signal's acknowledgement overtakes it. | P3 | Send messages straight after it, and compare the order in the journal. [`overtaken`, `acknowledged-before-delivered`, `recall-overtaken`] | held (328,483 cases) | held (220,614 cases) | held (240,891 cases) | held (557,300 cases, 123,736 on the last build) | held (509,796 cases, 172,224 on the last build) | held (196,526 cases) | held (230,365 cases) |
| C-P3.4 | A signal never reaches one catch twice, nor an instance that began to wait after its acknowledgement. | P3 | Use instances that return to the wait, and repeat the signal late. [`doubled`, `signal-after`] | held (923,814 cases) | held (481,370 cases) | held (504,120 cases) | held (1,078,927 cases, 265,920 on the last build) | held (1,112,184 cases, 432,881 on the last build) | held (472,251 cases) | held (544,857 cases) |
| C-P3.5 | While one shard is down the outcome is unknown, the others deliver all the same, and that shard delivers when it is back. | P3 | The rules `dead-shard-means-unknown` and `live-shards-deliver` of `verify`. | held (2 runs of `verify`) | held (1 run of `verify`) | held (`verify`: run 123) | held (`verify`: runs 186 and 240) | held (`verify`: runs 301 and 371) | held (`verify`: run 409) | held (`verify`: run 465) |
| C-P3.6 | With its shards live, all of a signal's deliveries are made within 5 s. | P3 | Compare each `SIGNAL_RECEIVED` with the acknowledgement. [`signal-slow`] | held (no late delivery in any run); not checked at scale, where it is admitted to be missed | held (no late delivery); not checked at scale | **broken**: M11; no other delivery was late at this small scale, but see unfit-signals-accepted | **broken, as the known issues say** (unfit-signals-accepted, heavy-signal-delays-others); no delivery was late at this small scale | **broken, as the known issues say** (unfit-signals-accepted, heavy-signal-delays-others); no delivery was late at this small scale | **broken, as the known issues say** (unfit-signals-accepted, heavy-signal-delays-others); no delivery was late at this small scale | **broken, as the known issues say** (unfit-signals-accepted, heavy-signal-delays-others); no delivery was late at this small scale |
| C-P4.1 | An entry that has been read never changes. | P4 | Compare a hash of every page that was read with the final journal. [`read-changed`] | held (178,151 cases) | held (46,787 cases) | held (56,905 cases) | held (132,761 cases, 29,849 on the last build) | held (115,904 cases, 35,573 on the last build) | held (45,049 cases) | held (50,901 cases) |
| C-P4.2 | Journal reads are linearizable through any node. | P4 | As B5, and no read may lack an acknowledged write. [`read-backwards`, `read-misses-write`] | held (309,120 cases) | held (77,597 cases) | held (94,297 cases) | held (224,901 cases, 49,462 on the last build) | held (196,723 cases, 60,164 on the last build) | held (75,964 cases) | held (84,579 cases) |
| C-P4.3 | Folding the journal gives the instance's state. | P4 | Compare each read of the state and its variables with the fold at that version. [`read-changed`] | held (178,151 cases) | held (46,787 cases) | held (56,905 cases) | held (132,761 cases, 29,849 on the last build) | held (115,904 cases, 35,573 on the last build) | held (45,049 cases) | held (50,901 cases) |
| C-P4.4 | A history has no cap on its length, and a step costs no more on a long one. | P4 | Time the steps of an instance with a million events. [`long-history`] | not checked | not checked | held (15 million events: run 81) | held (15 million events: runs 178, 230 and 264) | held (15 million events: run 315) | held (run 415) | held (run 477) |
| C-P5.1 | A timer fires exactly once, and a cancelled one never. | P5 | As B7, with timers that race messages and cancellations. [`timer-twice`, `timer-lost`] | held (1,189,590 cases) | held (748,958 cases) | held (860,853 cases) | held (1,718,848 cases, 469,526 on the last build) | held (1,468,232 cases, 508,331 on the last build) | held (587,725 cases) | held (700,501 cases) |
| C-P5.2 | One clock that is wrong by any amount neither fires a timer early nor drags the shard's time along. | P5 | Step and drift one clock by 8 ms to 20 years, and compare all stamps with the recorder's clock. [`timer-early`, `stamp-ahead`] | **broken**: F5; held with one wrong clock alone | held (3,237,836 cases, with F5's faults) | **broken, as the known issues say** (lasting-clock-jump, on a cluster of one node); it held here with three replicas (3,324,656 cases) | **broken, as the known issues say** (lasting-clock-jump, on a cluster of one node); it held here with three replicas (8,338,700 cases, 1,833,882 on the last build) | **broken, as the known issues say** (lasting-clock-jump, on a cluster of one node); it held here with three replicas (7,943,892 cases, 2,694,060 on the last build) | **broken, as the known issues say** (lasting-clock-jump, on a cluster of one node); it held here with three replicas (2,879,683 cases) | **broken, as the known issues say** (lasting-clock-jump, on a cluster of one node); it held here with three replicas (3,274,393 cases) |
| C-P5.3 | A duration runs from no earlier than the sending of the request that caused it. | P5 | Compare `dueAt` with the first attempt. [`timer-early`, `wrong-place`] | **broken**: F5; held otherwise | held (3,415,774 cases) | held (3,513,791 cases) | held (8,785,144 cases, 1,938,354 on the last build) | held (8,363,883 cases, 2,845,661 on the last build) | held (3,042,448 cases) | held (3,489,255 cases) |
| C-P5.4 | A timer fires within 5 s while its shard has a live majority, even across a change of leader. | P5 | Derive the majority from the log of faults, with P8's graces. [`timer-late`, `timer-slow-after-outage`, `timer-not-moved-on`] | **broken**: F2, F12, F14 | **broken**: N1, N2, N5 | **broken**: M1, M4, M5, M11, M12 | **broken**: M1, M4, M5, M11 to M13 | **broken**: M1, M4, M5, M11 to M13 | **broken**: M1, M4, M5 and M11 to M13, and see slow-relays-delay-election and unfit-timers-accepted | **broken**: M1, M4, M5, M11 to M13 and M24, and see slow-relays-delay-election and unfit-timers-accepted |
| C-P6.1 | Each view names its version, and each query its position and the shards that did not answer. | P6 | Check that the position and `missingShards` cover all slots. [`view-wrong`, `position-silent`] | held (618,872 cases) | held (347,680 cases) | held (390,234 cases) | held (898,346 cases, 201,075 on the last build) | held (841,634 cases, 283,006 on the last build) | held (321,676 cases) | held (394,052 cases) |
| C-P6.2 | No later answer, to any client through any node, reflects less. | P6 | Order all views and positions by real time. [`view-backwards`, `position-backwards`] | held (750,611 cases) | held (447,634 cases) | held (451,423 cases) | held (1,151,584 cases, 235,864 on the last build) | held (1,081,747 cases, 380,151 on the last build) | held (391,041 cases) | held (513,354 cases) |
| C-P6.3 | A stalled view does not slow writes, and catches up afterwards. | P6 | Pause and rebuild views under load. [`view-behind`] | held (43,554 cases) | held (30,944 cases) | held (35,763 cases) | held (81,305 cases, 19,595 on the last build) | held (70,159 cases, 22,932 on the last build) | held (27,276 cases) | held (30,694 cases) |
| C-P7.1 | Under overload, starts are refused first and promptly, while timers, messages, signals and job results go on. | P7 | Run the floods, and judge the bystanders' timers and refusals. | held (7 floods of `verify`, and 3 of the checker) | **broken**: N9 | **broken**: M8, M12 | **broken**: M8, M12; see also full-disk-refuses-live | **broken**: M8, M12; see also full-disk-refuses-live | **broken**: M8, M12; see also full-disk-refuses-live | **broken**: M8, M12; see also full-disk-refuses-live |
| C-P7.2 | A message or a signal that would create an instance is refused like a start. | P7 | Run the scenario `flood-messages`. | held (1 flood of 106,890 messages) | held (1 flood of about 90,000 messages) | held (1 flood: run 90) | held (runs 184, 231 and 262) | held (runs 305 and 392) | held (run 417) | held (run 520) |
| C-P7.3 | When the load ends, the cluster recovers by itself. | P7 | Require all nodes to be ready and all accepted work to end. | held (4 runs with floods) | held (every flood and mixed load) | **broken, as the known issues say** (loop-uses-up-disk); it held here in every flood and mixed load | **broken, as the known issues say** (low-disk-stops-finite-work, followers-disks-unwatched); it held here in every flood and mixed load | **broken, as the known issues say** (low-disk-stops-finite-work, throttled-circle-stalls); it held here in every flood and mixed load | **broken, as the known issues say** (low-disk-stops-finite-work, throttled-circle-stalls); it held here in every flood and mixed load | **broken, as the known issues say** (low-disk-stops-finite-work, throttled-circle-stalls); it held here in every flood and mixed load |
| C-P7.4 | A nearly full disk refuses starts, and loses nothing. | P7 | Run the scenario `full-disk` with `-power`. | held (1 run, 441 refusals) | held (1 run) | held (1 run, over 500 refusals: run 94) | **broken, as the known issues say** (followers-disks-unwatched); with two full disks of three, starts were refused and nothing was lost (runs 164 and 218) | **broken, as the known issues say** (starts-fill-one-disk); with one or two full disks of three, nothing was lost (runs 302, 375 and 376) | **broken, as the known issues say** (starts-fill-one-disk); with two full disks of three, nothing was lost (run 431) | **broken, as the known issues say** (starts-fill-one-disk); with two full disks of three, nothing was lost (run 521) |
| C-P8.1 | A node with an empty, older or corrupt disk catches up without an operator, and gives no wrong answer meanwhile. | P8 | Spoil one disk at a time, and judge all other rules. [`one-bad-disk-waits`] | held (56 episodes); but see F3 | held (31 episodes with one bad disk) | **broken**: M4; it held with one bad disk and no reboot beside it, and no answer was wrong | **broken**: M4, and see lone-founder-goes-on and machine-restored-with-mark; it held with one bad disk and no reboot beside it, and no answer was wrong | **broken**: M4, and see lone-founder-goes-on and machine-restored-with-mark; it held with one bad disk and no reboot beside it, and no answer was wrong | **broken**: M4, and see lone-founder-goes-on and machine-restored-with-mark; it held with one bad disk and no reboot beside it, and no answer was wrong | **broken**: M4, and see lone-founder-goes-on and machine-restored-with-mark; it held with one bad disk and no reboot beside it, and no answer was wrong |
| C-P8.2 | A replica is live 10 s after a restart, 10 s after a reboot once it reaches the others, and 60 s later with a bad disk. | P8 | Take a second replica away after the grace, and judge the timers. [`timer-late`] | **broken**: F12 | **broken**: N10, with `--fence-after`; it held with the default flags | **broken**: M11, with `--fence-after`; it held with the default flags, but see slow-to-count-again | **broken**: M11, with `--fence-after`; it held with the default flags, but see slow-to-count-again | **broken**: M11, with `--fence-after`; it held with the default flags, but see slow-to-count-again | **broken**: M11, with `--fence-after`; it held with the default flags, but see slow-to-count-again | **broken**: M11, with `--fence-after`; it held with the default flags, but see slow-to-count-again |
| C-P8.3 | Two bad disks, in any order and however close together, make a shard wait and never forget. | P8 | Run the fault `twobad`, and the scenario `two-stale`. | **broken**: F15; nothing was seen forgotten in 29 other episodes | **broken**: N11; nothing was forgotten in 14 episodes of `twobad`, in F15's case, or with three blank or swapped disks | **broken**: M7; nothing was forgotten in `twobad`, `two-torn` or `blank` | **broken**: M7, and see loopback-seeds-found-again and recover-leaves-no-leader; nothing was forgotten in `twobad`, `two-torn`, `blank` or `swapped` | **broken**: M7, and see loopback-seeds-found-again; nothing was forgotten in `twobad`, `two-torn`, `blank` or `swapped` | **broken**: M7, and see loopback-seeds-found-again; nothing was forgotten in `twobad`, `two-torn` or `blank` | **broken**: M7, and see loopback-seeds-found-again; nothing was forgotten in `twobad`, `two-torn` or `blank` |
| C-P8.4 | A replica finds damage in its own files without waiting for a request. | P8 | Run the scenario `latent`. | held (1 run, 26 damaged files) | held (1 run, 22 damaged files) | held (1 run, 4 damaged files: run 97) | held (39 damaged files: runs 163 and 261) | held (run 310) | held (run 424) | held (run 507) |
| C-P9.1 | With the catalog down, every shard with a majority goes on running instances, starting known processes and electing leaders. | P9 | Take away the catalog's majority, and judge the other shards' timers and answers. | held (1 run) | held (1 run) | **broken, as the known issues say** (timer-waits-for-decision); it held here without decisions (run 92) | **broken, as the known issues say** (timer-waits-for-decision); it held here without decisions (run 166) | **broken, as the known issues say** (timer-waits-for-decision); it held here without decisions (runs 300 and 384) | **broken, as the known issues say** (timer-waits-for-decision); it held here without decisions (run 413) | **broken, as the known issues say** (timer-waits-for-decision); it held here without decisions (run 505) |
| C-P9.2 | No shard has two replicas on one machine, nor a majority in one zone. | P9 | The placement rules of `verify`. | held (42 cases of `verify`) | held (34 cases of `verify`) | held (46 cases of `verify`) | held (`verify`: runs 186 and 240) | held (`verify`: runs 301 and 371) | held (`verify`: run 409) | held (`verify`: run 465) |
| C-P10.1 | No request, model, search or client can crash a node, stop a shard or make another process's timers late. | P10 | Run `verify --schedule floods`, and watch for nodes that exit. [`locked-out`] | held (7 floods of `verify`, and 3 of the checker); no node exited in any run; hostile input was not tried | held (11 floods of `verify`, and those of the checker); no node exited in any run; hostile input was not tried | **broken**: M2 shuts clients out of a node. No node exited, and no flood made a bystander's timer late, but see models-outgrow-cache, many-heavy-processes and unbounded-wide-reads | **broken**: M2 and M12. No flood of the checker's made a bystander's timer late, but see models-outgrow-cache, many-heavy-processes, unbounded-wide-reads, many-types-use-up-leases and known-connections | **broken**: M2 and M12. No flood of the checker's, and no endless chain of signals, made a bystander's timer late, but see models-outgrow-cache, many-heavy-processes, unbounded-wide-reads, many-types-use-up-leases, known-connections and throttled-circle-stalls | **broken**: M2, M12; no node exited, but see models-outgrow-cache, many-heavy-processes, unbounded-wide-reads, many-types-use-up-leases, known-connections and throttled-circle-stalls | **broken**: M2, M12; no node exited, but see models-outgrow-cache, many-heavy-processes, unbounded-wide-reads, many-types-use-up-leases, known-connections and throttled-circle-stalls |
| C-P10.2 | An operator can always stop a runaway process and get its disk space back. | P10 | Suspend, cancel and erase a runaway, and measure the disk. [`runaway`] | not checked | not checked | held (run 81: 84% of the space came back within 13 s) | held (over half of the space came back within 10 s: runs 178, 230 and 264) | held (over half of the space came back within 10 s: run 315; endless chains of signals were stopped: runs 277, 345 and 361) | held (run 415; endless chains of signals were stopped: run 427) | held (run 477; endless chains of signals were stopped: run 516) |
| C-J.1 | A job is handed out at least once, and only after its creation is committed. | Jobs | Require each hand-out to be in a journal, and each instance to end. [`job-phantom`, `start-dropped`] | held (248,875 cases) | held (132,095 cases) | held (152,854 cases) | held (287,972 cases, 91,521 on the last build) | held (223,143 cases, 77,963 on the last build) | held (78,592 cases) | held (85,635 cases) |
| C-J.2 | A job goes to one worker at a time, until its lease runs out or its shard changes leader. | Jobs | Look for two hand-outs within one lease while nothing failed. [`lease-shared`] | held (6,333 cases) | held (2,963 cases) | held (2,134 cases) | held (5,126 cases, 1,158 on the last build) | held (5,260 cases, 1,851 on the last build) | held (2,098 cases) | held (2,066 cases) |
| C-J.3 | A job that is leased has been given to that worker, if the worker's poll was answered. | Jobs; guarantees.md | Name each poll uniquely, and compare the wait's `worker` with that poll's answer. [`leased-to-nobody`] | **broken**: F10 | held from `eff0088` on (F10's case lost 0 of 171 jobs, and 110 of 165 at `1595779`) | held (1,132 cases) | held (2,670 cases, 596 on the last build) | held (2,704 cases, 925 on the last build) | held (1,003 cases) | **broken**: M25, for a moment each time (1,041 cases) |
| C-D.1 | A start after an acknowledged deployment gets that version or a later one, except through nodes that are named as not reached. | Deployments | Deploy, and start through any node at once. [`deployment-wrong`] | held (9,220 cases) | held (3,612 cases) | held (3,150 cases) | held (6,598 cases, 1,566 on the last build) | held (6,816 cases, 2,004 on the last build) | held (2,814 cases) | held (2,716 cases) |
| C-D.2 | A message or a signal that is acknowledged after a deployment starts what that deployment says, through any node. | Deployments | Run the scenario `unreached`. | held (18 cases, and 1 run of `verify`) | held (1 run of `unreached`, and 1 of `verify`) | held (1 run of `unreached`: run 95) | held (`unreached`: run 161; `verify`: runs 186 and 240) | held (`unreached`: runs 297 and 383; `verify`: runs 301 and 371) | held (`unreached`: run 414; `verify`: run 409) | held (`unreached`: run 511; `verify`: run 465) |
| C-M.1 | What is not supported is refused at deployment, and malformed or oversized input changes nothing. | Models; HTTP | Send such input, and read the state afterwards. | not checked | held for five kinds of bad input (the story `malformed`); the rest was not checked | held for five kinds of bad input (the story `malformed`); the rest was not checked | held for five kinds of bad input (the story `malformed`); the rest was not checked | held for five kinds of bad input (the story `malformed`); the rest was not checked | held for five kinds of bad input (the story `malformed`); the rest was not checked | held for five kinds of bad input (the story `malformed`); the rest was not checked |

## The documents

| id | promise | source | how to check it | verdict at `5c48dae` | verdict up to `d17d18c` | verdict up to `8fdeb62` | verdict up to `84fd7f0` | verdict up to `e2fa674` | verdict at `0bc56e4` | verdict now |
|---|---|---|---|---|---|---|---|---|---|---|
| D1 | A call starts one child, whose result reaches the parent once, and no child is left behind. | guarantees.md, calls | Match `CHILD_REQUESTED` with the children's `CALL_RECEIVED`. [`child`] | held (29,581 cases) | held (7,326 cases) | held (9,252 cases) | held (18,628 cases, 4,018 on the last build) | **broken**: M21; it held without an accepted loss (16,395 cases, 4,260 on the last build) | **broken, as the known issues say** (orphan-cannot-be-cancelled, where an accepted loss leaves a child behind). M21 is mended (runs 393, 401, 402 and 409), and the row held in every run here (3,915 cases) | held (4,402 cases; runs 465, 472, 518, 524 and 525). A child whose call an accepted loss has taken runs on until an operator cancels it |
| D2 | A timer start event starts one instance for each due time, and never early. | guarantees.md, calls | Deploy a cycle of four, and count the instances. [`timer-lost`] | held (231 deployments) | held (the story `cycle`, in every run with all stories) | held (the story `cycle`, in every run with all stories) | held (the story `cycle`, in every run with all stories) | held (the story `cycle`, in every run with all stories) | held (the story `cycle`, in the runs with all stories) | held (the story `cycle`, in the runs with all stories) |
| D3 | An evaluation of conditional start events starts one instance for each true condition, and a repeat names the same ones. | guarantees.md, calls | Compare the reply with the journals that carry its id. [`conditional-wrong`] | held (1,692 cases) | held (740 cases) | held (512 cases) | held (1,279 cases, 286 on the last build) | held (1,374 cases, 490 on the last build) | held (488 cases) | held (540 cases) |
| D4 | A deleted definition starts nothing, and a suspended process refuses starts with 409 once that is acknowledged. | guarantees.md; repairs.md | Start through any node after each change. [`deployment-wrong`] | held (9,220 cases) | held (3,612 cases) | held (3,150 cases) | held (6,598 cases, 1,566 on the last build) | held (6,816 cases, 2,004 on the last build) | held (2,814 cases) | held (2,716 cases) |
| D5 | The times in a journal are never more than about a millisecond ahead. | guarantees.md, clocks | Compare each stamp with the moment of its acknowledgement. [`stamp-ahead`] | **broken**: F5; held in 331,412 other cases | held (229,577 cases) | held (229,948 cases) | held (430,677 cases, 116,870 on the last build) | held (511,187 cases, 220,382 on the last build) | held (240,618 cases) | held (247,688 cases) |
| D6 | A node answers every write within about 7 s, even if its own disk has stalled. | guarantees.md, outcomes | Look for answers that took over 8 s. [`answer-slow`] | held (no answer took over 8 s at a running node) | held (no answer took over 8 s at a running node) | **broken**: M2 up to `a12c463`, and some starts took over 9 s in the overload of M8; no other answer took over 8 s at a running node | **broken**: M12, where starts took up to 9.4 s; no other answer took over 8 s at a running node | **broken**: M12, where starts took up to 10.2 s; no other answer took over 8 s at a running node | **broken**: M12, M22 | **broken**: M12, M24 |
| D7 | A publication whose message may lead to another message wait is acknowledged only once it is taken. | models.md, published messages | Compare `MESSAGE_RECEIVED` with the acknowledgement. [`acknowledged-before-taken`, `recall-overtaken`, `next-expired-behind-timer`] | **broken**: F11 | **broken**: N4; it held for waits that a request opened | **broken, as the known issues say** (unacknowledged-wait); it held here (8,121 cases) | **broken, as the known issues say** (unacknowledged-wait); it held here (15,206 cases, 3,455 on the last build) | held on the last build (16,350 cases, 5,726 on the last build); M17 broke it at `2fa2bd1` | held (6,009 cases) | held (6,876 cases) |
| D8 | A sender's next message cannot expire because its previous one was held up. | models.md, published messages | Send a chain of three with short times to live, also through a thrown signal. [`next-message-expired`, `next-expired-after-throw`, `next-expired-after-chain`, `next-lost-behind-deployment`, `wait-behind-catcher-not-open`, `next-expired-behind-timer`, `next-expired-behind-start`, `next-expired-after-circle`, `next-expired-behind-hub`, `acknowledged-before-wait`] | **broken**: F11 | **broken**: N4 | **broken, as the known issues say** (unacknowledged-wait, thrown-signal-chain); it held here (5,086 cases) | **broken, as the known issues say** (unacknowledged-wait, thrown-signal-chain); it held here (9,310 cases, 2,146 on the last build) | **broken, as the known issues say** (thrown-signal-chain); M17 and M18 broke it at `2fa2bd1`, and it held here on the last build | **broken, as the known issues say** (thrown-signal-chain); it held here (3,940 cases) | **broken**: M26; it held wherever no endless circle branched |
| D9 | A message in line for a loop expires only if the loop stays away for its whole time to live. | guarantees.md; models.md | Feed loops that pause between waits, and loops that call a child for each message. [`loop-lost-message`, `child-loop-lost-message`] | **broken**: F13 | held (4,136 cases) | held (3,584 cases) | held (5,736 cases, 1,400 on the last build) | held (5,464 cases, 1,864 on the last build) | held (2,736 cases) | held (2,400 cases) |
| D10 | `MESSAGE_MAY_HAVE_BEEN_MISSED` appears only in an outage, or within milliseconds of the wait's opening. | models.md, published messages | Look for it on waits that were open for a second without a fault. [`missed-without-outage`] | held (148 cases) | held (35 cases) | held (29 cases) | held (59 cases, 13 on the last build) | held (34 cases, 14 on the last build) | held (25 cases) | held (33 cases) |
| D11 | A correlation is answered once an instance has taken it, and names that instance. After a 404 nobody gets it. | api.md, routes | Race correlations with each other, a cancellation and a deadline, and open a later wait. [`correlation-wrong`, `correlation-refused`] | held (4,331 cases) | held (1,876 cases) | held (4,820 cases) | held (2,818 cases, 634 on the last build) | held (3,002 cases, 1,003 on the last build) | held (1,001 cases) | held (1,113 cases) |
| D12 | A start with `awaitCompletion` is answered with the variables once the instance has completed, and a repeat waits for the same instance. | api.md, routes | Compare the reply with the journal. [`await-wrong`] | held (1,174 cases) | held (495 cases) | held (457 cases) | held (936 cases, 209 on the last build) | held (967 cases, 347 on the last build) | held (337 cases) | held (367 cases) |
| D13 | Of several claims or completions of a user task exactly one wins, and a read of the task is linearizable. | api.md; models.md | Race them, and read the task after each. [`task-wrong`] | held (9,068 cases) | held (3,712 cases) | held (2,732 cases) | held (6,972 cases, 1,428 on the last build) | held (7,268 cases, 2,644 on the last build) | held (2,456 cases) | held (2,796 cases) |
| D14 | The repeat of a cancellation under its id does not skip the `canceling` listeners. | models.md; from-camunda.md | Repeat it, and look for the listener's job. [`listeners-skipped`] | held (537 cases) | held (344 cases) | held (271 cases) | held (646 cases, 145 on the last build) | held (691 cases, 252 on the last build) | held (274 cases) | held (273 cases) |
| D15 | A modification is atomic, and takes effect once under its id. | repairs.md | Repeat it, and count the activations. [`modification-wrong`] | held (1,721 cases) | held (907 cases) | held (507 cases) | held (1,222 cases, 284 on the last build) | held (1,323 cases, 450 on the last build) | held (464 cases) | held (444 cases) |
| D16 | A migration is atomic and takes effect once. A mapped event keeps its wait, and a timer keeps its due time and fires once. | repairs.md | Migrate back and forth while messages, a signal and a timer arrive. [`migration-lost-input`, `doubled-by-migration`] | **broken**: F1, F4 | held (14,512 cases) | held (8,837 cases) | held (18,985 cases, 4,242 on the last build) | held (20,192 cases, 7,281 on the last build) | held (8,663 cases) | held (7,930 cases) |
| D17 | A suspended instance enters no element, fires no timer and hands out no job. It records what arrives, and goes on when resumed. | repairs.md | Read the journal between the two events, and compare the polls. [`suspension-ignored`] | held (10,071 cases) | held (4,154 cases) | held (3,071 cases) | held (7,694 cases, 1,737 on the last build) | held (8,089 cases, 2,928 on the last build) | held (3,481 cases) | held (3,206 cases) |
| D18 | A failure, an update of retries, a resolution and a moved timer each take effect once, and the timer fires at its new time. | api.md; repairs.md | Play them in turn with repeats. [`repair-refused`] | held (10,218 cases) | held (4,176 cases) | held (3,240 cases) | held (7,578 cases, 1,668 on the last build) | held (8,400 cases, 2,814 on the last build) | held (3,186 cases) | held (3,162 cases) |
| D19 | In a batch operation an instance that matches throughout has exactly one turn, and one that was started after the acknowledgement has none. | batch-operations.md | Count the events with the id `batch-KEY`. [`batch-turns`] | held (68,352 cases) | held (31,429 cases) | held (3,736 cases) | held (33,206 cases, 2,128 on the last build) | held (26,734 cases, 3,633 on the last build) | held (3,856 cases) | held (3,748 cases) |
| D20 | Once the suspension of a batch operation is acknowledged, no further instance is changed. | batch-operations.md | Compare the stamps of the turns with that acknowledgement. [`batch-goes-on`] | held (26,052 cases) | held (13,518 cases) | held (612 cases) | held (12,762 cases, 342 on the last build) | held (9,324 cases, 636 on the last build) | held (738 cases) | held (582 cases) |
| D21 | A batch operation ends, with true counts, and the same request id gives the same operation. | batch-operations.md | Follow it to its end. [`batch-stuck`, `batch-count`, `batch-total`] | **broken**: F9, once; the ends and final counts held in 1,070 cases | held (1,712 cases); F9 was seen only once before, so this is weak evidence | held (1,243 cases) | held (3,200 cases, 694 on the last build) | held (3,409 cases, 1,187 on the last build) | held (1,242 cases) | held (1,258 cases) |
| D22 | Reads and searches do not find an erased instance, and repeats of its requests neither recreate it nor change their answers. | batch-operations.md, erasing | Erase, repeat, and read through any node. [`erasure-wrong`, `erased-result-differs`] | **broken**: F8; held in 16,885 other cases | **broken**: N7; erased instances stayed gone | held from `8fdeb62` on (M9 before it); erased instances stayed gone (6,651 cases) | held (13,413 cases, 2,987 on the last build) | held (13,907 cases, 4,901 on the last build) | held (5,463 cases) | held (5,407 cases) |
| D23 | Erasing an instance takes nothing from others: its parent, child, successor, business id and thrown signal are unaffected. | batch-operations.md; guarantees.md | Erase it the moment it has ended. [`erasure-harms`] | held (3,187 cases) | held (1,392 cases) | held (1,268 cases) | held (2,669 cases, 609 on the last build) | held (2,791 cases, 959 on the last build) | held (1,246 cases) | held (1,053 cases) |
| D24 | A job's `deadline` is when its lease ends. | api.md, routes | Compare it with the poll's time plus its timeout, also under one wrong clock. [`lease-deadline`] | held (6,333 cases) | held (2,963 cases) | held (2,134 cases) | held (5,126 cases, 1,158 on the last build) | held (5,260 cases, 1,851 on the last build) | held (2,098 cases) | held (2,066 cases) |
| D25 | A search reflects every write that was acknowledged before it was sent. | api.md, consistency | Compare its versions with the acknowledgements. [`view-misses-write`] | held (599,424 cases) | held (336,030 cases) | held (377,814 cases) | held (868,158 cases, 194,709 on the last build) | held (813,320 cases, 273,473 on the last build) | held (311,132 cases) | held (381,692 cases) |
| D26 | Following all cursors of the change feed gives each event once, in each instance's order, across failovers and splits. | api.md, change feed | Compare the feed with the final journals. [`feed`] | held (303,271 cases) | held (187,198 cases) | held (190,133 cases) | held (362,773 cases, 107,527 on the last build) | held (308,179 cases, 107,016 on the last build) | held (109,645 cases) | held (128,334 cases) |
| D27 | An item that matches throughout a paged search is returned exactly once, and counts are exact at their position. | api.md, searches | Follow one instance through each change by a search, compare the final counts with the journals, and see the paging rules of `verify`. [`search-wrong`, `counts-wrong`] | held (11,672 cases) | held (14,400 cases) | held (14,022 cases) | held (31,998 cases, 6,973 on the last build) | held (36,593 cases, 14,052 on the last build) | held (16,284 cases) | held (20,155 cases) |
| D28 | A backup has every write that was acknowledged before it began, none that was sent after it ended, and nothing twice. | backup.md | Restore a backup that was taken under faults, and read all its journals. [`backup`] | held (1,838,690 cases) | held (794,539 cases) | held (515,635 cases) | held (1,259,988 cases, 292,872 on the last build) | **broken, as the known issues say** (setback-overwrites-backup); it held here (1,872,522 cases, 611,979 on the last build) | **broken, as the known issues say** (setback-overwrites-backup, and see two-restores-share-keys); it held here (582,001 cases) | **broken, as the known issues say** (two-older-copies, and see two-restores-share-keys); it held here (616,810 cases) |
| D29 | An interrupted move finishes or is rolled back, and drains and joins end without an operator. | growth.md | Run `-grow`, `-aim` and `-ops`, and require the cluster to settle. | held (724 moves) | held (over 500 moves) | held (576 moves, also under stepping clocks and on 24 nodes) | held (1,167 moves, also under stepping clocks and on 24 nodes) | held (1,442 moves, also under stepping clocks and on 24 nodes) | held (447 moves, also under stepping clocks and on 26 nodes) | held (521 moves, also under stepping clocks and on 26 nodes) |
| D30 | A node stops within ten seconds of SIGTERM, and a rolling restart loses nothing. | upgrades.md | Run `-ops roll`. | held (4 runs) | held (8 rolling restarts, some of them partial) | held (in every run with `roll`) | held (in every run with `roll` within one build) | held (in every run with `roll` within one build) | held (in every run with `roll`) | held (in every run with `roll`) |
| D31 | After a replica has been silent for `--fence-after`, either of the others can reboot without it, and nothing is forgotten when it returns. | guarantees.md, reboots | Run the fault `fenced` with a short `-fence`. | nothing was forgotten (18 episodes); **broken** if both others reboot: F12 | held as far as checked: nothing was forgotten in the `fenced` episodes; a reboot of both others was not tried | held (run 104; nothing was forgotten in the 7 episodes of `fenced` in run 100) | held (runs 174 and 268; nothing was forgotten in the episodes of `fenced` in run 156) | held (run 316; nothing was forgotten in the episodes of `fenced` in run 327) | held (run 426) | held (run 499) |
| D32 | A node behind links of 200 to 1,300 ms costs the other nodes no answer, and delays no timer beyond 5 s. | guarantees.md; P5 | Run the fault `far`, and the scenario `far`. | **broken**: F2; held while the other two replicas were up | **broken**: N1, N2 | **broken**: M5; it held while the other two replicas were up | **broken**: M5, M13; it held while the other two replicas were in touch | **broken**: M5, M13; it held while the other two replicas were in touch | **broken**: M5, M13; it held while the other two replicas were in touch | **broken**: M5, M13; it held while the other two replicas were in touch |
| D33 | Roles are enforced on every route, and a revoked token is refused within a second. | security.md | Call every route with every role. [`role-ignored`] | not checked | not checked | held over HTTP (113 routes and 5 revoked tokens: run 111); gRPC was not tried | held over HTTP (113 routes and 5 revoked tokens: runs 167, 220 and 254); gRPC was not tried | held over HTTP (runs 308 and 374); gRPC was not tried | held over HTTP (run 406); gRPC was not tried | held over HTTP (run 527); gRPC was not tried |
| D34 | Camunda's stock clients work unchanged over gRPC, with the same outcomes and request ids. | README.md; api.md | Record those clients' calls under the same faults. | not checked | not checked | **broken, as the known issues say** (java-empty-list-ignored); pyzeebe 4.7.0 held under faults (runs 71, 113, 118 and 130), and no other client was tried | **broken, as the known issues say** (java-empty-list-ignored); pyzeebe 4.7.0 held under faults (runs 135, 203 and 238), and no other client was tried | **broken, as the known issues say** (java-empty-list-ignored); pyzeebe 4.7.0 held under faults (runs 275, 325, 326 and 366), and no other client was tried | **broken, as the known issues say** (java-empty-list-ignored); pyzeebe 4.7.0 (runs 394, 403, 423 and 436) and @camunda8/sdk 8.8.13 (runs 408 and 443) held under faults, and the Java client was not tried | **broken, as the known issues say** (java-empty-list-ignored); pyzeebe 4.7.0 (runs 452, 462 and 491) and @camunda8/sdk 8.8.13 (runs 453 and 479) held under faults, and the Java client was not tried |
| D35 | An upgrade is a rolling restart, and loses nothing. | upgrades.md | Run two builds side by side under load. | not checked | not checked | held (run 93, between two builds of one cluster version) | held from `f3e1d67` to the last build (run 256), within one cluster version; it **failed** towards `e762ae7`, whose change was undone (M16) | not checked: the changelog says that the two builds cannot run side by side, and there was no third | held from an earlier build of the same formats, within one cluster version (runs 397 and 436) | held, but **this verdict rests on `0bc56e4`** (runs 397 and 436); no second build had the formats of `8c40d22` |
| D36 | A shard that waits for two disks serves again once one of them is put back. | guarantees.md; operations.md | Put the true disks back, with and without a reboot in between. | **broken**: F3 | **broken**: N3; F3's case holds | held (`put-back`, `two-torn`, `blank` and `twobad`) | held (`put-back`, `two-torn`, `blank`, `swapped` and `twobad`) | held (`put-back`, `two-torn`, `blank`, `swapped` and `twobad`) | held (`put-back`, `two-torn`, `blank` and `twobad`) | held (`put-back`, `two-torn`, `blank` and `twobad`) |
| D37 | Suspending or resuming a process with its instances leaves none behind, whatever starts them meanwhile. | repairs.md | Keep starting by request, message and call, and read all journals. [`left-running`, `left-suspended`] | held (12,744 cases) | held (11,372 cases) | held (9,134 cases) | held (18,884 cases, 4,326 on the last build) | held (24,262 cases, 6,778 on the last build) | held (6,910 cases) | held (10,072 cases) |
| D38 | Each path sees the variables of its own event, as if its instance had not been paused or suspended. | models.md, results that arrive during a pause | Send two messages that set one variable to parallel paths, also through the inbox and beside an endless loop. [`variables-mixed`, `inbox-variables-mixed`, `suspension-changes-outcome`, `inbox-changes-outcome`] | not listed | not listed | not listed | **broken**: M14, and see long-path-sees-later-variables, decision-reorders-inbox and result-overtakes-condition; it held for messages that met open waits, and in 48 instances with an overdue message | **broken**: M14 and M20, and see long-path-sees-later-variables, message-goes-to-ending-wait and result-overtakes-condition; on the last build, no path saw the variables of a message that came later in a suspension | **broken**: M14 and M20, and see long-path-sees-later-variables, message-goes-to-ending-wait and result-overtakes-condition | **broken**: M14 and M20, and see long-path-sees-later-variables, message-goes-to-ending-wait, result-overtakes-condition and listener-misses-variables |
| D39 | A ready node stays ready through an election of up to 2 s. | growth.md; api.md | Run the scenario `ready`. [`ready-lapsed`] | not listed | not listed | not listed | held (62 nodes that had only just become ready) | held (10 nodes that had only just become ready: run 282) | held (run 432) | held (run 506) |

## Chains through one busy instance

In the story `hub`, each request leads through three thrown signals, and twice through one instance that all requests share. Each pass there does nothing, makes a decision, or runs 400 items.
A message with no time to live follows each acknowledgement. **None of those expired on either build, and `8c40d22` acknowledged none of 12,347 requests before its wait was open.**
The times run from a request's first attempt to its acknowledgement. Three nodes and the recorder shared two cores.

| work, and requests a second | `0bc56e4`: p50 and p99 | attempts with 504 | acknowledged too soon | `8c40d22`: p50 and p99 | attempts with 504 | runs |
|---|---|---|---|---|---|---|
| nothing, 50 for 20 s | 0.07 and 0.14 s | 0 | 0 of 1,032 | 0.09 and 0.28 s | 0 | 455, 471 |
| 400 items, 15 for 20 s | 0.06 and 0.26 s | 0 | 0 of 323 | 0.06 and 0.14 s | 0 | 456, 470 |
| 400 items, 60 for 20 s | 0.24 and 0.72 s | 0 | 0 of 1,161 | 2.4 and 12.8 s | 135 | 463, 466 |
| a decision, 50 for 20 s | 0.12 and 0.31 s | 0 | 11 of 1,001 | 1.2 and 6.2 s | 0 | 454, 469 |
| a decision, 50 for 60 s, beside the steady load | 0.28 and 4.1 s | 0 | 18 of 3,023 | 20 and 58 s | 7,887 | 487, 489 |
| a decision, 200 for 20 s | 71 and 80 s | 36,271 | 0 of 3,977 | 76 and 86 s | 40,136 | 467, 468 |
| each kind, 15 for 40 s, while nodes are killed (the slowest kind) | 0.27 and 3.9 s | 0 | 3 of 2,050 | 0.28 and 4.1 s | 0 | 488, 490 |

In run 487, the steady load got no 504, but its signals took 1.1 s at p99, where they took 55 ms on `0bc56e4`.

## A mixed load

`-mixed` runs forty processes, each with a job type of its own, and with short timers, messages and loops. Three nodes shared one core of a busy machine, and the load generator had that core and one more. The steady load is 100 starts a second.

| run | callers | cores used before and after the overload | starts accepted in about 20 s of overload | starts left unknown | messages and results that were refused | starts refused in the next 20 s, of 2,000 | latest sampled timer, until its instance had moved on |
|---|---|---|---|---|---|---|---|
| 496 | 3,000 | 0.49 and 0.58 | 59,609 | 0 | 0 | 22 | 2.5 s |
| 494 | 9,000 | 0.55 and 0.58 | 30,012 | 6,233 | 457 | 15 | 6.6 s |

Every accepted instance ended, and no start was refused from 20 s after the overload.

## Every run

The flags are those of `promise-check/`, apart from the runs of `millrace verify`. Each run had two cores of a busy machine. The first runs began before the checker learned to call `millrace backup verify`.
All ignored `extended-message-taken` (M10) and `inbox-variables-mixed` (M14), which only changes the exit status: the table lists every rule that failed.
The rules `unknown-without-fault`, `unavailable-while-live`, `unavailable-while-all-live`, `refused-after-outage`, `answer-slow`, `timer-slow-after-outage` and `timer-late-plain-reading` are notes, which fail a run only under `-strict`.

| run | commit | flags | seed | writes | result |
|---|---|---|---|---|---|
| 448 | `8c40d22` | `-duration 120s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 19013 | 15,223 | `extended-message-taken` 57, `inbox-variables-mixed` 2 |
| 449 | `8c40d22` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 19049 | 18,838 | M4; `extended-message-taken` 41, `inbox-variables-mixed` 4, `one-bad-disk-waits` 1, `refused-after-outage` 2, `timer-slow-after-outage` 15, `unavailable-while-live` 97, `unavailable-while-all-live` 79; 42 of 42 planted violations were caught |
| 450 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 25s -faults none -rate 0 -stories circle -story-rate 4` | 20001 | 497 | `next-expired-after-circle` 53 |
| 451 | `8c40d22` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5` | 19001 | 18,307 | `extended-message-taken` 85, `inbox-variables-mixed` 2; 42 of 42 planted violations were caught |
| 452 | `8c40d22` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s -python python3` | 19005 | 18,503 | `extended-message-taken` 42, `inbox-variables-mixed` 9, `unavailable-while-live` 1; 42 of 42 planted violations were caught |
| 453 | `8c40d22` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 10 -hold 0.5 -recover 40s -node-sdk sdk` | 19042 | 15,271 | The client repeats calls by itself, so the times of its attempts are not those of one answer; `extended-message-taken` 27, `inbox-variables-mixed` 7, `answer-slow` 8; 42 of 42 planted violations were caught |
| 454 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:decision -story-rate 50` | 20002 | 2,003 | Judged again with the later rule `acknowledged-before-wait`, which failed 11 times |
| 455 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:plain -story-rate 50` | 20005 | 2,065 | held |
| 456 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:long -story-rate 15` | 20004 | 647 | held |
| 457 | `0bc56e4` | `-scenario recover-orphans:200 -nodes 6 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 20003 |  | None of 56 orphans could be cancelled; `child` 56 |
| 458 | `8c40d22` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 19009 | 12,879 | `extended-message-taken` 71, `inbox-variables-mixed` 8 |
| 459 | `8c40d22` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 19007 | 8,850 | `extended-message-taken` 35 |
| 460 | `8c40d22` | `-scenario new-name:9:60 -nodes 6 -procs 1 -duration 9s -rate 3 -recover 40s -ballast 0 -story-rate 4` | 19012 | 7,122 | `extended-message-taken` 13, `inbox-variables-mixed` 5 |
| 461 | `8c40d22` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19006 | 5,060 | M24 and M25; `timer-late` 4, `inbox-variables-mixed` 3, `leased-to-nobody` 1, `timer-slow-after-outage` 1, `unavailable-while-live` 4, `unavailable-while-all-live` 3, `answer-slow` 4 |
| 462 | `8c40d22` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s -python python3` | 19004 | 13,383 | M25; `extended-message-taken` 19, `inbox-variables-mixed` 3, `leased-to-nobody` 1 |
| 463 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:long -story-rate 60` | 20022 | 2,359 | M23; `unknown-without-fault` 135 |
| 464 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 25s -faults none -rate 0 -stories circle -story-rate 4` | 20011 | 473 | held |
| 465 | `8c40d22` | `millrace verify --schedule aimed --duration 1s` | 16103 | 144,442 | held. This repeats run 409, and M22 did not show |
| 466 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:long -story-rate 60` | 20032 | 2,323 | held |
| 467 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:decision -story-rate 200` | 20031 | 7,955 | The instance is overloaded; `unknown-without-fault` 3,769 |
| 468 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:decision -story-rate 200` | 20021 | 8,001 | The instance is overloaded; `unknown-without-fault` 3,891 |
| 469 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:decision -story-rate 50` | 20012 | 1,927 | held, but see M23 |
| 470 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:long -story-rate 15` | 20014 | 627 | held |
| 471 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 20s -faults none -rate 0 -stories hub:plain -story-rate 50` | 20015 | 1,937 | held |
| 472 | `8c40d22` | `-scenario recover-orphans:200 -nodes 6 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 20013 |  | held: 43 orphans were cancelled, and 44 children of open calls were not |
| 473 | `8c40d22` | `-scenario echo:4:1 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle -story-rate 4 -latencies` | 20017 | 3,703 | **Void**: the first model of a branching circle ended by itself once both instances were throttled, and the checker took its two receivers for a double; `doubled` 4, `signal-missed` 4 |
| 474 | `0bc56e4` | `-scenario echo:4:1 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle -story-rate 4 -latencies` | 20007 | 3,552 | **Void**: the first model of a branching circle ended by itself once both instances were throttled, and the checker took its two receivers for a double; `doubled` 4, `signal-missed` 4, `next-expired-after-circle` 41, `acknowledged-before-wait` 44 |
| 475 | `8c40d22` | `-nodes 5 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 60s -faults kill,kill,kill2,crashloop -hold 0.3 -rate 0 -stories circle -story-rate 3` | 20016 | 879 | held |
| 476 | `8c40d22` | `-duration 70s -nodes 5 -procs 1 -faults kill,kill2,pause,isolate,reboot,halves,wipe -hold 0.3 -ops backup -rate 8 -ballast 6 -story-rate 8 -recover 60s` | 20018 | 6,256 | `extended-message-taken` 12, `inbox-variables-mixed` 1, `unavailable-while-live` 1 |
| 477 | `8c40d22` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 19030 |  | held |
| 478 | `8c40d22` | `millrace verify --schedule floods --duration 1s --nodes 3` | 19046 | 34,814 | held |
| 479 | `8c40d22` | `-duration 100s -nodes 4 -grow 3 -faults clock,clock,clock,drift,reboot,far -power -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 10 -hold 0.4 -recover 60s -node-sdk sdk` | 19050 | 10,537 | `extended-message-taken` 33, `inbox-variables-mixed` 1 |
| 480 | `8c40d22` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 19029 | 6 | held |
| 481 | `8c40d22` | `-scenario echo:2:1 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20041 |  | **Void**: the new scenario did not deploy, because its model put a boundary event on a catch event |
| 482 | `8c40d22` | `-duration 70s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19054 | 4,295 | `unavailable-while-live` 1 |
| 483 | `0bc56e4` | `-scenario echo:2:1 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20051 |  | **Void**: the new scenario did not deploy, because its model put a boundary event on a catch event |
| 484 | `8c40d22` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20042 |  | **Void**: the new scenario did not deploy, because its model put a boundary event on a catch event |
| 485 | `0bc56e4` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20052 |  | **Void**: the new scenario did not deploy, because its model put a boundary event on a catch event |
| 486 | `0bc56e4` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19006 | 4,324 | `inbox-variables-mixed` 1 |
| 487 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 60s -faults none -rate 4 -stories hub:decision -story-rate 50` | 20043 | 7,850 | M23; `unknown-without-fault` 5,700 |
| 488 | `8c40d22` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 40s -faults kill,kill,crashloop -hold 0.3 -rate 0 -stories hub -story-rate 45` | 20044 | 3,951 | held |
| 489 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 60s -faults none -rate 4 -stories hub:decision -story-rate 50` | 20053 | 8,003 | `acknowledged-before-wait` 18 |
| 490 | `0bc56e4` | `-nodes 3 -procs 1 -ballast 0 -ops none -recover 60s -latencies -duration 40s -faults kill,kill,crashloop -hold 0.3 -rate 0 -stories hub -story-rate 45` | 20054 | 4,103 | `acknowledged-before-wait` 3 |
| 491 | `8c40d22` | `-scenario elections -power -nodes 3 -duration 90s -rate 10 -ballast 0 -story-rate 5 -recover 40s -python python3` | 19008 | 7,228 | `extended-message-taken` 17, `inbox-variables-mixed` 1 |
| 492 | `8c40d22` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -ballast 0 -stories none` | 19011 | 81,717 | M1, up to 29.8 s; `timer-not-moved-on` 21,806 |
| 493 | `8c40d22` | `-scenario far-cut:400 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 19022 | 3,132 | M13, up to 6.6 s; `timer-late` 37 |
| 494 | `8c40d22` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 19051 |  | M8 and M12: 457 messages were refused, and an instance moved on after 6.6 s |
| 495 | `8c40d22` | `-duration 60s -nodes 5 -procs 1 -faults kill,pause,isolate,halves,reboot,slow -hold 0.4 -ops none -rate 3 -ballast 0 -stories relay,mirror,paths -story-rate 12` | 19025 | 9,396 | M20; `inbox-variables-mixed` 53, `inbox-changes-outcome` 4 |
| 496 | `8c40d22` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 19026 |  | held; instances moved on within 2.5 s |
| 497 | `8c40d22` | `-scenario clock-heirloom -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 8` | 19047 | 4,818 | `extended-message-taken` 14 |
| 498 | `8c40d22` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20062 | 2,571 | held |
| 499 | `8c40d22` | `-scenario fenced-reboots -fence 3s -nodes 3 -duration 18s -rate 5 -strict -ballast 0 -stories none` | 19034 | 2,063 | held |
| 500 | `8c40d22` | `-scenario shares -nodes 24 -procs 1 -duration 30s -rate 48 -feed=false -ballast 0 -stories none` | 19052 | 7,014 | held |
| 501 | `8c40d22` | `-scenario echo:2:1 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20061 | 2,927 | M26; `next-expired-after-circle` 5, `acknowledged-before-wait` 5 |
| 502 | `0bc56e4` | `-scenario echo:2:1 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20071 | 2,606 | `next-expired-after-circle` 5, `acknowledged-before-wait` 5 |
| 503 | `0bc56e4` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories relay,circle,thrown,chain -story-rate 4 -latencies` | 20072 | 2,454 | `next-expired-after-circle` 4, `acknowledged-before-wait` 4 |
| 504 | `8c40d22` | `-scenario recover-catalog:3000 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 19028 |  | held |
| 505 | `8c40d22` | `-scenario no-catalog -nodes 6 -procs 1 -duration 30s -rate 8 -ballast 0 -story-rate 4` | 19015 | 3,084 | `extended-message-taken` 8 |
| 506 | `8c40d22` | `-scenario ready -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 4` | 19023 | 3,960 | held |
| 507 | `8c40d22` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 19033 | 4,932 | held |
| 508 | `8c40d22` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 19044 | 38,342 | M20; `inbox-changes-outcome` 22 |
| 509 | `8c40d22` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 19043 | 39,128 | M20 in 26 instances, and the fair difference in 6; `suspension-changes-outcome` 8, `inbox-changes-outcome` 24 |
| 510 | `8c40d22` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 19024 | 38,500 | M20 in 30 instances, and the fair difference in 2; `suspension-changes-outcome` 2, `inbox-changes-outcome` 30 |
| 511 | `8c40d22` | `-scenario unreached:4 -nodes 5 -procs 1 -rate 5 -ballast 0 -story-rate 3` | 19016 | 2,444 | `extended-message-taken` 12 |
| 512 | `8c40d22` | `-scenario overdue:6:0:1 -nodes 3 -procs 1 -duration 90s -rate 0 -ballast 0 -stories none` | 19032 |  | M14 beside an endless loop; `variables-mixed` 3 |
| 513 | `8c40d22` | `-scenario fenced-return -fence 3s -nodes 3 -duration 22s -rate 5 -ballast 0 -stories none` | 19021 | 1,518 | M11; `timer-late` 4, `timer-slow-after-outage` 88, `unavailable-while-live` 69, `unavailable-while-all-live` 69 |
| 514 | `8c40d22` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 19014 | 1,416 | M5, up to 8.9 s; `timer-late` 169, `refused-after-outage` 19, `unavailable-while-live` 37, `unavailable-while-all-live` 37 |
| 515 | `8c40d22` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -recover 20s -ballast 0 -stories none` | 19019 | 1,191 | M7; 13 writes were lost, and 22 other rules failed |
| 516 | `8c40d22` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories none` | 19035 | 1,848 | held |
| 517 | `8c40d22` | `-scenario strangers:4000:1 -tokens -node-flags '--max-connections 1000' -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 19036 | 1,395 | M2: 116 of 123 calls with a token failed; `locked-out` 1, `refused-after-outage` 39, `unavailable-while-live` 148, `unavailable-while-all-live` 148 |
| 518 | `8c40d22` | `millrace verify --schedule aimed --episodes disks-gone --duration 1s --rate 20` | 19002 | 6,058 | held |
| 519 | `8c40d22` | `-scenario dead-and-reboot -nodes 5 -procs 1 -duration 20s -rate 5 -ballast 0 -stories none` | 19020 | 1,277 | M6; `timer-late-plain-reading` 38, `unavailable-while-live` 6 |
| 520 | `8c40d22` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -ballast 0 -stories none` | 19031 | 96,367 | held |
| 521 | `8c40d22` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 19010 | 2,699 | `extended-message-taken` 6 |
| 522 | `8c40d22` | `-scenario hung-disk -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 19053 | 2,792 | `extended-message-taken` 19, `inbox-variables-mixed` 1 |
| 523 | `8c40d22` | `-scenario blank:1 -nodes 5 -procs 1 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 19048 | 2,027 | `extended-message-taken` 7, `inbox-variables-mixed` 1, `unavailable-while-live` 1 |
| 524 | `8c40d22` | `-scenario recover-calls:200 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 19039 |  | held: 200 of 200 calls |
| 525 | `8c40d22` | `-scenario recover-calls:200:1 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 19040 |  | held: 200 of 200 calls |
| 526 | `8c40d22` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 19018 | 1,103 | held |
| 527 | `8c40d22` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 19027 | 892 | held |
| 528 | `8c40d22` | `-scenario put-back -nodes 3 -procs 1 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 19017 | 929 | held |
| 529 | `0bc56e4` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19201 | 4,806 | M24 and M25; `timer-late` 2, `inbox-variables-mixed` 3, `leased-to-nobody` 1 |
| 530 | `8c40d22` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19202 | 4,802 | held |
| 531 | `0bc56e4` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19202 | 5,046 | `inbox-variables-mixed` 3 |
| 532 | `8c40d22` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19201 | 5,034 | `inbox-variables-mixed` 2 |
| 533 | `0bc56e4` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19203 | 4,594 | `inbox-variables-mixed` 1, `refused-after-outage` 1 |
| 534 | `8c40d22` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 19203 | 7,473 | M24 and M25; `timer-late` 10, `worker-held-up` 9, `inbox-variables-mixed` 2, `leased-to-nobody` 2, `unknown-without-fault` 365, `refused-after-outage` 3, `timer-slow-after-outage` 6, `unavailable-while-live` 135, `unavailable-while-all-live` 124, `answer-slow` 420 |
| 535 | `0bc56e4` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19504 | 1,541 | held |
| 536 | `8c40d22` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19403 | 1,555 | `inbox-variables-mixed` 1 |
| 537 | `0bc56e4` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19500 | 1,566 | `inbox-variables-mixed` 1 |
| 538 | `0bc56e4` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19502 | 1,661 | held |
| 539 | `8c40d22` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19401 | 1,608 | held |
| 540 | `8c40d22` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19405 | 1,575 | held |
| 541 | `8c40d22` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19400 | 1,641 | `extended-message-taken` 3 |
| 542 | `8c40d22` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19402 | 1,568 | held |
| 543 | `8c40d22` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19404 | 1,475 | `inbox-variables-mixed` 1 |
| 544 | `0bc56e4` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19503 | 1,508 | `inbox-variables-mixed` 1 |
| 545 | `0bc56e4` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19501 | 1,646 | held |
| 546 | `0bc56e4` | `-duration 20s -nodes 24 -procs 1 -funnel 6 -faults none -ops none -rate 5 -ballast 0 -story-rate 5 -recover 60s -latencies` | 19505 | 1,544 | held |

## The sixth check, at `0bc56e4`

That check was of `0bc56e4`. In [55 runs](#the-runs-of-the-sixth-check), on 3 to 26 nodes, the checker recorded 713,859 writes. Two of those runs are void.
Of the 113 promises, **84 held and 29 are broken.**
The runs showed 14 of the broken ones. The other 15 did not fail here, or could not be tried, but the known issues or limits of that time broke each.
Since the fifth check, D35 has been checked and held. M21 is mended, but D1 stays broken by the known issue that its mending brought back.
A verdict's cases are summed over its rules and the runs of `promise-check/` that were not void, so one write may count several times. The run of M7 breaks nearly every rule at once, and counts only against its own row.
Apart from M7, no run lost or doubled a recorded write that was acknowledged. One run stopped on M4 before its journals could be judged. The runs of `recover-catalog` and `recover-calls` accept a loss, and carry no other load.

### What the sixth check found

A finding keeps the name that an earlier check gave it, and only M22 is new.

| | what happens | known issue | runs |
|---|---|---|---|
| M1 | Starts whose cost comes after a timer are admitted beyond what the nodes can do. `TIMER_FIRED` is on time, but the instances move on up to 51 s later. | steps-after-timers-late | 434 |
| M2 | Thousands of connections without a token keep out new connections that have one. Beside 4,000 strangers who send something, with room for 1,000, 108 of 124 calls failed. | strangers-crowd-out-callers | 430 |
| M4 | One disk is damaged while the other replicas have rebooted. The shard waits for that disk or for an operator. The contract names this conflict. | lost-disk-beside-reboot | 447 |
| M5 | One replica is dead, and the other two are 860 ms apart each way. Timers are up to 8.8 s late, and some writes get 504. | slow-pair-late | 410 |
| M6 | A replica that reboots while another is dead waits for it. The contract excuses this, and the brief does not. | reboot-beside-dead | 422 |
| M7 | Two replicas that reboot on older copies at once lose acknowledged writes, if the third lacks those too. The contract names this loss. | two-older-copies | 421 |
| M8 | Under a mixed overload, publications to live instances are refused while starts are accepted. | live-refused-before-starts | 405, 446 |
| M10 | A loop that does other work between its waits takes messages after their time to live. None is lost. | taken-after-time-to-live | most with all stories |
| M11 | With `--fence-after`, a replica that was fenced off does not count while another is down. | fence-blocks-majority | 425 |
| M12 | Under the overload of M8 from 9,000 callers, with three nodes on one core, instances moved on up to 9.0 s after their timers were due. Answers took up to 9.8 s, and thousands of writes got 504. | callers-starve-timers | 446 |
| M13 | A leader loses one direction to each follower, and those are 400 ms apart each way. Timers are up to 7.3 s late. | slow-pair-late | 429 |
| M14 | Two messages are in the inbox when an instance forks to their waits, and one path sees the other message's variables. | inbox-variables-at-fork | 420, and most with all stories |
| M20 | The journal of an instance that was suspended shows an event-based gateway as completed, although an earlier message's path ends the gateway's scope first. No variable, and no other completion, differs. | message-goes-to-ending-wait | 399, 404, 433, 435 |
| M22 | A flood began while shards waited for their disks, with six nodes and the recorder on two cores. Of 135,219 writes, 21 were answered with 503 or 504 after 8.02 to 8.06 s, where 7 s are promised and `millrace verify` allows 8 s. They were sent within 65 ms, when other calls took 0.6 s or more too, so they probably waited for a core. That is not proven. | probably callers-starve-timers | 409 |

The check also aimed at what earlier ones had covered least.

- **M21 is mended.** On the seed that had shown it, every rule about calls held (run 409). In the new scenario `recover-calls`, 400 children whose calls were open through `millrace recover` each refused a direct cancellation.
  Each result reached its parent once, and each cancelled parent ended its child. For half of them, the command also lost later writes (runs 401 and 402).
- **A rolling upgrade held** from an earlier build of the same formats, under faults and with the stock client (runs 397 and 436). Every founding node was upgraded. That build does not name its commit.
- **Camunda's client for Node.js held under faults,** with its own repeats (runs 408 and 443). It had not been tried under faults before.
- **Clocks that step during moves** broke nothing (runs 394 and 443), and nor did faults on 24 nodes that grew to 26, with relays in use (run 412).
- **A suspension changes few outcomes.** In random models, 79 of 10,016 suspended instances ended otherwise than their twins. Of those, 72 are M20. The other 7 are the fair difference, where a timer was already due when a resumed instance set it, and a decision was being looked up.

Not checked were scale (B13, and the throughput of B14), more than 26 nodes, separate machines, an upgrade that raises the cluster version, TLS, roles over gRPC, the batching gRPC stream, and the Java client.
The known issues that the table above does not name were not reproduced.

### The mixed load of the sixth check

`-mixed` runs forty processes, each with a job type of its own, and with short timers, messages and loops. Three nodes shared one core of a busy machine, and the load generator had that core and one more. The steady load is 100 starts a second.

| run | callers | cores used before and after the overload | starts accepted in about 20 s of overload | starts left unknown | messages and results that were refused | starts refused in the next 20 s, of 2,000 | latest sampled timer, until its instance had moved on |
|---|---|---|---|---|---|---|---|
| 405 | 3,000 | 0.58 and 0.67 | 40,176 | 14 | 72 | 6 | 4.7 s |
| 446 | 9,000 | 0.52 and 0.64 | 32,362 | 5,655 | 1,228 | 0 | 9.0 s |

Every accepted instance ended, and no start was refused from 20 s after the overload. The steady load used more than [in the fifth check](#the-mixed-load-of-the-fifth-check), but no earlier build was run beside this one, so the machine may be the cause.

### The runs of the sixth check

The flags are those of `promise-check/`, apart from the runs of `millrace verify`. Each run but 400 had two cores of a busy machine. All ignored `extended-message-taken` (M10) and `inbox-variables-mixed` (M14), which only changes the exit status: the table lists every rule that failed.
The rules `unavailable-while-live`, `unavailable-while-all-live`, `refused-after-outage`, `answer-slow`, `timer-slow-after-outage` and `timer-late-plain-reading` are notes, which fail a run only under `-strict`.

| run | commit | flags | seed | writes | result |
|---|---|---|---|---|---|
| 393 | `0bc56e4` | `millrace verify --schedule aimed --episodes disks-gone --duration 1s --rate 20` | 18002 | 6,457 | held |
| 394 | `0bc56e4` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s -python python3` | 18004 | 12,363 | `extended-message-taken` 32, `inbox-variables-mixed` 2 |
| 395 | `0bc56e4` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5` | 18001 | 17,318 | `extended-message-taken` 78, `inbox-variables-mixed` 6; 42 of 42 planted violations were caught |
| 396 | `0bc56e4` | `-scenario recover-calls:200 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 18037 |  | **Void**: the new scenario sent request ids that it did not record, and the checker reported those. Its 200 calls held; `uncaused` 400 |
| 397 | an earlier build | `-upgrade millrace-0bc56e4 -duration 110s -nodes 5 -faults kill,pause,isolate,reboot,slow,wipe -ops roll,backup,roll -rate 8 -ballast 4 -story-rate 14 -hold 0.4 -recover 60s` | 18003 | 11,674 | 5 of 5 nodes were upgraded; `extended-message-taken` 74, `inbox-variables-mixed` 5 |
| 398 | `0bc56e4` | `-scenario recover-calls:200:1 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 18038 |  | **Void**: the new scenario sent request ids that it did not record, and the checker reported those. Its 200 calls held; `uncaused` 400 |
| 399 | `0bc56e4` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 18024 | 37,830 | M20 in 45 instances, and the fair difference in 1; `suspension-changes-outcome` 2, `inbox-changes-outcome` 44 |
| 400 | `0bc56e4` | `-duration 8s -nodes 3 -procs 1 -faults none -ops none -rate 5 -ballast 0 -stories none -recover 20s -node-sdk sdk` | 18041 | 457 | held |
| 401 | `0bc56e4` | `-scenario recover-calls:200 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 18039 |  | held: 200 of 200 calls |
| 402 | `0bc56e4` | `-scenario recover-calls:200:1 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 18040 |  | held: 200 of 200 calls |
| 403 | `0bc56e4` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s -python python3` | 18005 | 18,597 | `extended-message-taken` 54, `inbox-variables-mixed` 3; 42 of 42 planted violations were caught |
| 404 | `0bc56e4` | `-duration 60s -nodes 5 -procs 1 -faults kill,pause,isolate,halves,reboot,slow -hold 0.4 -ops none -rate 3 -ballast 0 -stories relay,mirror,paths -story-rate 12` | 18025 | 9,264 | M20 in 7 instances, and the fair difference in 1; `inbox-variables-mixed` 34, `inbox-changes-outcome` 8 |
| 405 | `0bc56e4` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 18026 |  | M8: 72 messages were refused; instances moved on within 4.7 s |
| 406 | `0bc56e4` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 18027 | 853 | held |
| 407 | `0bc56e4` | `-scenario recover-catalog:3000 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 18028 |  | held |
| 408 | `0bc56e4` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 10 -hold 0.5 -recover 40s -node-sdk sdk` | 18042 | 14,795 | The client repeats calls by itself, so the times of its attempts are not those of one answer; `extended-message-taken` 36, `inbox-variables-mixed` 1, `unavailable-while-live` 18, `answer-slow` 158; 42 of 42 planted violations were caught |
| 409 | `0bc56e4` | `millrace verify --schedule aimed --duration 1s` | 16103 | 148,112 | This repeats run 371. M22; `answer-within-7s` 21, and every other rule held |
| 410 | `0bc56e4` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 18014 | 1,450 | M5, up to 8.8 s; `timer-late` 165, `refused-after-outage` 31, `unavailable-while-live` 51, `unavailable-while-all-live` 51 |
| 411 | `0bc56e4` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 18029 | 6 | held |
| 412 | `0bc56e4` | `-duration 70s -nodes 24 -grow 2 -procs 1 -funnel 6 -faults kill,pause,isolate,halves,reboot,clock,drift,slow,links,crashloop -aim -ops grow,backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 18006 | 4,704 | `inbox-variables-mixed` 1 |
| 413 | `0bc56e4` | `-scenario no-catalog -nodes 6 -procs 1 -duration 30s -rate 8 -ballast 0 -story-rate 4` | 18015 | 3,055 | `extended-message-taken` 3, `inbox-variables-mixed` 2 |
| 414 | `0bc56e4` | `-scenario unreached:4 -nodes 5 -procs 1 -rate 5 -ballast 0 -story-rate 3` | 18016 | 2,521 | `extended-message-taken` 4, `inbox-variables-mixed` 2 |
| 415 | `0bc56e4` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 18030 |  | held |
| 416 | `0bc56e4` | `-scenario put-back -nodes 3 -procs 1 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 18017 | 988 | held |
| 417 | `0bc56e4` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -ballast 0 -stories none` | 18031 | 89,225 | held |
| 418 | `0bc56e4` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 18007 | 10,199 | `extended-message-taken` 51, `inbox-variables-mixed` 3, `refused-after-outage` 1 |
| 419 | `0bc56e4` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 18018 | 1,085 | held |
| 420 | `0bc56e4` | `-scenario overdue:6:0:1 -nodes 3 -procs 1 -duration 90s -rate 0 -ballast 0 -stories none` | 18032 |  | M14 beside an endless loop, in 3 of 6 instances; `variables-mixed` 3 |
| 421 | `0bc56e4` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -recover 20s -ballast 0 -stories none` | 18019 | 1,239 | M7; 19 writes were lost, and 22 other rules failed |
| 422 | `0bc56e4` | `-scenario dead-and-reboot -nodes 5 -procs 1 -duration 20s -rate 5 -ballast 0 -stories none` | 18020 | 1,427 | M6; `timer-late-plain-reading` 24, `unavailable-while-live` 4 |
| 423 | `0bc56e4` | `-scenario elections -power -nodes 3 -duration 90s -rate 10 -ballast 0 -story-rate 5 -recover 40s -python python3` | 18008 | 7,501 | `extended-message-taken` 21, `inbox-variables-mixed` 2 |
| 424 | `0bc56e4` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 18033 | 5,037 | held |
| 425 | `0bc56e4` | `-scenario fenced-return -fence 3s -nodes 3 -duration 22s -rate 5 -ballast 0 -stories none` | 18021 | 1,519 | M11; `timer-slow-after-outage` 91, `unavailable-while-live` 52, `unavailable-while-all-live` 52 |
| 426 | `0bc56e4` | `-scenario fenced-reboots -fence 3s -nodes 3 -duration 18s -rate 5 -strict -ballast 0 -stories none` | 18034 | 2,073 | held |
| 427 | `0bc56e4` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories none` | 18035 | 1,819 | held |
| 428 | `0bc56e4` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 18009 | 13,787 | `extended-message-taken` 49, `inbox-variables-mixed` 6 |
| 429 | `0bc56e4` | `-scenario far-cut:400 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 18022 | 3,133 | M13, up to 7.3 s; `timer-late` 42 |
| 430 | `0bc56e4` | `-scenario strangers:4000:1 -tokens -node-flags '--max-connections 1000' -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 18036 | 1,540 | M2: 108 of 124 calls with a token failed; `locked-out` 1, `refused-after-outage` 14, `unavailable-while-live` 93, `unavailable-while-all-live` 93 |
| 431 | `0bc56e4` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 18010 | 2,634 | `extended-message-taken` 8, `inbox-variables-mixed` 1 |
| 432 | `0bc56e4` | `-scenario ready -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 4` | 18023 | 3,866 | `inbox-variables-mixed` 3 |
| 433 | `0bc56e4` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 18043 | 40,174 | M20; `inbox-changes-outcome` 12 |
| 434 | `0bc56e4` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -ballast 0 -stories none` | 18011 | 80,833 | M1, up to 51.0 s; `timer-not-moved-on` 26,325 |
| 435 | `0bc56e4` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 18044 | 38,240 | M20 in 8 instances, and the fair difference in 5; `inbox-changes-outcome` 13 |
| 436 | an earlier build | `-upgrade millrace-0bc56e4 -duration 100s -nodes 4 -grow 1 -faults harsh -power -ops roll,grow,backup,roll -rate 6 -ballast 4 -stories mirror,paths,suspend,migrate,belated,loop,leads,bereave -story-rate 14 -hold 0.3 -recover 40s -python python3` | 18045 | 12,636 | The 4 founders were upgraded; `extended-message-taken` 135, `inbox-variables-mixed` 13 |
| 437 | `0bc56e4` | `-scenario new-name:9:60 -nodes 6 -procs 1 -duration 9s -rate 3 -recover 40s -ballast 0 -story-rate 4` | 18012 | 7,292 | `extended-message-taken` 15, `inbox-variables-mixed` 2 |
| 438 | `0bc56e4` | `millrace verify --schedule floods --duration 1s --nodes 3` | 18046 | 35,245 | held |
| 439 | `0bc56e4` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 18049 | 18,565 | `extended-message-taken` 59, `inbox-variables-mixed` 4; 42 of 42 planted violations were caught |
| 440 | `0bc56e4` | `-scenario clock-heirloom -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 8` | 18047 | 4,907 | `extended-message-taken` 20 |
| 441 | `0bc56e4` | `-duration 120s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 18013 | 14,740 | `extended-message-taken` 63, `inbox-variables-mixed` 3 |
| 442 | `0bc56e4` | `-scenario blank:1 -nodes 5 -procs 1 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 18048 | 1,873 | `extended-message-taken` 3, `inbox-variables-mixed` 1, `unavailable-while-live` 3 |
| 443 | `0bc56e4` | `-duration 100s -nodes 4 -grow 3 -faults clock,clock,clock,drift,reboot,far -power -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 10 -hold 0.4 -recover 60s -node-sdk sdk` | 18050 | 9,578 | `extended-message-taken` 20, `inbox-variables-mixed` 3, `unavailable-while-live` 1, `unavailable-while-all-live` 1 |
| 444 | `0bc56e4` | `-scenario shares -nodes 24 -procs 1 -duration 30s -rate 48 -feed=false -ballast 0 -stories none` | 18052 | 6,909 | held |
| 445 | `0bc56e4` | `-scenario hung-disk -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 18053 | 2,736 | `extended-message-taken` 16 |
| 446 | `0bc56e4` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 18051 |  | M8 and M12: 1,228 messages were refused, and an instance moved on after 9.0 s |
| 447 | `0bc56e4` | `-duration 70s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 18054 | 3,603 | M4 stopped the run, so **its journals were not judged**; `comes-back` 1, `unavailable-while-live` 68, `unavailable-while-all-live` 67 |

## The fifth check, up to `e2fa674`

The last build of that check was `e2fa674`. The check began on `2fa2bd1`, and the main runs were repeated on the last build with new seeds. [Its table of runs](#the-runs-of-the-fifth-check) names the commit of each, and a verdict that cites only runs before 348 rests on `2fa2bd1` alone.
In 124 runs, on 3 to 24 nodes, the checker recorded 1,179,521 writes. The last build had 44 of those runs, with 501,853 writes.
Of the 113 promises, **83 held, 29 are broken, and 1 was not checked.**
The runs showed 15 of the broken ones. The other 14 did not fail on the last build, or could not be tried, but the README's [known issues](../../README.md#known-issues) or limits break each.
Since the fourth check, D7 has come to hold, M21 breaks D1, and a new known issue breaks D28. B14 now counts as broken, by the README's own measurement. D35 was not checked.
A verdict's cases are summed over its rules and the runs that were not void, so one write may count several times. The run of M7 breaks nearly every rule at once, and counts only against its own row.
Apart from M7, M17 and M18, no run lost or doubled an acknowledged write, but three stopped on M4 before their journals could be judged. The runs of `recover-catalog` accept a loss, and carry no load.

Four small changes of the engine came after `e2fa674`. One [undid the fix](../bugs/2027-01-02-orphan-cannot-be-cancelled.md) that caused M21, and the seed that had shown it then held. M20 is now part of the known issue message-goes-to-ending-wait.
Its verdicts have not been changed for that. A developer repeated the main run on `10690ea`, which has all four, with the seeds 17001 and 17002. Those showed only M10 and M14.

### What the fifth check found

A finding keeps the name that an earlier check gave it, and M17 to M21 are new. The cases of M2, M6, M7 and M11 were run only on `2fa2bd1`, and their known issues are still open.

| | what happens | known issue | runs |
|---|---|---|---|
| M1 | Starts whose cost comes after a timer are admitted beyond what the nodes can do. `TIMER_FIRED` is on time, but the instances move on up to 45 s later. | steps-after-timers-late | 303, 391 |
| M2 | Thousands of connections without a token keep out new connections that have one. Beside 12,000 silent strangers, 3 of 122 calls failed. If the strangers send something, 88 of 122 did. | strangers-crowd-out-callers | 317, 320 |
| M4 | One disk is lost while another replica has rebooted. The shard waits for that disk or for an operator. The contract names this conflict. | lost-disk-beside-reboot | 269, 322, 327, 334, 338, 364, 389 |
| M5 | One replica is dead, and the other two are 860 ms or more apart each way. Timers are up to 8.9 s late, and some writes get 504. | slow-pair-late | 280, 319, 377 |
| M6 | A replica that reboots while another is dead waits for it. The contract excuses this, and the brief does not. | reboot-beside-dead | 312 |
| M7 | Two replicas that reboot on older copies at once lose acknowledged writes, if the third lacks those too. The contract names this loss. | two-older-copies | 289 |
| M8 | Under a mixed overload, publications to live instances are refused while starts are accepted. This now happened with 3,000 callers too. | live-refused-before-starts | 309, 311, 330, 331, 333, 347, 357, 363, 382, 385 |
| M10 | A loop that does other work between its waits takes messages after their time to live. None is lost. | taken-after-time-to-live | most |
| M11 | With `--fence-after`, a replica that was fenced off does not count while another is down. | fence-blocks-majority | 313 |
| M12 | Under the overload of M8, with three nodes on one core, instances moved on up to 17.0 s after their timers were due. With 9,000 callers, thousands of writes got 504. | callers-starve-timers | 309, 311, 330, 331, 333, 347, 357, 363, 382, 385 |
| M13 | A leader loses one direction to each follower, and those are 250 ms or more apart each way. Timers are 5 to 9 s late. | slow-pair-late | 278, 290, 295, 336, 339, 356, 362, 365 |
| M14 | Two messages are in the inbox when an instance forks to their waits, and one path sees the other message's variables. On the last build, a suspension no longer brings this about, but an endless loop beside those paths still can. | inbox-variables-at-fork | 379, and most with all stories |
| M20 | The journal of an instance that was suspended shows an event-based gateway as completed, although an earlier message's path ends the gateway's scope first. Without the suspension it is not completed. No variable, and no other completion, differs. | none when it was found | 348, 355, 358, 360 |
| M21 | After two disks were wiped and `millrace recover` had accepted the loss, the direct cancellation of a child got 204, although its parent's call was open. At the end, that parent still waited. `millrace verify` reports both as violations. `e2fa674` allowed such a cancellation, and promised the parent an incident. The record was not kept, so it is not known whether one came. That change has since been undone, and the cancellation is refused again. | none when it was found | 371 |

The check also aimed at the fixes between its two builds. The cases of the first four were first seen to fail on `2fa2bd1`.

- **M17 is mended** (unacknowledged-wait). A deployment during a partition let a sender on the other side lose its second message or signal, in 46 of 240 cases (runs 276, 346).
  The last build stores no such deployment until the partition heals. It lost none of 44 where the cut came just after the deployment (runs 353 and 368).
- **M18 is mended for chains of up to 30 signals** (thrown-signal-chain). A message with no time to live missed its wait behind 7 or more thrown signals, in 90 of 253 cases (runs 272, 298).
  The last build lost none of 268. On both builds, endless chains made no other timer late and could be stopped (runs 277, 345 and 361).
- **M19 is mended** (recover-leaves-no-leader). After two wiped catalog nodes and the death of the third, `millrace recover` was accepted and had no effect (runs 274, 281, 337).
  The last build refuses that order and asks for `--gone`, so run 349 failed too. The scenario was then changed to add that flag once, and only after such a refusal. An order that is accepted must still work at the first try.
  With the flag, a deployment and a start were acknowledged within seconds (runs 352, 354 and 367). An independent review has read that change to the scenario, and found it as strict.
- **A suspension changes few outcomes now.** In random models, 274 of 4,106 suspended instances ended otherwise than their twins on `2fa2bd1`, and 53 of 9,878 on the last build.
  All but two of the latter are M20. Those two are a fair difference, where a timer was already due when a resumed instance set it.
- **Distant replicas beside a one-way cut still fire timers late** (M13). The standstill that the last build mends did not show on either build, so these runs say nothing of that fix.

For B14, the busiest node received 33.8% of the traffic between 3 nodes, 8.9% between 12 and 5.1% between 24, at the same load for each node. That is at most 1.3 times an even share.
The nodes shared a few cores, so this says nothing of throughput.

Not checked were scale (B13, and the throughput of B14), more than 24 nodes, separate machines, upgrades, TLS, roles over gRPC, the batching gRPC stream, and stock clients other than pyzeebe. Only one episode of `millrace verify` carries load through `millrace recover`.
The known issues that the table above does not name were not reproduced.

### The mixed load of the fifth check

`-mixed` runs forty processes, each with a job type of its own, and with short timers, messages and loops. Three nodes shared one core of a very busy machine, and the load generator had that core and two or four more. The steady load is 100 starts a second.

| run | commit | callers | cores used before and after the overload | starts accepted in about 20 s of overload | starts left unknown | messages and results that were refused | starts refused in the next 20 s, of 2,000 | latest sampled timer, until its instance had moved on |
|---|---|---|---|---|---|---|---|---|
| 307 | `2fa2bd1` | 3,000 | 0.33 and 0.43 | 42,886 | 0 | 0 | 13 | 1.9 s |
| 330 | `2fa2bd1` | 3,000 | 0.37 and 0.42 | 43,707 | 0 | 99 | 26 | 8.4 s |
| 331 | `2fa2bd1` | 3,000 | 0.39 and 0.36 | 28,894 | 7 | 61 | 32 | 10.5 s |
| 347 | `2fa2bd1` | 3,000 | 0.42 and 0.43 | 23,358 | 0 | 374 | 31 | 9.9 s |
| 359 | `2fa2bd1` | 3,000 | 0.50 and 0.55 | 30,517 | 0 | 0 | 9 | 2.3 s |
| 357 | `e2fa674` | 3,000 | 0.41 and 0.48 | 30,860 | 143 | 182 | 22 | 7.3 s |
| 382 | `e2fa674` | 3,000 | 0.42 and 0.47 | 37,776 | 0 | 218 | 23 | 10.1 s |
| 309 | `2fa2bd1` | 9,000 | 0.44 and 0.42 | 24,620 | 7,161 | 2,292 | 31 | 12.6 s |
| 311 | `2fa2bd1` | 9,000 | 0.31 and 0.37 | 18,923 | 5,942 | 1,848 | 28 | 17.0 s |
| 333 | `2fa2bd1` | 9,000 | 0.36 and 0.43 | 14,747 | 9,340 | 1,912 | 9 | 13.1 s |
| 363 | `e2fa674` | 9,000 | 0.44 and 0.54 | 13,914 | 8,227 | 1,249 | 0 | 13.3 s |
| 385 | `e2fa674` | 9,000 | 0.45 and 0.38 | 16,467 | 9,565 | 1,726 | 0 | 8.1 s |

Every accepted instance ended, and no start was refused from 20 s after the overload. The steady load used 0.31 to 0.50 cores, where [the fourth check](#the-mixed-load-of-the-fourth-check) measured 0.43 to 0.55.
With 9,000 callers, 1,249 to 2,292 messages and results were refused, against 1,309 to 4,968 then, and 13,914 to 24,620 starts were accepted, against 16,578 or more.
**The overload from 3,000 callers went worse.** Both such runs of the fourth check held, and accepted over 75,000 starts. Now 2 of 7 held, and they accepted 23,358 to 43,707.
`84fd7f0` was not run again beside these builds, so it is not known whether the engine or the busier machine is the cause.

### The runs of the fifth check

The flags are those of `promise-check/`, apart from the runs of `millrace verify`. Most runs had two or three cores of a busy machine, and some shared those with other runs. All ignored `extended-message-taken` (M10) and `inbox-variables-mixed` (M14), which only changes the exit status: the table lists every rule that failed.
Run 273 counted `inbox-changes-outcome` under `suspension-changes-outcome`.
The rules `unavailable-while-live`, `unavailable-while-all-live`, `refused-after-outage`, `timer-slow-after-outage` and `timer-late-plain-reading` are notes, which fail a run only under `-strict`. The first alone means that another shard on a request's way may have been down.

| run | commit | flags | seed | writes | result |
|---|---|---|---|---|---|
| 269 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16001 | 18,213 | M4, with late timers meanwhile; `timer-late` 1, `extended-message-taken` 56, `inbox-variables-mixed` 11, `one-bad-disk-waits` 1, `timer-slow-after-outage` 40, `unavailable-while-live` 172, `unavailable-while-all-live` 172; 42 of 42 planted violations were caught |
| 270 | `2fa2bd1` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 16002 | 9,242 | `extended-message-taken` 31, `inbox-variables-mixed` 4 |
| 271 | `2fa2bd1` | `-scenario elections -power -nodes 3 -duration 120s -rate 10 -ballast 0 -story-rate 5 -recover 40s` | 16003 | 9,890 | `extended-message-taken` 33, `inbox-variables-mixed` 2 |
| 272 | `2fa2bd1` | `-duration 20s -nodes 5 -procs 1 -faults none -ops none -rate 0 -ballast 0 -stories relay -story-rate 4` | 16004 | 442 | M18; `next-expired-after-chain` 18 |
| 273 | `2fa2bd1` | `-duration 20s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 30 -examples 3` | 16005 | 7,210 | M14; `suspension-changes-outcome` 29 |
| 274 | `2fa2bd1` | `-scenario recover-catalog:3000 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16006 |  | M19; `recover-in-vain` 1 |
| 275 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s -python python3` | 16007 | 18,296 | `extended-message-taken` 83, `inbox-variables-mixed` 15; 42 of 42 planted violations were caught |
| 276 | `2fa2bd1` | `-scenario new-name:6 -nodes 6 -procs 1 -duration 9s -rate 3 -recover 40s -ballast 0 -stories none` | 16008 | 3,077 | M17; `next-lost-behind-deployment` 20 |
| 277 | `2fa2bd1` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories none` | 16009 | 1,846 | held |
| 278 | `2fa2bd1` | `-scenario far-election:357 -nodes 3 -duration 9s -rate 5 -ballast 0 -stories none` | 16010 | 2,939 | M13, up to 5.3 s; `timer-late` 16 |
| 279 | `2fa2bd1` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 16011 | 38,138 | M14; `suspension-changes-outcome` 1, `inbox-changes-outcome` 228 |
| 280 | `2fa2bd1` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 16012 | 1,607 | M5, up to 8.9 s; `timer-late` 140, `refused-after-outage` 22, `unavailable-while-live` 30, `unavailable-while-all-live` 30 |
| 281 | `2fa2bd1` | `-scenario recover-catalog:300:1 -nodes 5 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16013 |  | M19; `recover-in-vain` 1 |
| 282 | `2fa2bd1` | `-scenario ready -nodes 3 -duration 60s -rate 10 -ballast 0 -story-rate 4` | 16014 | 5,062 | `extended-message-taken` 16, `inbox-variables-mixed` 4 |
| 283 | `2fa2bd1` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s` | 16015 | 12,862 | `extended-message-taken` 71, `inbox-variables-mixed` 9 |
| 284 | `2fa2bd1` | `-scenario shares -nodes 3 -procs 1 -duration 30s -rate 6 -feed=false -ballast 0 -stories none` | 16016 | 1,646 | held |
| 285 | `2fa2bd1` | `-scenario outage -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 16017 | 6,912 | held |
| 286 | `2fa2bd1` | `-scenario shares -nodes 12 -procs 1 -duration 30s -rate 24 -feed=false -ballast 0 -stories none` | 16018 | 3,863 | held |
| 287 | `2fa2bd1` | `-scenario shares -nodes 24 -procs 1 -duration 30s -rate 48 -feed=false -ballast 0 -stories none` | 16019 | 6,814 | held |
| 288 | `2fa2bd1` | `-duration 120s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 16020 | 14,086 | `extended-message-taken` 62, `inbox-variables-mixed` 6 |
| 289 | `2fa2bd1` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -recover 20s -ballast 0 -stories none` | 16021 | 1,258 | M7: 18 writes were lost, and 23 other rules failed |
| 290 | `2fa2bd1` | `-scenario far-cut:400 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 16022 | 3,113 | M13, up to 7.3 s; `timer-late` 38 |
| 291 | `2fa2bd1` | `-scenario put-back -nodes 3 -procs 1 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 16023 | 838 | held |
| 292 | `2fa2bd1` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 16024 | 1,049 | held |
| 293 | `2fa2bd1` | `-scenario clock-heirloom -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 8` | 16025 | 4,925 | `extended-message-taken` 26, `inbox-variables-mixed` 1 |
| 294 | `2fa2bd1` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 16026 | 13,566 | `extended-message-taken` 86, `inbox-variables-mixed` 9 |
| 295 | `2fa2bd1` | `-scenario far-cut:250 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 16027 | 3,175 | M13, up to 5.8 s; `timer-late` 10 |
| 296 | `2fa2bd1` | `-scenario blank:1 -nodes 5 -procs 1 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 16028 | 2,109 | `extended-message-taken` 6, `inbox-variables-mixed` 2, `unavailable-while-live` 1 |
| 297 | `2fa2bd1` | `-scenario unreached:4 -nodes 5 -procs 1 -rate 5 -ballast 0 -story-rate 3` | 16029 | 2,454 | `extended-message-taken` 4 |
| 298 | `2fa2bd1` | `-duration 60s -nodes 5 -procs 1 -faults kill,pause,isolate,halves,reboot,slow -hold 0.4 -ops none -rate 3 -ballast 0 -stories relay,mirror -story-rate 10` | 16030 | 8,013 | M18 and M14; `next-expired-after-chain` 72, `inbox-changes-outcome` 16 |
| 299 | `2fa2bd1` | `-duration 70s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 16031 | 4,745 | `extended-message-taken` 1, `inbox-variables-mixed` 2 |
| 300 | `2fa2bd1` | `-scenario no-catalog -nodes 6 -procs 1 -duration 30s -rate 8 -ballast 0 -story-rate 4` | 16032 | 3,109 | `extended-message-taken` 8, `inbox-variables-mixed` 2 |
| 301 | `2fa2bd1` | `millrace verify --schedule aimed --duration 1s` | 16033 |  | held |
| 302 | `2fa2bd1` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 16034 | 2,521 | `extended-message-taken` 12 |
| 303 | `2fa2bd1` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -node-cpus 0,1 -ballast 0 -stories none` | 16035 | 96,438 | M1, up to 35.9 s; `timer-not-moved-on` 34,477 |
| 304 | `2fa2bd1` | `-scenario hung-disk -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 16036 | 2,691 | `extended-message-taken` 12, `inbox-variables-mixed` 1 |
| 305 | `2fa2bd1` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -node-cpus 0,1 -ballast 0 -stories none` | 16037 | 105,565 | held |
| 306 | `2fa2bd1` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 16038 | 6 | held |
| 307 | `2fa2bd1` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16039 |  | held: only starts were refused, and instances moved on within 1.9 s |
| 308 | `2fa2bd1` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 16040 | 773 | held |
| 309 | `2fa2bd1` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16041 |  | M8 and M12: 2,292 messages and results were refused, and an instance moved on after 12.6 s |
| 310 | `2fa2bd1` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 16042 | 4,817 | held |
| 311 | `2fa2bd1` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16043 |  | M8 and M12: 1,848 messages and results were refused, and an instance moved on after 17.0 s |
| 312 | `2fa2bd1` | `-scenario dead-and-reboot -nodes 5 -procs 1 -duration 20s -rate 5 -ballast 0 -stories none` | 16044 | 1,318 | M6; `timer-late-plain-reading` 38, `unavailable-while-live` 8 |
| 313 | `2fa2bd1` | `-scenario fenced-return -fence 3s -nodes 3 -duration 22s -rate 5 -ballast 0 -stories none` | 16045 | 1,441 | M11, up to 8.5 s; `timer-late` 2, `timer-slow-after-outage` 88, `unavailable-while-live` 49, `unavailable-while-all-live` 49 |
| 314 | `2fa2bd1` | `millrace verify --schedule floods --duration 1s --nodes 3` | 16046 |  | held |
| 315 | `2fa2bd1` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 16047 |  | held |
| 316 | `2fa2bd1` | `-scenario fenced-reboots -fence 3s -nodes 3 -duration 18s -rate 5 -strict -ballast 0 -stories none` | 16048 | 2,022 | held |
| 317 | `2fa2bd1` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 16049 | 1,545 | M2: 3 of 122 calls with a token failed; `locked-out` 1, `unavailable-while-live` 1, `unavailable-while-all-live` 1 |
| 318 | `2fa2bd1` | `-scenario overdue:6 -nodes 3 -procs 1 -duration 90s -rate 0 -ballast 0 -stories none` | 16050 |  | held |
| 319 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16051 | 18,370 | M5, with one replica killed and 1.2 s each way between the others; `timer-late` 38, `extended-message-taken` 51, `inbox-variables-mixed` 7, `timer-late-plain-reading` 5, `unavailable-while-live` 18; 42 of 42 planted violations were caught |
| 320 | `2fa2bd1` | `-scenario strangers:12000:1 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 16052 | 1,510 | M2: 88 of 122 calls with a token failed; `locked-out` 1, `refused-after-outage` 6, `unavailable-while-live` 24, `unavailable-while-all-live` 24 |
| 321 | `2fa2bd1` | `-scenario deadline:200:1 -nodes 6 -procs 1 -duration 25s -rate 3 -ballast 0 -story-rate 6` | 16053 | 2,634 | `extended-message-taken` 3, `inbox-variables-mixed` 1, `unavailable-while-live` 7 |
| 322 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16054 | 18,874 | M4, with late timers meanwhile; `timer-late` 1, `extended-message-taken` 92, `inbox-variables-mixed` 12, `one-bad-disk-waits` 1, `refused-after-outage` 16, `timer-slow-after-outage` 20, `unavailable-while-live` 141, `unavailable-while-all-live` 133; 42 of 42 planted violations were caught |
| 323 | `2fa2bd1` | `-scenario clock-jump:1000 -nodes 3 -duration 10s -rate 8 -recover 40s -ballast 0 -stories none` | 16055 | 1,274 | held |
| 324 | `2fa2bd1` | `-scenario swapped -nodes 3 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 16056 | 1,816 | `extended-message-taken` 8 |
| 325 | `2fa2bd1` | `-duration 240s -nodes 3 -faults harsh -power -ops backup,roll -rate 10 -ballast 4 -story-rate 14 -hold 0.3 -recover 30s -python python3` | 16057 | 27,383 | `extended-message-taken` 96, `inbox-variables-mixed` 13 |
| 326 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s -python python3` | 16058 | 17,763 | `extended-message-taken` 81, `inbox-variables-mixed` 6; 42 of 42 planted violations were caught |
| 327 | `2fa2bd1` | `-duration 150s -nodes 3 -faults fenced -fence 4s -power -ops none -rate 10 -ballast 4 -story-rate 8 -hold 0.2 -recover 15s` | 16059 | 14,755 | M4; `extended-message-taken` 35, `inbox-variables-mixed` 6, `one-bad-disk-waits` 2, `timer-late-plain-reading` 35, `timer-slow-after-outage` 191 |
| 328 | `2fa2bd1` | `-duration 200s -nodes 3 -grow 4 -faults clock,drift,far,reboot,crashloop,stale,badstore -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.4 -recover 40s` | 16060 | 21,366 | `extended-message-taken` 87, `inbox-variables-mixed` 8 |
| 329 | `2fa2bd1` | `-duration 100s -nodes 5 -faults kill,pause,isolate,reboot,views -rate 4 -ballast 0 -stories batch -batch 300 -story-rate 0.3 -ops roll,index,backup,roll -hold 0.4 -recover 40s` | 16061 | 14,977 | held |
| 330 | `2fa2bd1` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16062 |  | M8 and M12: 99 messages and results were refused, and an instance moved on after 8.4 s |
| 331 | `2fa2bd1` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16063 |  | M8 and M12: 61 messages and results were refused, and an instance moved on after 10.5 s |
| 332 | `2fa2bd1` | `-duration 180s -nodes 7 -grow 3 -procs 1 -faults plain -aim -rate 5 -ballast 4 -story-rate 14 -hold 0.3 -recover 40s -replace-after 15s` | 16064 | 19,062 | `extended-message-taken` 89, `inbox-variables-mixed` 13 |
| 333 | `2fa2bd1` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16065 |  | M8 and M12: 1,912 messages and results were refused, and an instance moved on after 13.1 s |
| 334 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16066 | 5,735 | M4 stopped the run, so **its journals were not judged**; `comes-back` 1, `unavailable-while-live` 601, `unavailable-while-all-live` 581 |
| 335 | `2fa2bd1` | `-scenario new-name:6 -nodes 9 -procs 1 -duration 9s -rate 2 -recover 40s -ballast 0 -stories none` | 16067 | 2,917 | **Void**: no instance started before a cut healed, so the scenario judged nothing |
| 336 | `2fa2bd1` | `-duration 150s -nodes 6 -procs 1 -faults deaf,mute,bridge,links,flap,far,resets,stutter -ops backup,index -rate 6 -ballast 0 -story-rate 16 -hold 0.7 -recover 40s` | 16068 | 16,766 | M13, with 1.1 s each way; `timer-late` 47, `extended-message-taken` 59, `inbox-variables-mixed` 10 |
| 337 | `2fa2bd1` | `-scenario recover-catalog:8000:1 -nodes 6 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16069 |  | M19; `recover-in-vain` 1 |
| 338 | `2fa2bd1` | `-duration 150s -nodes 6 -grow 3 -faults halves,links,killall,rebootall,crashloop,pause2,forgetful -power -aim -ops grow,drain,backup,grow,drain -rate 6 -ballast 4 -story-rate 16 -hold 0.4 -recover 60s` | 16070 | 6,669 | M4 stopped the run, so **its journals were not judged**; `comes-back` 1, `unavailable-while-live` 277, `unavailable-while-all-live` 276 |
| 339 | `2fa2bd1` | `-scenario far-cut:550 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 16071 | 3,252 | M13, up to 8.4 s; `timer-late` 93 |
| 340 | `2fa2bd1` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16072 | 19,317 | `extended-message-taken` 90, `inbox-variables-mixed` 8; 42 of 42 planted violations were caught |
| 341 | `2fa2bd1` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 16073 | 2,323 | `refused-after-outage` 2 |
| 342 | `2fa2bd1` | `-duration 150s -nodes 5 -faults plain -storm 3000 -rate 8 -ballast 0 -story-rate 10 -hold 0.4 -recover 60s` | 16074 | 22,654 | `extended-message-taken` 52, `inbox-variables-mixed` 11 |
| 343 | `2fa2bd1` | `-scenario far:900 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 16075 | 1,277 | held |
| 344 | `2fa2bd1` | `-scenario dead-disk -power -nodes 3 -duration 15s -rate 10 -ballast 0 -story-rate 4` | 16076 | 2,333 | `extended-message-taken` 8, `inbox-variables-mixed` 1 |
| 345 | `2fa2bd1` | `-scenario echo:40 -nodes 3 -procs 1 -duration 20s -rate 8 -recover 40s -ballast 0 -stories none` | 16077 | 1,782 | held |
| 346 | `2fa2bd1` | `-scenario new-name:6 -nodes 6 -procs 1 -duration 9s -rate 3 -recover 40s -ballast 0 -stories none` | 16078 | 3,223 | M17; `next-lost-behind-deployment` 26 |
| 347 | `2fa2bd1` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16079 |  | M8 and M12: 374 messages and results were refused, and an instance moved on after 9.9 s |
| 348 | `e2fa674` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 16080 | 37,782 | M20 in 34 instances, and the fair difference in 2; `suspension-changes-outcome` 5, `inbox-changes-outcome` 31 |
| 349 | `e2fa674` | `-scenario recover-catalog:3000 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16081 |  | The command was refused and asked for `--gone`, which the scenario did not yet give; `recover-in-vain` 1 |
| 350 | `e2fa674` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16082 | 18,313 | `extended-message-taken` 38, `inbox-variables-mixed` 3; 42 of 42 planted violations were caught |
| 351 | `e2fa674` | `-duration 20s -nodes 5 -procs 1 -faults none -ops none -rate 0 -ballast 0 -stories relay -story-rate 4` | 16083 | 519 | held |
| 352 | `e2fa674` | `-scenario recover-catalog:3000 -nodes 3 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16084 |  | held |
| 353 | `e2fa674` | `-scenario new-name:6 -nodes 6 -procs 1 -duration 9s -rate 3 -recover 40s -ballast 0 -stories none` | 16085 | 3,280 | held: no deployment was stored before its cut healed, so no instance could start too soon |
| 354 | `e2fa674` | `-scenario recover-catalog:300:1 -nodes 5 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16086 |  | held |
| 355 | `e2fa674` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 16087 | 38,954 | M20; `inbox-changes-outcome` 11 |
| 356 | `e2fa674` | `-scenario far-cut:400 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 16088 | 3,259 | M13, up to 6.5 s; `timer-late` 42 |
| 357 | `e2fa674` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16089 |  | M8 and M12: 182 messages and results were refused, and an instance moved on after 7.3 s |
| 358 | `e2fa674` | `-duration 40s -nodes 3 -faults none -ops none -rate 0 -ballast 0 -stories mirror -story-rate 80` | 16090 | 38,270 | M20; `inbox-changes-outcome` 5 |
| 359 | `2fa2bd1` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16091 |  | held: only starts were refused, and instances moved on within 2.3 s |
| 360 | `e2fa674` | `-duration 60s -nodes 5 -procs 1 -faults kill,pause,isolate,halves,reboot,slow -hold 0.4 -ops none -rate 3 -ballast 0 -stories relay,mirror,paths -story-rate 12` | 16092 | 8,264 | M20; `inbox-variables-mixed` 44, `inbox-changes-outcome` 1 |
| 361 | `e2fa674` | `-scenario echo:4 -nodes 3 -procs 1 -duration 25s -rate 8 -recover 40s -ballast 0 -stories none` | 16093 | 1,802 | held |
| 362 | `e2fa674` | `-scenario far-election:357 -nodes 3 -duration 9s -rate 5 -ballast 0 -stories none` | 16094 | 2,914 | M13, up to 5.8 s; `timer-late` 17 |
| 363 | `e2fa674` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16095 |  | M8 and M12: 1,249 messages and results were refused, and an instance moved on after 13.3 s |
| 364 | `e2fa674` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16096 | 17,583 | M4; `extended-message-taken` 59, `inbox-variables-mixed` 3, `one-bad-disk-waits` 1, `refused-after-outage` 16, `timer-slow-after-outage` 21, `unavailable-while-live` 83, `unavailable-while-all-live` 80; 42 of 42 planted violations were caught |
| 365 | `e2fa674` | `-scenario far-cut:250 -nodes 3 -procs 1 -duration 12s -rate 5 -ballast 0 -stories none` | 16097 | 3,095 | M13, up to 5.3 s; `timer-late` 2 |
| 366 | `e2fa674` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s -python python3` | 16098 | 19,038 | `extended-message-taken` 74, `inbox-variables-mixed` 2, `refused-after-outage` 1, `unavailable-while-live` 18; 42 of 42 planted violations were caught |
| 367 | `e2fa674` | `-scenario recover-catalog:8000:1 -nodes 6 -procs 1 -rate 0 -recover 30s -ballast 0 -stories none` | 16099 |  | held |
| 368 | `e2fa674` | `-scenario new-name:9:60 -nodes 6 -procs 1 -duration 9s -rate 3 -recover 40s -ballast 0 -story-rate 4` | 16100 | 7,005 | `extended-message-taken` 25, `inbox-variables-mixed` 1 |
| 369 | `e2fa674` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 16101 | 8,270 | `extended-message-taken` 29, `inbox-variables-mixed` 2 |
| 370 | `e2fa674` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s` | 16102 | 12,861 | `extended-message-taken` 46, `inbox-variables-mixed` 2 |
| 371 | `e2fa674` | `millrace verify --schedule aimed --duration 1s` | 16103 |  | M21; `result-reaches-parent` 1, `only-call-ends-child` 2, and every other rule held |
| 372 | `e2fa674` | `-scenario elections -power -nodes 3 -duration 120s -rate 10 -ballast 0 -story-rate 5 -recover 40s` | 16104 | 9,594 | `extended-message-taken` 13, `inbox-variables-mixed` 2 |
| 373 | `e2fa674` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16105 | 18,076 | `extended-message-taken` 46, `inbox-variables-mixed` 2, `unavailable-while-live` 4; 42 of 42 planted violations were caught |
| 374 | `e2fa674` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 16106 | 802 | held |
| 375 | `e2fa674` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 16107 | 2,680 | `extended-message-taken` 10 |
| 376 | `e2fa674` | `-scenario full-disk:1 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 16108 | 2,534 | `extended-message-taken` 4 |
| 377 | `e2fa674` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 16109 | 1,567 | M5, up to 8.7 s; `timer-late` 155, `refused-after-outage` 16, `unavailable-while-live` 34, `unavailable-while-all-live` 34 |
| 378 | `e2fa674` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 16110 | 13,985 | `extended-message-taken` 82, `inbox-variables-mixed` 7, `unavailable-while-live` 2 |
| 379 | `e2fa674` | `-scenario overdue:6:0:1 -nodes 3 -procs 1 -duration 90s -rate 0 -ballast 0 -stories none` | 16111 |  | M14 beside an endless loop, in 3 of 6 instances; `variables-mixed` 3 |
| 380 | `e2fa674` | `-scenario overdue:2:1 -nodes 3 -procs 1 -duration 90s -rate 0 -recover 40s -ballast 0 -stories none` | 16112 |  | held |
| 381 | `e2fa674` | `-duration 120s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 16113 | 14,358 | `extended-message-taken` 73, `inbox-variables-mixed` 2 |
| 382 | `e2fa674` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16114 |  | M8 and M12: 218 messages and results were refused, and an instance moved on after 10.1 s |
| 383 | `e2fa674` | `-scenario unreached:4 -nodes 5 -procs 1 -rate 5 -ballast 0 -story-rate 3` | 16115 | 2,343 | `extended-message-taken` 4 |
| 384 | `e2fa674` | `-scenario no-catalog -nodes 6 -procs 1 -duration 30s -rate 8 -ballast 0 -story-rate 4` | 16116 | 3,196 | `extended-message-taken` 4 |
| 385 | `e2fa674` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | 16117 |  | M8 and M12: 1,726 messages and results were refused, and an instance moved on after 8.1 s |
| 386 | `e2fa674` | `-scenario blank:1 -nodes 5 -procs 1 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 16118 | 2,001 | `extended-message-taken` 13, `unavailable-while-live` 4 |
| 387 | `e2fa674` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 16119 | 18,120 | `extended-message-taken` 47, `inbox-variables-mixed` 4; 42 of 42 planted violations were caught |
| 388 | `e2fa674` | `-scenario put-back -nodes 3 -procs 1 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 16120 | 856 | held |
| 389 | `e2fa674` | `-duration 70s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 16121 | 4,977 | M4 stopped the run, so **its journals were not judged**; `comes-back` 1 |
| 390 | `e2fa674` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 16122 | 1,085 | held |
| 391 | `e2fa674` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -node-cpus 0,1 -ballast 0 -stories none` | 16123 | 84,415 | M1, up to 44.9 s; `timer-not-moved-on` 27,966 |
| 392 | `e2fa674` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -node-cpus 0,1 -ballast 0 -stories none` | 16124 | 100,055 | held |

## The fourth check, up to `84fd7f0`

The last build of that check was `84fd7f0`. The engine changed during the check, so many runs were on `f3e1d67` or `e762ae7`, and the main ones were repeated on the last build with new seeds. [Its table of runs](#the-runs-of-the-fourth-check) names the commit of each.
In 132 runs, on 3 to 24 nodes, the checker recorded 1,180,285 writes through 677 episodes of faults. The last build had 31 of those runs, with 344,345 writes, and was the target of one upgrade.
Of the 111 promises that every check has had, **84 held, 26 are broken, and 1 was not checked.** Of the two new rows, D38 is broken and D39 held.
The runs showed 13 of those 26. The other 13 did not fail in these runs, but one of the README's [known issues](../../README.md#known-issues) breaks each.
A verdict's cases are summed over its rules and the runs that were not void, so one write may count several times. The two runs of M7 break nearly every rule at once, and count only against their own row.
No other run lost or doubled an acknowledged write, but three stopped before their journals could be judged.

### What the fourth check found

A finding keeps the name that the third check gave it, and M13 to M16 are new. All but M4 showed on the last build too. Its random faults did not draw that case, whose known issue is still open.

| | what happens | known issue | runs |
|---|---|---|---|
| M1 | Starts whose cost comes after a timer are admitted beyond what the nodes can do. `TIMER_FIRED` is on time, but the instances move on up to 30 s later. | steps-after-timers-late | 183, 260 |
| M2 | Thousands of connections without a token keep out new connections that have one. Beside 12,000 silent strangers, 3 of 122 and 1 of 124 calls failed, and 1 of 121 on the last build, where over 40% did in the third check. If the strangers send something, 102 of 123 and 91 of 123 calls failed. | strangers-crowd-out-callers | 175, 176, 177, 225, 226, 242 |
| M4 | One disk is lost while another replica has rebooted. The shard waits for that disk or for an operator. The contract names this conflict. | lost-disk-beside-reboot | 134, 197 |
| M5 | One replica is dead, and the other two are 860 ms apart each way. Timers are up to 8.9 s late, and some writes get 504. | slow-pair-late | 168, 265 |
| M6 | A replica that reboots while another is dead waits for it. The contract excuses this, and the brief does not. | reboot-beside-dead | 172, 266 |
| M7 | Two replicas that reboot on older copies at once lose acknowledged writes, if the third lacks those too. The contract names this loss. | two-older-copies | 147, 263 |
| M8 | Under a mixed overload from 9,000 callers, thousands of publications to live instances are refused while starts are accepted. | live-refused-before-starts | 188, 189, 195, 227, 241 |
| M10 | A loop that does other work between its waits takes messages after their time to live. None is lost. | taken-after-time-to-live | most |
| M11 | With `--fence-after`, a replica that was fenced off does not count while another is down. | fence-blocks-majority | 173, 267 |
| M12 | Under the overload of M8, with three nodes on one core, timers were up to 17.4 s late, and their instances moved on after up to 18.9 s. In the one run on the last build that took 4.6 s. Thousands of writes got 504 in every run. | callers-starve-timers | 188, 189, 195, 227, 241 |
| M13 | A leader loses one direction to each follower, and those are 357 ms apart each way. Timers are up to 5.8 s late, and up to 6.9 s at 550 ms. With a dead replica and 400 ms, one write got 504. | slow-pair-late, which was widened to cover this | 135, 169, 179, 180, 212, 215, 250 |
| M14 | Two messages are in the inbox when an instance forks to their waits. Both are taken before either path runs, so one path sees the other message's variables. A suspension or a pause is enough to bring this about. It was mended in `e762ae7`, and that fix was undone. | inbox-variables-at-fork, which is new | 139, 142, 248, and most with all stories |

Two more were found, and are gone from the last build.

- **M15.** At `f3e1d67`, a message that went to the inbox beside an endless loop got 504 on every repeat, although that loop could reach no wait (runs 152 and 181). It is mended (runs 222 and 249).
- **M16.** `f3e1d67` and `e762ae7` had the same cluster version, but computed different rows for the instances of M14. During a rolling upgrade, shards found that no quorum agreed, and stopped serving (runs 205 and 236).
  Neither build did so alone, nor did the two without those instances (run 233). The upgrade from `f3e1d67` to the last build held (run 256). Only the cluster version keeps such builds apart, and [a developer must raise it](../../internal/README.md#changing-the-rules).

The check also aimed at the fixes since the third.

- **M3 is mended.** In 12 outages, no start was refused for late timers a second or more afterwards (runs 144, 171, 214 and 246), where each run of the third check had over 150 such refusals. Two starts were refused at 1.0 s, for the work that was owed.
- **Elections on stalling disks.** None of 119 blackouts during or just after an election lost a write or needed an operator.
- **Readiness.** All 62 nodes that had only just become ready stayed so through an election.
- **Overdue messages.** In all 48 instances whose inbox waited beside an endless loop, each path from a boundary event saw its own message's variables.

The scenarios for these last three were never run on a build that has the bug, so they are weaker evidence than a test that fails without the fix.

Not checked were scale (B13 and B14), more than 24 nodes, separate machines, an upgrade that raises the cluster version, TLS, roles over gRPC, the batching gRPC stream, and stock clients other than pyzeebe.
The known issues that the table above does not name were not reproduced.

### The mixed load of the fourth check

`-mixed` runs forty processes, each with a job type of its own, and with short timers, messages and loops. Three nodes shared one core of a busy machine, the load generator had that core and two or three more, and each figure is from one run.

| run | 185 | 228 | 188 | 189 | 195 | 227 | 241 |
|---|---|---|---|---|---|---|---|
| commit | `f3e1d67` | `e762ae7` | `f3e1d67` | `f3e1d67` | `f3e1d67` | `e762ae7` | `84fd7f0` |
| callers in the overload | 3,000 | 3,000 | 9,000 | 9,000 | 9,000 | 9,000 | 9,000 |
| cores used at 100 starts a second, before the overload | 0.43 | 0.45 | 0.48 | 0.49 | 0.46 | 0.50 | 0.47 |
| starts accepted in about 20 s of overload | 83,315 | 75,437 | 36,962 | 16,578 | 24,853 | 26,525 | 30,620 |
| starts left unknown | 0 | 0 | 10,602 | 10,010 | 7,285 | 10,173 | 8,396 |
| messages and results that were refused | 0 | 0 | 2,096 | 4,477 | 3,428 | 2,129 | 1,309 |
| starts refused in the next 20 s, of 2,000 | 18 | 12 | 0 | 0 | 20 | 0 | 0 |
| latest sampled timer, until its instance had moved on | 1.8 s | 2.4 s | 8.0 s | 16.5 s | 18.9 s | 12.5 s | 4.6 s |

Every accepted instance ended, and no start was refused from 20 s after the overload. The steady load costs about as much CPU time as in [the third check](#the-mixed-load-of-the-third-check), which measured 0.40 to 0.54 cores.
The overload from 9,000 callers went worse. That check had 43,397 to 68,220 accepted starts and at most 1,076 refused messages and results. The engine's authors then ran three builds in turn, with seeds 15003 and 15004, on four cores that had no other work. The last build also ran with 15001 and 15002.

| commit | `2224b8c` | `8fdeb62` | `84fd7f0` |
|---|---|---|---|
| cores used before the overload | 0.47 and 0.41 | 0.60 and 0.50 | 0.45 to 0.55 |
| starts accepted | 25,289 and 45,880 | 38,539 and 26,570 | 25,052 to 44,147 |
| messages and results that were refused | 2,465 and 3,371 | 1,412 and 1,555 | 1,424 to 4,968 |
| latest sampled timer, until its instance had moved on | 12.9 and 10.5 s | 6.5 and 16.4 s | 9.6 to 20.3 s |

So the accepted starts differ only by chance. The last build seems to refuse more messages than `8fdeb62`, as `f3e1d67` did already, and the cause has not been found.

### The runs of the fourth check

The flags are those of `promise-check/`, apart from the runs of `millrace verify`. Most runs had one to four cores of a busy machine. Most also ignored `extended-message-taken` (M10), and many `inbox-variables-mixed` (M14), which only changes the exit status: the table lists every rule that failed.
The earliest runs counted the second of these under `variables-mixed`. Most runs on `f3e1d67` lacked the variant `inbox` of the story `paths`.
The rules `unavailable-while-live`, `unavailable-while-all-live`, `refused-after-outage`, `timer-slow-after-outage` and `timer-late-plain-reading` are notes, which fail a run only under `-strict`. The first alone means that another shard on a request's way may have been down.

| run | commit | flags | seed | writes | result |
|---|---|---|---|---|---|
| 134 | `f3e1d67` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5` | 14001 | 28,493 | M4 once, with late timers meanwhile; `extended-message-taken` 113, `inbox-variables-mixed` 5, `one-bad-disk-waits` 1, `timer-late-plain-reading` 7, `timer-slow-after-outage` 24, `unavailable-while-live` 654, `unavailable-while-all-live` 640; 42 of 42 planted violations were caught |
| 135 | `f3e1d67` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -python python3 -rate 8 -ballast 4 -story-rate 16 -hold 0.5` | 14002 | 18,593 | M13 in both late timers; `timer-late` 2, `extended-message-taken` 87, `inbox-variables-mixed` 13; 42 of 42 planted violations were caught |
| 136 | `f3e1d67` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2` | 14003 | 8,963 | `extended-message-taken` 44 |
| 137 | `f3e1d67` | `-scenario ready -nodes 3 -duration 100s -rate 10 -ballast 0 -story-rate 4` | 14004 | 7,788 | 16 nodes stayed ready; `extended-message-taken` 27, `inbox-variables-mixed` 1 |
| 138 | `f3e1d67` | `-scenario elections -power -nodes 3 -duration 150s -rate 10 -ballast 0 -story-rate 5 -recover 40s` | 14005 | 11,137 | 24 blackouts, 4 of them just after a new leader was seen; `extended-message-taken` 40, `inbox-variables-mixed` 1 |
| 139 | `f3e1d67` | `-duration 15s -nodes 3 -faults none -ops none -rate 3 -ballast 0 -story-rate 10 -stories paths` | 14006 | 1,329 | M14; `inbox-variables-mixed` 65 |
| 140 | `f3e1d67` | `-scenario overdue:8 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14007 |  | M14, by an early form of the scenario; `inbox-variables-mixed` 4 |
| 141 | `f3e1d67` | `-scenario overdue:8 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14008 |  | M14, by an early form of the scenario; `inbox-variables-mixed` 4 |
| 142 | `f3e1d67` | `-duration 30s -nodes 3 -faults kill,pause,isolate -hold 0.4 -ops none -rate 3 -ballast 0 -story-rate 10 -stories paths` | 14009 | 3,007 | M14; `inbox-variables-mixed` 122 |
| 143 | `f3e1d67` | `-scenario overdue:8 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14010 |  | M14, by an early form of the scenario; `inbox-variables-mixed` 4 |
| 144 | `f3e1d67` | `-scenario outage -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 14011 | 7,137 | held |
| 145 | `f3e1d67` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 14012 | 862 | held |
| 146 | `f3e1d67` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 14013 | 1,071 | held |
| 147 | `f3e1d67` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -recover 20s -ballast 0 -stories none` | 14014 | 1,165 | M7: 19 writes were lost, and 22 other rules failed |
| 148 | `f3e1d67` | `-scenario clock-heirloom -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 8` | 14015 | 4,742 | `extended-message-taken` 12, `inbox-variables-mixed` 1 |
| 149 | `f3e1d67` | `-scenario elections -power -nodes 5 -duration 150s -rate 10 -ballast 0 -story-rate 5 -recover 40s` | 14016 | 11,629 | 23 blackouts, 5 of them just after a new leader was seen; `extended-message-taken` 20, `inbox-variables-mixed` 3 |
| 150 | `f3e1d67` | `-duration 140s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 14017 | 16,655 | `extended-message-taken` 66, `inbox-variables-mixed` 6 |
| 151 | `f3e1d67` | `-scenario overdue:12 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14018 |  | **Void**: in this early form of the scenario, no message was kept from its wait |
| 152 | `f3e1d67` | `-scenario overdue:12 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14019 |  | M15: the scenario was then always patient. All 12 instances had the right variables; `story-hung` 18 |
| 153 | `f3e1d67` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s` | 14020 | 13,662 | `extended-message-taken` 50, `inbox-variables-mixed` 3 |
| 154 | `f3e1d67` | `-duration 100s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 14021 | 6,165 | 982,239 frames were relayed; `extended-message-taken` 4, `inbox-variables-mixed` 3, `unavailable-while-live` 3 |
| 155 | `f3e1d67` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 14022 | 13,949 | `extended-message-taken` 84, `inbox-variables-mixed` 9 |
| 156 | `f3e1d67` | `-duration 150s -nodes 3 -faults fenced -fence 4s -power -ops none -rate 10 -ballast 4 -story-rate 8 -hold 0.2 -recover 15s` | 14023 | 13,454 | `extended-message-taken` 28, `inbox-variables-mixed` 5 |
| 157 | `f3e1d67` | `-scenario blank:1 -nodes 5 -procs 1 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 14024 | 1,961 | `extended-message-taken` 7, `unavailable-while-live` 3 |
| 158 | `f3e1d67` | `-scenario swapped -nodes 3 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 14025 | 1,843 | `extended-message-taken` 11, `inbox-variables-mixed` 1 |
| 159 | `f3e1d67` | `-scenario clock-jump:1000 -nodes 3 -duration 10s -rate 8 -recover 40s -ballast 0 -stories none` | 14026 | 1,158 | held |
| 160 | `f3e1d67` | `-scenario deadline:200:1 -nodes 6 -procs 1 -duration 25s -rate 3 -ballast 0 -story-rate 6` | 14027 | 2,963 | `extended-message-taken` 4, `inbox-variables-mixed` 1, `unavailable-while-live` 6 |
| 161 | `f3e1d67` | `-scenario unreached:4 -nodes 5 -procs 1 -rate 5 -ballast 0 -story-rate 3` | 14028 | 2,329 | `extended-message-taken` 4, `inbox-variables-mixed` 1 |
| 162 | `f3e1d67` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 14029 | 6 | held |
| 163 | `f3e1d67` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 14030 | 4,783 | held |
| 164 | `f3e1d67` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 14031 | 2,757 | `extended-message-taken` 12 |
| 165 | `f3e1d67` | `-scenario hung-disk -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 14032 | 2,728 | `extended-message-taken` 12 |
| 166 | `f3e1d67` | `-scenario no-catalog -nodes 6 -procs 1 -duration 30s -rate 8 -ballast 0 -story-rate 4` | 14033 | 3,078 | `extended-message-taken` 3 |
| 167 | `f3e1d67` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 14034 | 876 | held |
| 168 | `f3e1d67` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 14035 | 1,390 | M5; `timer-late` 157, `refused-after-outage` 34, `unavailable-while-live` 50, `unavailable-while-all-live` 50 |
| 169 | `f3e1d67` | `-scenario far-pair:400 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 14036 | 1,603 | M13: one write got 504, and timers were within 4.3 s; `unavailable-while-live` 1, `unavailable-while-all-live` 1 |
| 170 | `f3e1d67` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 14037 | 2,231 | `refused-after-outage` 2 |
| 171 | `f3e1d67` | `-scenario outage:1 -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 14038 | 6,715 | held |
| 172 | `f3e1d67` | `-scenario dead-and-reboot -nodes 5 -duration 20s -rate 10 -ballast 0 -stories none` | 14039 | 1,981 | M6; `timer-late-plain-reading` 50, `unavailable-while-live` 5 |
| 173 | `f3e1d67` | `-scenario fenced-return -fence 3s -nodes 3 -duration 22s -rate 5 -ballast 0 -stories none` | 14040 | 1,346 | M11; `timer-late` 1, `timer-slow-after-outage` 86, `unavailable-while-live` 54, `unavailable-while-all-live` 54 |
| 174 | `f3e1d67` | `-scenario fenced-reboots -fence 3s -nodes 3 -duration 18s -rate 5 -strict -ballast 0 -stories none` | 14041 | 2,013 | held |
| 175 | `f3e1d67` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 14042 | 1,531 | M2: 3 of 122 calls with a token failed |
| 176 | `f3e1d67` | `-scenario strangers:12000:1 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 14043 | 1,432 | M2: 102 of 123 calls with a token failed; `refused-after-outage` 5, `unavailable-while-live` 22, `unavailable-while-all-live` 22 |
| 177 | `f3e1d67` | `-scenario strangers:4000 -tokens -node-flags '--max-connections 1000' -nodes 3 -procs 1 -duration 30s -rate 5 -ballast 0 -stories none` | 14044 | 1,689 | M2: 10 of 149 calls with a token failed; `unavailable-while-live` 4, `unavailable-while-all-live` 4 |
| 178 | `f3e1d67` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 14045 |  | held |
| 179 | `f3e1d67` | `-scenario far-election:357 -nodes 3 -duration 9s -rate 5 -ballast 0 -stories none` | 14046 | 3,005 | M13, up to 5.5 s; `timer-late` 6 |
| 180 | `f3e1d67` | `-scenario far-election:550 -nodes 3 -procs 1 -duration 9s -rate 5 -ballast 0 -stories none` | 14047 | 2,989 | M13, up to 6.8 s; `timer-late` 97 |
| 181 | `f3e1d67` | `-scenario overdue:2:1 -nodes 3 -duration 90s -rate 0 -recover 40s -ballast 0 -stories none` | 14048 |  | M15; `story-hung` 2 |
| 182 | `f3e1d67` | `-scenario overdue:12 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14049 |  | held |
| 183 | `f3e1d67` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -ballast 0 -stories none` | 14050 | 112,615 | M1, up to 28.6 s; `timer-not-moved-on` 42,573 |
| 184 | `f3e1d67` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -ballast 0 -stories none` | 14051 | 110,703 | held |
| 185 | `f3e1d67` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | held: only starts were refused, and instances moved on within 1.8 s |
| 186 | `f3e1d67` | `millrace verify --schedule aimed --duration 1s` | 14053 |  | held |
| 187 | `f3e1d67` | `millrace verify --schedule floods --duration 1s --nodes 3` | 14054 |  | held |
| 188 | `f3e1d67` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8 and M12: 2,096 messages and results were refused, and an instance moved on after 8.0 s |
| 189 | `f3e1d67` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8 and M12: 4,477 messages and results were refused, and an instance moved on after 16.5 s |
| 190 | `f3e1d67` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 14057 | 17,813 | `extended-message-taken` 66, `inbox-variables-mixed` 9; 42 of 42 planted violations were caught |
| 191 | `f3e1d67` | `-scenario elections -power -nodes 3 -duration 180s -rate 10 -ballast 0 -story-rate 3 -recover 40s` | 14058 | 12,242 | 30 blackouts, 6 of them just after a new leader was seen; `extended-message-taken` 25, `inbox-variables-mixed` 3 |
| 192 | `f3e1d67` | `-scenario ready -nodes 5 -power -duration 120s -rate 10 -ballast 0 -story-rate 4` | 14059 | 9,350 | 21 nodes stayed ready; `extended-message-taken` 20 |
| 193 | `f3e1d67` | `-scenario blackout -power -nodes 3 -duration 10s -rate 10 -ballast 0 -story-rate 6` | 14060 | 2,119 | `extended-message-taken` 4, `inbox-variables-mixed` 1 |
| 194 | `f3e1d67` | `-duration 100s -nodes 5 -faults kill,pause,isolate,reboot,views -rate 4 -ballast 0 -stories batch -batch 300 -story-rate 0.3 -ops roll,index,backup,roll -hold 0.4 -recover 40s` | 14061 | 18,580 | held |
| 195 | `f3e1d67` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8 and M12: 3,428 messages and results were refused, and an instance moved on after 18.9 s |
| 196 | `f3e1d67` | `-duration 240s -nodes 3 -faults harsh -power -ops backup,roll -rate 10 -ballast 4 -story-rate 14 -hold 0.3 -recover 30s` | 14063 | 27,306 | `extended-message-taken` 100, `inbox-variables-mixed` 6 |
| 197 | `f3e1d67` | `-duration 240s -nodes 7 -grow 3 -faults harsh -power -aim -python python3 -rate 6 -ballast 4 -story-rate 10 -hold 0.3 -recover 30s` | 14064 | 8,783 | M4 twice. The second stopped the run, so **its journals were not judged**; `comes-back` 1, `one-bad-disk-waits` 1, `unavailable-while-live` 98, `unavailable-while-all-live` 89 |
| 198 | `f3e1d67` | `-duration 200s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 14065 | 15,304 | `extended-message-taken` 39, `inbox-variables-mixed` 3 |
| 199 | `f3e1d67` | `-scenario dead-disk -power -nodes 3 -duration 15s -rate 10 -ballast 0 -story-rate 4` | 14066 | 2,305 | `extended-message-taken` 5 |
| 200 | `f3e1d67` | `-scenario far:900 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 14067 | 1,269 | held |
| 201 | `f3e1d67` | `-scenario clocks -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 6` | 14068 | 4,488 | `extended-message-taken` 12 |
| | `4cd344d` | 36 runs, most of them with the flags of those that follow | 14069 to 14104 | | **Void**: that build was withdrawn as they began, and none was played to its end |
| 202 | `e762ae7` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 14105 | 18,005 | `extended-message-taken` 85, `unavailable-while-live` 1; 42 of 42 planted violations were caught |
| 203 | `e762ae7` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -python python3 -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 14106 | 17,123 | `extended-message-taken` 55; 42 of 42 planted violations were caught |
| 204 | `e762ae7` | `millrace verify --schedule aimed --duration 1s` | 14107 |  | **Void**: stopped for the next build |
| 205 | `f3e1d67` | `-upgrade millrace-e762ae7 -duration 110s -nodes 5 -faults kill,pause,isolate,reboot,slow,wipe -ops roll,backup,roll -rate 8 -ballast 4 -story-rate 14 -hold 0.4 -recover 60s` | 14109 | 5,092 | M16 stopped the run, so **its journals were not judged**; `comes-back` 1, `unavailable-while-live` 132, `unavailable-while-all-live` 118 |
| 206 | `e762ae7` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 14110 | 9,511 | `extended-message-taken` 26 |
| 207 | `e762ae7` | `-scenario elections -power -nodes 3 -duration 120s -rate 10 -ballast 0 -story-rate 5 -recover 40s` | 14111 | 9,426 | 19 blackouts, 4 of them just after a new leader was seen; `extended-message-taken` 20 |
| 208 | `e762ae7` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s` | 14112 | 13,128 | `extended-message-taken` 50 |
| 209 | `e762ae7` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 14113 | 13,615 | `extended-message-taken` 74 |
| 210 | `e762ae7` | `-duration 140s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 14114 |  | **Void**: stopped for the next build |
| 211 | `e762ae7` | `-duration 30s -nodes 3 -faults kill,pause,isolate -hold 0.4 -ops none -rate 3 -ballast 0 -story-rate 10 -stories paths` | 14116 | 2,429 | held |
| 212 | `e762ae7` | `-scenario far-election:357 -nodes 3 -duration 9s -rate 5 -ballast 0 -stories none` | 14117 | 2,937 | M13, up to 5.3 s; `timer-late` 8 |
| 213 | `e762ae7` | `-scenario ready -nodes 3 -duration 80s -rate 10 -ballast 0 -story-rate 4` | 14118 | 6,954 | 14 nodes stayed ready; `extended-message-taken` 15 |
| 214 | `e762ae7` | `-scenario outage -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 14119 | 6,727 | Two starts were refused 1.0 s after an outage, for the work that was owed; `refused-after-outage` 2 |
| 215 | `e762ae7` | `-scenario far-election:550 -nodes 3 -duration 9s -rate 5 -ballast 0 -stories none` | 14120 | 3,008 | M13, up to 6.9 s; `timer-late` 133 |
| 216 | `e762ae7` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 14121 | 918 | held |
| 217 | `e762ae7` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 14122 | 1,033 | held |
| 218 | `e762ae7` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 14123 | 2,649 | `extended-message-taken` 14 |
| 219 | `e762ae7` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 14124 | 6 | held |
| 220 | `e762ae7` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 14125 | 894 | held |
| 221 | `e762ae7` | `-scenario deadline:200:1 -nodes 6 -procs 1 -duration 25s -rate 3 -ballast 0 -story-rate 6` | 14126 | 2,777 | `extended-message-taken` 4, `unavailable-while-live` 7 |
| 222 | `e762ae7` | `-scenario overdue:2:1 -nodes 3 -duration 90s -rate 0 -recover 40s -ballast 0 -stories none` | 14130 |  | held |
| 223 | `e762ae7` | `-scenario overdue:12 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14131 |  | held |
| 224 | `e762ae7` | `-scenario overdue:12:0:1 -nodes 3 -duration 90s -rate 0 -ballast 0 -stories none` | 14132 |  | held |
| 225 | `e762ae7` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 14133 | 1,478 | M2: 1 of 124 calls with a token failed |
| 226 | `e762ae7` | `-scenario strangers:12000:1 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 14134 | 1,524 | M2: 91 of 123 calls with a token failed; `refused-after-outage` 7, `unavailable-while-live` 32, `unavailable-while-all-live` 32 |
| 227 | `e762ae7` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8 and M12: 2,129 messages and results were refused, and an instance moved on after 12.5 s |
| 228 | `e762ae7` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | held: only starts were refused, and instances moved on within 2.4 s |
| 229 | `e762ae7` | `millrace verify --schedule floods --duration 1s --nodes 3` | 14137 |  | held |
| 230 | `e762ae7` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 14138 |  | held |
| 231 | `e762ae7` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -ballast 0 -stories none` | 14139 | 103,819 | held |
| 232 | `e762ae7` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 14140 | 5,097 | held |
| 233 | `f3e1d67` | `-upgrade millrace-e762ae7 -duration 110s -nodes 5 -faults kill,pause,isolate,reboot,slow,wipe -ops roll,backup,roll -rate 8 -ballast 4 -story-rate 14 -hold 0.4 -recover 60s`, with all stories but `paths` | 14142 | 12,512 | Four of five nodes were upgraded, and the rows agreed; `extended-message-taken` 29 |
| 234 | `e762ae7` | `-duration 110s -nodes 5 -faults kill,pause,isolate,reboot,slow,wipe -ops roll,backup,roll -rate 8 -ballast 4 -story-rate 14 -hold 0.4 -recover 60s` | 14143 | 12,605 | `extended-message-taken` 52 |
| 235 | `e762ae7` | `-duration 60s -nodes 3 -faults wipe,kill,reboot -ops roll -rate 3 -ballast 0 -story-rate 6 -stories paths -hold 0.3 -recover 40s` | 14144 | 3,632 | held |
| 236 | `f3e1d67` | `-upgrade millrace-e762ae7 -duration 60s -nodes 3 -faults none -ops roll -rate 3 -ballast 0 -story-rate 6 -stories paths -recover 30s` | 14145 | 2,077 | M16 stopped the run, so **its journals were not judged**; `comes-back` 1, `unavailable-while-live` 200, `unavailable-while-all-live` 200 |
| 237 | `84fd7f0` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 14146 | 18,570 | `extended-message-taken` 83, `inbox-variables-mixed` 9; 42 of 42 planted violations were caught |
| 238 | `84fd7f0` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -python python3 -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 14147 | 18,090 | `extended-message-taken` 69, `inbox-variables-mixed` 12, `unavailable-while-live` 2; 42 of 42 planted violations were caught |
| 239 | `84fd7f0` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s` | 14148 | 12,059 | `extended-message-taken` 63, `inbox-variables-mixed` 10 |
| 240 | `84fd7f0` | `millrace verify --schedule aimed --duration 1s` | 14149 |  | held |
| 241 | `84fd7f0` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8 and M12: 1,309 messages and results were refused, and an instance moved on after 4.6 s |
| 242 | `84fd7f0` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 14151 | 1,265 | M2: 1 of 121 calls with a token failed |
| 243 | `84fd7f0` | `-scenario elections -power -nodes 3 -duration 150s -rate 10 -ballast 0 -story-rate 5 -recover 40s` | 14152 | 11,739 | 23 blackouts, 7 of them just after a new leader was seen; `extended-message-taken` 33, `inbox-variables-mixed` 3 |
| 244 | `84fd7f0` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 14153 | 9,376 | `extended-message-taken` 20, `inbox-variables-mixed` 4 |
| 245 | `84fd7f0` | `-scenario ready -nodes 3 -duration 60s -rate 10 -ballast 0 -story-rate 4` | 14154 | 5,218 | 11 nodes stayed ready; `extended-message-taken` 17 |
| 246 | `84fd7f0` | `-scenario outage -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 14155 | 7,086 | held |
| 247 | `84fd7f0` | `-scenario hung-disk -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 14156 | 2,744 | `extended-message-taken` 8, `inbox-variables-mixed` 2 |
| 248 | `84fd7f0` | `-duration 20s -nodes 3 -procs 1 -faults kill,pause,isolate -hold 0.4 -ops none -rate 3 -ballast 0 -story-rate 6 -stories paths` | 14157 | 1,270 | M14; `inbox-variables-mixed` 58 |
| 249 | `84fd7f0` | `-scenario overdue:2:1 -nodes 3 -procs 1 -duration 90s -rate 0 -recover 40s -ballast 0 -stories none` | 14158 |  | held |
| 250 | `84fd7f0` | `-scenario far-election:357 -nodes 3 -procs 1 -duration 9s -rate 5 -ballast 0 -stories none` | 14159 | 2,926 | M13, up to 5.8 s; `timer-late` 13 |
| 251 | `84fd7f0` | `-scenario overdue:6 -nodes 3 -procs 1 -duration 90s -rate 0 -ballast 0 -stories none` | 14160 |  | held |
| 252 | `84fd7f0` | `-scenario put-back -nodes 3 -procs 1 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 14161 | 953 | held |
| 253 | `84fd7f0` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 14162 | 1,116 | held |
| 254 | `84fd7f0` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 14163 | 941 | held |
| 255 | `84fd7f0` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 14164 | 6 | held |
| 256 | `f3e1d67` | `-upgrade millrace-84fd7f0 -duration 110s -nodes 5 -faults kill,pause,isolate,reboot,slow,wipe -ops roll,backup,roll -rate 8 -ballast 4 -story-rate 14 -hold 0.4 -recover 60s` | 14165 | 11,879 | 5 of 5 nodes were upgraded, and the rows agreed; `extended-message-taken` 63, `inbox-variables-mixed` 3 |
| 257 | `84fd7f0` | `-duration 120s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 14166 | 13,505 | `extended-message-taken` 59, `inbox-variables-mixed` 6 |
| 258 | `84fd7f0` | `-duration 90s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,links,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s` | 14167 | 12,339 | `extended-message-taken` 54, `inbox-variables-mixed` 6, `unavailable-while-live` 3 |
| 259 | `84fd7f0` | `-duration 70s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 60s` | 14168 | 4,685 | held; 439,697 frames were relayed |
| 260 | `84fd7f0` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -ballast 0 -stories none` | 14169 | 101,970 | M1, up to 30.2 s; `timer-not-moved-on` 36,578 |
| 261 | `84fd7f0` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 14170 | 4,740 | held |
| 262 | `84fd7f0` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -ballast 0 -stories none` | 14171 | 106,064 | held |
| 263 | `84fd7f0` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -recover 20s -ballast 0 -stories none` | 14172 | 1,288 | M7: 26 writes were lost, and 23 other rules failed |
| 264 | `84fd7f0` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 14173 |  | held |
| 265 | `84fd7f0` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 14174 | 1,483 | M5; `timer-late` 163, `refused-after-outage` 19, `unavailable-while-live` 31, `unavailable-while-all-live` 31 |
| 266 | `84fd7f0` | `-scenario dead-and-reboot -nodes 5 -procs 1 -duration 20s -rate 5 -ballast 0 -stories none` | 14175 | 1,370 | M6; `timer-late-plain-reading` 33, `unavailable-while-live` 5 |
| 267 | `84fd7f0` | `-scenario fenced-return -fence 3s -nodes 3 -duration 22s -rate 5 -ballast 0 -stories none` | 14176 | 1,474 | M11; `timer-late` 1, `timer-slow-after-outage` 89, `unavailable-while-live` 46, `unavailable-while-all-live` 46 |
| 268 | `84fd7f0` | `-scenario fenced-reboots -fence 3s -nodes 3 -duration 18s -rate 5 -strict -ballast 0 -stories none` | 14177 | 2,068 | held |

## The third check, up to `8fdeb62`

That check covered the commits from `b7dbeb9` to `8fdeb62`. Fixes were landing during the check, so [its table of runs](#the-runs-of-the-third-check) names the commit of each. The verdicts cover nothing later.
In 73 runs, on 3 to 24 nodes, the checker recorded 585,173 writes through 222 episodes of faults. Of the 111 promises, 85 held, 24 were broken, and 2 were not checked.
The runs showed 14 of the broken ones. The other 10 held in these runs, but one of the README's [known issues](../../README.md#known-issues) broke each.
A verdict's cases are summed over its rules and the runs that were not void, so one write may count several times. The run of M7 breaks nearly every rule at once, and counts only against its own row.

### What the third check found

| | what happens | known issue | runs |
|---|---|---|---|
| M1 | Starts whose cost comes after a timer are admitted beyond what the nodes can do. `TIMER_FIRED` is on time, but the instances move on up to 29 s later. Other processes were on time. | steps-after-timers-late | 70, 131 |
| M2 | Thousands of silent connections without a token keep out new connections that have one. Up to `a12c463` those waited, for over 12 s if the port was small. From `61eec06` on, over 40% of them get 503 beside 12,000 strangers, with the default limits. Open connections go on. | none then; now strangers-crowd-out-callers | 68, 76, 106, 107, 122, 126 |
| M3 | For up to 3 s after an outage has ended, starts are refused because timers "are running late", although the nodes are not busy. The refusals are true, and nothing is lost. | none; mended since | 73, 82, 127 |
| M4 | One disk is lost while another replica has rebooted. The shard waits for that disk or for an operator. The contract names this conflict. | lost-disk-beside-reboot | 75, 84, 100, 113, 115 |
| M5 | One replica is out of reach, and the other two are 860 ms or more apart each way. Timers are up to 8.8 s late, and some writes get 504. | slow-pair-late | 79, 82, 120 |
| M6 | A replica that reboots while another is dead waits for it. The contract excuses this, and the brief does not. | reboot-beside-dead | 86 |
| M7 | Two replicas that reboot on older copies at once lose acknowledged writes, if the third lacks those too. The contract names this loss. | two-older-copies | 88 |
| M8 | Under a mixed overload from 9,000 callers, up to 8% of the publications to live instances are refused while starts are accepted. | live-refused-before-starts | 91, 110, 132, 133 |
| M10 | A loop that does other work between its waits takes messages after their time to live. None is lost. | taken-after-time-to-live | most |
| M11 | With `--fence-after`, a replica that was fenced off does not count while another is down. | fence-blocks-majority | 103, 108 |
| M12 | Under the overload of M8, with three nodes on one core, an instance moved on 5.1 s after its timer was due. With the load generator on that core too, a timer was 15.3 s late. Earlier builds stayed within 4.1 s, but single runs do not show a trend. | none then; now callers-starve-timers | 132, 133 |

M9 was mended during the check: before `8fdeb62`, the repeat of an awaited start got 409 once its instance was erased.
N2, N3 and N4 of the second check did not show again.

### The mixed load of the third check

`-mixed` runs forty processes, each with a job type of its own, and with short timers, messages and loops. Three nodes shared one core of a busy machine, and each figure is from one run.

| run | 69 | 124 | 91 | 110 | 132 | 133 |
|---|---|---|---|---|---|---|---|
| callers in the overload | 3,000 | 3,000 | 9,000 | 9,000 | 9,000 | 9,000 |
| cores used at 100 starts a second, before the overload | 0.42 | 0.40 | 0.54 | 0.44 | 0.45 | 0.46 |
| starts accepted in about 20 s of overload | 101,687 | 127,080 | 68,220 | 62,157 | 43,397 | 68,027 |
| messages and results that were refused | 0 | 0 | 10 | 536 | 1,076 | 550 |
| starts refused in the next 20 s, of 2,000 | 6 | 6 | 0 | 5 | 0 | 0 |
| latest sampled timer, until its instance had moved on | 1.9 s | 0.8 s | 2.5 s | 4.1 s | 15.3 s | 5.1 s |

Every accepted instance ended, and no start was refused from 20 s after the overload. Except in run 133, the load generator had the nodes' core and one more. In run 50 of the second check, with 3,000 callers, only starts were refused too, and timers were within 1.9 s.

### The runs of the third check

The flags are those of `promise-check/`, apart from the runs of `millrace verify`. Each run had one to four cores of a busy machine. No rule was ignored.
`extended-message-taken` is M10, and `erased-result-differs` is M9. The rules `unavailable-while-live`, `unavailable-while-all-live`, `refused-after-outage` and `timer-late-plain-reading` are notes, which fail a run only under `-strict`.
A seed appears twice where a run was repeated after a fix to the engine or to the checker.

| run | commit | flags | seed | writes | result |
|---|---|---|---|---|---|
| 61 | `b7dbeb9` | `-nodes 3 -procs 1 -duration 8s -faults none -ops none -rate 3 -ballast 0 -story-rate 4 -stories expiry,twins,eager,belated -python python3` | 12001 | 501 | held; a trial of the new stories and of `-python`. Its one `unavailable-while-live` was an ABORTED at the client's own deadline of 8 ms, which now counts as a hang-up |
| 62 | `b7dbeb9` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 12043 | 6 | **Void**: the new scenario expected the wrong event, and a status beyond the dedup window |
| 63 | `b7dbeb9` | `-scenario two-torn -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 12044 | 1,099 | **Void**: the new scenario damaged the file `receipt` instead of the log. Nothing was lost |
| 64 | `b7dbeb9` | `-scenario kept-ids -node-flags '--dedup-window 60s' -nodes 3 -procs 1 -rate 0 -ballast 0 -stories none` | 12045 | 6 | held |
| 65 | `b7dbeb9` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 12023 | 832 | **Void**: the new scenario looked for the roles in the wrong member of `/openapi.json` |
| 66 | `b7dbeb9` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 12047 | 901 | **Void** for four routes, for which that document names no role. The other routes held |
| 67 | `e034256` | `-duration 130s -nodes 5 -grow 1 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 60s` | 12002 | 17,594 | `extended-message-taken` 71, `erased-result-differs` 23, `unavailable-while-live` 8; 41 of 41 planted violations were caught |
| 68 | `e034256` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 12020 | 1,512 | M2: new connections with a token waited for up to 9.5 s, which is just within the limit of `locked-out` |
| 69 | `e034256` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | held: only starts were refused, and instances moved on within 1.9 s |
| 70 | `e034256` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -ballast 0 -stories none` | 12021 | 110,574 | M1: `timer-not-moved-on` 41,125 |
| 71 | `e034256` | `-duration 120s -nodes 5 -grow 1 -faults harsh -aim -python python3 -rate 15 -ballast 4 -story-rate 8 -hold 0.5 -recover 60s` | 12003 | 13,944 | `extended-message-taken` 56, `erased-result-differs` 8 |
| 72 | `e034256` | `-duration 20s -nodes 4 -procs 1 -faults none -ops none -rate 3 -ballast 0 -story-rate 50 -stories twins,correlate,expiry,eager,belated,woken` | 12022 | 3,904 | held |
| 73 | `e034256` | `-scenario outage -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 12040 | 6,548 | M3: 172 starts were refused 1 to 1.9 s after the outage. The rule `refused-after-outage` was made stricter afterwards, and the record was judged again |
| 74 | `e034256` | `-scenario runaway:3000 -feed=false -nodes 3 -procs 1 -duration 40s -rate 3 -recover 40s -ballast 0 -stories none` | 12024 | 1,879 | **Void**: the steady load hid the freed space, and its searches saw the instance that was erased. Run 81 replaces it |
| 75 | `e034256` | `-duration 120s -nodes 3 -faults fenced -fence 4s -power -ops none -rate 10 -ballast 4 -story-rate 8 -hold 0.2 -recover 45s` | 12004 | 4,423 | M4 stopped the run, so **its journals were not judged**. The fault `fenced` now puts the disk back after it has reported this |
| 76 | `e034256` | `-scenario strangers:4000 -tokens -node-flags '--max-connections 1000' -nodes 3 -procs 1 -duration 30s -rate 5 -ballast 0 -stories none` | 12048 | 1,505 | M2: 90 of 149 calls with a token got no answer |
| 77 | `e034256` | `-scenario two-torn -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 12046 | 1,000 | held: the shards waited, and went on when the disks were put back |
| 78 | `e034256` | `-duration 120s -nodes 4 -grow 3 -faults clock,clock,clock,drift,kill,pause -aim -ops grow,drain,grow,drain -rate 8 -ballast 6 -story-rate 12 -hold 0.4 -recover 60s` | 12005 | 13,412 | `extended-message-taken` 57, `erased-result-differs` 19 |
| 79 | `e034256` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 12025 | 1,573 | M5: `timer-late` 163, `refused-after-outage` 38, `unavailable-while-live` 46, `unavailable-while-all-live` 46 |
| 80 | `e034256` | `-duration 20s -nodes 4 -procs 1 -faults none -ops none -rate 3 -ballast 0 -story-rate 120 -stories twins,correlate,eager` | 12050 | 7,365 | held |
| 81 | `e034256` | `-scenario runaway:15000 -nodes 3 -procs 1 -duration 40s -rate 0 -recover 60s -ballast 0 -stories none` | 12051 |  | held: an event cost 2.5, 2.4 and 2.7 µs in the thirds of 15 million, and 223 of 265 MiB came back within 13 s |
| 82 | `e034256` | `-duration 100s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,reboot -ops backup -rate 4 -ballast 0 -story-rate 22 -hold 0.6 -recover 60s -stories expiry,twins,eager,belated,recall,self,leads,woken,deadline,opens,chain,thrown,loop,migrate,correlate,lease` | 12006 | 11,483 | `timer-late` 1, `extended-message-taken` 120, `refused-after-outage` 7. The late timer is M5, at 5.1 s |
| 83 | `e034256` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 12026 | 2,133 | `refused-after-outage` 2 |
| 84 | `a12c463` | `-duration 150s -nodes 3 -faults fenced -fence 4s -power -ops none -rate 10 -ballast 4 -story-rate 8 -hold 0.2 -recover 25s` | 12004 | 7,890 | M4 twice. Then **void**: the checker had not synced a disk that it put back, and the last loss of power damaged that |
| 85 | `a12c463` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 12027 | 820 | held |
| 86 | `a12c463` | `-scenario dead-and-reboot -nodes 5 -duration 20s -rate 10 -ballast 0 -stories none` | 12028 | 1,890 | M6: `timer-late-plain-reading` 40, `unavailable-while-live` 18 |
| 87 | `a12c463` | `-scenario clock-heirloom -nodes 3 -duration 40s -rate 10 -ballast 0 -story-rate 8` | 12029 | 4,687 | `extended-message-taken` 12, `erased-result-differs` 4 |
| 88 | `a12c463` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -recover 20s -ballast 0 -stories none` | 12030 | 1,280 | M7: 26 writes were lost, and 21 other rules failed |
| 89 | `a12c463` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 12007 | 6,010 | **Void**, by the same mistake as run 84 |
| 90 | `a12c463` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -ballast 0 -stories none` | 12031 | 99,959 | held |
| 91 | `a12c463` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8: 10 publications were refused, and 1,909 requests got no answer within 12 s (M2). Timers were within 2.5 s |
| 92 | `a12c463` | `-scenario no-catalog -nodes 6 -procs 1 -duration 30s -rate 8 -ballast 0 -story-rate 4` | 12032 | 3,023 | `extended-message-taken` 8, `erased-result-differs` 2 |
| 93 | `e034256` | `-upgrade millrace-a12c463 -duration 110s -nodes 5 -faults kill,pause,isolate,reboot,slow,wipe -ops roll,backup,roll -rate 8 -ballast 4 -story-rate 14 -hold 0.4 -recover 60s` | 12009 | 12,856 | `extended-message-taken` 77, `erased-result-differs` 13. All five nodes were upgraded |
| 94 | `a12c463` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 12033 | 2,671 | `extended-message-taken` 15 |
| 95 | `a12c463` | `-scenario unreached:4 -nodes 5 -procs 1 -rate 5 -ballast 0 -story-rate 3` | 12034 | 2,399 | `extended-message-taken` 8, `refused-after-outage` 1 |
| 96 | `a12c463` | `-duration 100s -nodes 24 -procs 1 -funnel 6 -faults harsh -ops backup,drain -rate 5 -ballast 0 -story-rate 5 -hold 0.5 -recover 90s` | 12010 | 6,193 | `erased-result-differs` 8, `unavailable-while-live` 7. 794,702 frames were relayed |
| 97 | `a12c463` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 12035 | 4,719 | held |
| 98 | `a12c463` | `-scenario deadline:200:1 -nodes 6 -procs 1 -duration 25s -rate 3 -ballast 0 -story-rate 6` | 12036 | 2,810 | `extended-message-taken` 12, `erased-result-differs` 4, `unavailable-while-live` 6 |
| 99 | `a12c463` | `-scenario hung-disk -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 12037 | 2,682 | `extended-message-taken` 16, `erased-result-differs` 6 |
| 100 | `a12c463` | `-duration 150s -nodes 3 -faults fenced -fence 4s -power -ops none -rate 10 -ballast 4 -story-rate 8 -hold 0.2 -recover 15s` | 12004 | 14,142 | M4 twice, with late timers meanwhile: `extended-message-taken` 39, `erased-result-differs` 14, `one-bad-disk-waits` 2, `refused-after-outage` 23, `timer-late-plain-reading` 54, `timer-slow-after-outage` 143 |
| 101 | `a12c463` | `-scenario blank:1 -nodes 5 -procs 1 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 12038 | 1,836 | held |
| 102 | `a12c463` | `-scenario clock-jump:1000 -nodes 3 -duration 10s -rate 8 -recover 40s -ballast 0 -stories none` | 12039 | 1,203 | held |
| 103 | `61eec06` | `-scenario fenced-return -fence 3s -nodes 3 -duration 22s -rate 5 -ballast 0 -stories none` | 12041 | 1,520 | M11: `timer-late` 1, `refused-after-outage` 12, `timer-slow-after-outage` 86, `unavailable-while-live` 41, `unavailable-while-all-live` 41 |
| 104 | `61eec06` | `-scenario fenced-reboots -fence 3s -nodes 3 -duration 18s -rate 5 -strict -ballast 0 -stories none` | 12042 | 1,929 | held |
| 105 | `61eec06` | `-duration 110s -nodes 3 -faults twobad -power -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 12007 | 8,988 | `extended-message-taken` 20, `erased-result-differs` 4 |
| 106 | `61eec06` | `-scenario strangers:4000 -tokens -node-flags '--max-connections 1000' -nodes 3 -procs 1 -duration 30s -rate 5 -ballast 0 -stories none` | 12048 | 1,699 | M2: 138 of 148 calls with a token were refused |
| 107 | `61eec06` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 12020 | 1,339 | M2: 54 of 121 calls with a token were refused |
| 108 | `61eec06` | `millrace verify --schedule aimed --duration 1s` | 12008 |  | M11: `verify` turns fences on, and one episode killed a node 0.3 s after the one before had let a fenced replica return. Timers were up to 17 s late, 12 signals were late, and 396 requests failed. Nothing was lost |
| 109 | `61eec06` | `-scenario strangers:15000 -tokens -node-flags '--max-connections 500' -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 12052 | 1,267 | **Void**: the strangers starved the recorder and its proxy, so all nodes lost touch and timers were 25 s late. 117 of 118 calls with a token failed |
| 110 | `61eec06` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8: 536 publications were refused. Timers were within 4.1 s |
| 111 | `61eec06` | `-scenario roles -tokens -nodes 3 -procs 1 -rate 3 -ballast 0 -stories none` | 12049 | 866 | held |
| 112 | `61eec06` | `millrace verify --schedule floods --duration 1s --nodes 3` | 12011 |  | held |
| 113 | `61eec06` | `-duration 150s -nodes 5 -grow 2 -faults harsh -fence 5s -power -aim -plant -python python3 -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 12012 | 17,716 | M4 once: `extended-message-taken` 85, `erased-result-differs` 19, `one-bad-disk-waits` 1, `unavailable-while-live` 8, `unavailable-while-all-live` 8; 41 of 41 planted violations were caught |
| 114 | `32a9e16` | `-scenario two-torn:200 -power -nodes 3 -procs 1 -rate 5 -duration 8s -recover 30s -ballast 0 -stories none` | 12053 | 1,017 | held |
| 115 | `32a9e16` | `-duration 110s -nodes 3 -faults twobad,twobad,fenced -fence 4s -power -ops none -rate 8 -ballast 4 -story-rate 5 -hold 0.2 -recover 20s` | 12054 | 8,477 | M4 once, with late timers meanwhile: `timer-late` 1, `extended-message-taken` 31, `erased-result-differs` 4, `one-bad-disk-waits` 1, `refused-after-outage` 24, `timer-slow-after-outage` 92, `unavailable-while-live` 50, `unavailable-while-all-live` 50 |
| 116 | `32a9e16` | `-duration 140s -nodes 5 -grow 1 -faults disk -power -aim -rate 8 -ballast 6 -story-rate 14 -hold 0.3 -recover 40s` | 12013 | 16,911 | `extended-message-taken` 66, `erased-result-differs` 14 |
| 117 | `32a9e16` | `-duration 80s -nodes 4 -procs 1 -faults slow,far,flap,resets,links,stutter,halves -ops none -rate 4 -ballast 0 -story-rate 25 -hold 0.6 -stories twins,eager,eager,expiry,belated,woken,correlate` | 12055 | 10,252 | held |
| 118 | `32a9e16` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -python python3 -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 12014 | 18,069 | `extended-message-taken` 51, `erased-result-differs` 22; 41 of 41 planted violations were caught |
| 119 | `32a9e16` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -recover 20s -ballast 0 -stories none` | 12056 | 890 | held |
| 120 | `32a9e16` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 12057 | 1,457 | M5: `timer-late` 165, `refused-after-outage` 15, `unavailable-while-live` 32, `unavailable-while-all-live` 32 |
| 121 | `32a9e16` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 12058 | 2,152 | `refused-after-outage` 3 |
| 122 | `32a9e16` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 12059 | 1,470 | M2: 51 of 120 calls with a token were refused |
| 123 | `32a9e16` | `millrace verify --schedule aimed --duration 1s` | 12015 |  | held |
| 124 | `32a9e16` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | held: only starts were refused, and instances moved on within 0.9 s |
| 125 | `32a9e16` | `-scenario blackout -power -nodes 3 -duration 10s -rate 10 -ballast 0 -story-rate 6` | 12060 | 1,981 | held |
| 126 | `8fdeb62` | `-scenario strangers:12000 -tokens -nodes 3 -procs 1 -duration 25s -rate 5 -ballast 0 -stories none` | 12061 | 1,470 | M2: 51 of 121 calls with a token were refused |
| 127 | `8fdeb62` | `-scenario outage -nodes 3 -procs 1 -duration 10s -rate 25 -ballast 0 -stories none` | 12062 | 6,500 | M3: `refused-after-outage` 157 |
| 128 | `8fdeb62` | `-duration 20s -nodes 4 -procs 1 -faults none -ops none -rate 3 -ballast 0 -story-rate 60 -stories twins,correlate,eager,expiry,belated,bereave,erase,await,loop,self` | 12065 | 5,566 | `extended-message-taken` 170 |
| 129 | `8fdeb62` | `-duration 90s -nodes 5 -procs 1 -faults halves,halves,pause2,isolate,kill2,slow,links -ops none -rate 4 -ballast 0 -story-rate 20 -hold 0.5 -recover 40s` | 12066 | 11,508 | `extended-message-taken` 54 |
| 130 | `8fdeb62` | `-duration 150s -nodes 5 -grow 2 -faults harsh -power -aim -plant -python python3 -rate 8 -ballast 4 -story-rate 16 -hold 0.5 -recover 40s` | 12016 | 17,905 | `extended-message-taken` 65; 41 of 41 planted violations were caught |
| 131 | `8fdeb62` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -ballast 0 -stories none` | 12063 | 90,547 | M1: `timer-not-moved-on` 26,611 |
| 132 | `8fdeb62` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8: 1,076 messages and results were refused, and a timer was 15.3 s late (M12) |
| 133 | `8fdeb62` | `-mixed 9000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | M8: 550 messages and results were refused, and an instance moved on after 5.1 s (M12). The load generator had three other cores |

## The second check, up to `d17d18c`

That check covered the commits from `952ba87` to `d17d18c`. Fixes were landing during the check, so [its table of runs](#the-runs-of-the-second-check) names the commit of each. The verdicts cover nothing later than `d17d18c`. The last run with random faults and all stories was at `6454932`.
The checker recorded 569,210 writes through 282 episodes of faults, on three to seven nodes. Of the 111 promises, 88 held, 16 are broken, and 7 were not checked.
A verdict's cases are summed over its rules and all runs, so one write may count several times. The run of N11 breaks nearly every rule at once, and counts only against its own row.

N1 and N2 were worked on after the check. N2 is mended, and N1 now makes timers up to 9 s late instead of stopping them.

### What was broken then

| | what happens | runs |
|---|---|---|
| N1 | One replica is down, and the link between the other two takes 860 ms each way. Each new leader gives up the lead for want of clock readings, so timers stop for as long as the fault lasts. With 400 ms they were on time. | 25, 30, 31, 43, 54, 57 |
| N2 | A leader's links slow to 959 ms, and its process is frozen for most of the time. It keeps the lead for about 6 s, although the other two replicas are sound, and timers are up to 8 s late. | 16, 26, 44, 55, 58 |
| N3 | One node reboots on an empty folder and another on an older copy. The shards wait, rightly, but go on waiting when both true disks are put back. `millrace recover` ends the wait, and lost nothing. | 38, 42, 45, 52, 56 |
| N4 | A timer opens a message wait. A message that is published before the key's shard has heard of that wait is acknowledged before it is taken, so the sender's next message can expire. | 16, 33, 37, 46, 53, and others |
| N5 | Starts whose cost comes after a timer are admitted far beyond what the nodes can do. Their own timers were up to 43 s late, and those of other processes were on time. | 35, 48 |
| N6 | A replica that reboots while another is dead waits for it, although two sound replicas are in touch. The contract excuses this, and the brief does not. | 28 |
| N7 | The repeat of an awaited start does not get its first answer once the instance is erased. It gets a 409 that names the instance (before `a1c6137`, a 200 without the variables). This promise conflicts with erasing the variables. | most |
| N8 | A loop that does other work between its waits takes messages after their time to live. None is lost. The contract names this conflict. | most |
| N9 | During and just after a mixed overload, a few publications to live instances were refused or left unknown, while starts were being accepted. It showed in two runs of three, and not in the latest (run 50). | 17, 22 |
| N10 | With `--fence-after`, which is now off by default, a replica that was fenced off does not count 10 s after its restart while another is down. | 51 |
| N11 | Two replicas that reboot on older copies at once lose acknowledged writes, if the third lacks those too. The contract names this loss. | 27 |

One more loss was found and then fixed. A request did not wait for a message wait in the child of a thrown signal's catcher, or behind a second thrown signal, so the sender's next message expired.
It was last seen at `249ba59` (run 33), and run 47, which aimed at it, held. The documents now admit it only for a chain of more than six signals, which was not tried.

### Its mixed load

`-mixed` runs forty processes, each with a job type of its own, and with short timers, messages and loops. Three nodes shared four cores with the load generator, on a busy machine, and each figure is from one run (runs 14 and 15).

| | `5c48dae` | `1595779` |
|---|---|---|
| cores used at 200 starts a second | 2.6 | 1.0 |
| starts refused or left unknown at that rate, of 4,000 | 112 | 0 |
| starts accepted in about 20 s from 600 callers | 9,465 | 114,121 |
| starts refused at the steady rate afterwards, of 8,000 | 31 | 0 |
| latest sampled timer | 6.4 s | 0.2 s |

The newer build was not at its capacity there. With all three nodes on one core and 3,000 callers, it refused a third to a half of the starts, finished all that it had accepted, and refused none from 20 s after the overload (but see N9).

### The runs of the second check

The flags are those of `promise-check/`, apart from the runs of `millrace verify` and a few scripts that replay one earlier failure each and are not kept here. Each run had four cores of a busy machine.
The rule `extended-message-taken` (N8) failed in every run that had loops, and is left out below. No other rule was ignored. The rules `unavailable-while-live` and `timer-late-plain-reading` are notes, which fail a run only under `-strict`.

| run | commit | flags | seed | writes | result |
|---|---|---|---|---|---|
| 1 | `952ba87` | `-duration 100s -nodes 5 -faults plain -aim -grow 1 -rate 8 -ballast 4 -story-rate 22 -hold 0.5 -plant -recover 60s` | 8101 | 16,568 | `answers-differ` 13, all of them N7; 37 of 37 planted violations were caught |
| 2 | `952ba87` | Scripts for F1, F3 to F8, F11, F13 and F15 | none |  | F13's late messages remain (N8), and the rest held. **Void** for F4 and F6, because no message was acknowledged while its taker was frozen, and for F7, because the window of 3 s is now below the minimum |
| 3 | `952ba87` | `-duration 12s -nodes 4 -faults none -ops none -rate 3 -ballast 0 -story-rate 40 -recover 30s -stories recall,self,leads,keyless` | 8106 | 2,310 | `wait-behind-catcher-not-open` 1. **Void** for 19 more: the story `recall:race` was wrong, because it gave the message to a second process too |
| 4 | `952ba87` | `-duration 150s -nodes 5 -grow 1 -faults harsh -power -aim -rate 8 -ballast 4 -story-rate 18 -hold 0.5 -recover 60s` | 8102 | 21,050 | N7 24 times, `wait-behind-catcher-not-open` 1. **Void** for 16 more, as in run 3 |
| 5 | `952ba87` | `-duration 120s -nodes 3 -faults twobad -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 8103 | 9,798 | N7 6 times. **Void** for 7 more, as in run 3 |
| 6 | `952ba87` | `-scenario clock-heirloom -nodes 3 -duration 50s -rate 15 -ballast 0 -story-rate 10` | 8104 | 7,226 | `erased-result-differs` 8 |
| 7 | `952ba87` | `-scenario far-pair:400 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 8105 | 1,423 | `unavailable-while-live` 1 |
| 8 | `1595779` | `-scenario blank:1 -nodes 5 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 8107 | 2,037 | `unavailable-while-live` 2 |
| 9 | `1595779` | `-scenario swapped -nodes 3 -duration 12s -rate 8 -ballast 0 -story-rate 4 -recover 40s` | 8108 | 1,815 | `erased-result-differs` 4 |
| 10 | `1595779` | `-duration 120s -nodes 6 -faults halves,halves,pause2,isolate,kill2,far -ops backup -rate 4 -ballast 0 -story-rate 25 -hold 0.7 -recover 60s -stories recall,self,leads,keyless,deadline,opens,chain,thrown,loop,migrate,restart,modify,correlate` | 8109 | 16,344 | `wait-behind-catcher-not-open` 5 |
| 11 | `1595779` | `-scenario clock-jump:1000 -nodes 3 -duration 10s -rate 8 -ballast 0 -stories none -recover 40s` | 8110 | 1,198 | held |
| 12 | `1595779` | A script for F7, with `--dedup-window 60s` | none |  | held |
| 13 | `1595779` | Scripts for F2, F10 and F12 (without a fence) | none |  | F10 remained; F2 at 400 ms and F12 held |
| 14 | `1595779` | `-mixed 600 -nodes 3 -procs 1 -rate 200 -duration 20s -recover 60s` | none |  | held; it did not reach capacity |
| 15 | `5c48dae` | `-fence 1m -mixed 600 -nodes 3 -procs 1 -rate 200 -duration 20s -recover 60s` | none |  | the control for run 14: it refused starts in every phase, and a timer was 6.4 s late |
| 16 | `1595779` | `-duration 150s -nodes 5 -grow 2 -faults harsh -fence 5s -aim -plant -rate 8 -ballast 6 -story-rate 18 -hold 0.5 -recover 60s` | 8111 | 19,941 | `timer-late` 17, `wait-behind-catcher-not-open` 2, `next-expired-behind-timer` 1, `erased-result-differs` 12, `unavailable-while-live` 14; 40 of 40 planted violations were caught |
| 17 | `4790e7c` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | N9: 296 publications were refused, and a timer was 6.2 s late. The load generator shared the nodes' core |
| 18 | `4790e7c` | `millrace verify --schedule aimed` | 8112 |  | held |
| 19 | `4790e7c` | `-scenario deadline:200:1 -nodes 6 -duration 25s -rate 3 -ballast 0 -story-rate 8` | 8113 | 3,151 | `next-expired-behind-timer` 1, `erased-result-differs` 6, `unavailable-while-live` 4 |
| 20 | `0e33ca3` | `-scenario unreached:4 -nodes 5 -rate 5 -ballast 0 -story-rate 3` | 8114 | 2,293 | `erased-result-differs` 4 |
| 21 | `0e33ca3` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 8122 | 2,162 | held. The links then slowed at once, which starts an election; later runs slow them by degrees |
| 22 | `0e33ca3` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | N9: 7 publications were refused, and 43 were left unknown; timers were within 4.6 s |
| 23 | `0e33ca3` | `-scenario no-catalog -nodes 6 -duration 30s -rate 10 -ballast 0 -story-rate 5` | 8115 | 3,527 | held |
| 24 | `0e33ca3` | `-scenario full-disk:2 -power -nodes 3 -duration 20s -rate 10 -ballast 0 -story-rate 5` | 8116 | 2,648 | `erased-result-differs` 2 |
| 25 | `0e33ca3` | `-duration 120s -nodes 3 -faults clock,clock,drift,kill,pause,far,far,crashloop -ops none -rate 10 -ballast 0 -story-rate 18 -hold 0.6 -recover 60s` | 8117 | 17,360 | `timer-late` 105, `next-expired-behind-timer` 1, `erased-result-differs` 16, `unavailable-while-live` 104 |
| 26 | `3f1487c` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 8122 | 2,238 | `timer-late` 23, `unavailable-while-live` 25 |
| 27 | `3f1487c` | `-scenario two-stale -nodes 3 -duration 5s -rate 10 -ballast 0 -stories none -recover 20s` | 8118 | 1,295 | N11: 21 writes were lost, and 23 other rules failed |
| 28 | `3f1487c` | `-scenario dead-and-reboot -nodes 5 -duration 25s -rate 10 -ballast 0 -stories none -strict` | 8119 | 2,174 | `timer-late-plain-reading` 44, `unavailable-while-live` 35 |
| 29 | `3f1487c` | `-scenario latent -nodes 3 -duration 3s -rate 5 -ballast 120 -stories none -recover 40s` | 8120 | 5,068 | held |
| 30 | `249ba59` | `-scenario far-pair:860:0 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 8127 | 1,163 | `timer-late` 81, `unavailable-while-live` 71 |
| 31 | `249ba59` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 8128 | 1,405 | `timer-late` 90, `unavailable-while-live` 116 |
| 32 | `249ba59` | `-duration 100s -nodes 4 -grow 3 -aim -faults kill,pause,isolate,reboot,views -rate 4 -ballast 0 -stories batch -batch 600 -story-rate 0.15 -ops index,grow,index,drain,grow,backup -hold 0.4` | 8121 | 18,513 | held |
| 33 | `249ba59` | `-duration 150s -nodes 5 -grow 1 -faults disk -power -aim -plant -rate 8 -ballast 6 -story-rate 15 -hold 0.3 -recover 60s` | 8123 | 18,406 | `wait-behind-catcher-not-open` 1, `next-expired-behind-timer` 5, `erased-result-differs` 20; 40 of 40 planted violations were caught |
| 34 | `83dc2bc` | `millrace verify --schedule floods` | 8124 |  | held |
| 35 | `83dc2bc` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -node-cpus 0,1 -stories none -ballast 0` | 8125 | 75,398 | `timer-late` 27,405 |
| 36 | `a1c6137` | `-scenario flood-messages:3000:3000:1 -nodes 3 -duration 20s -rate 10 -procs 1 -node-cpus 0,1 -stories none -ballast 0` | 8126 | 92,151 | held |
| 37 | `a1c6137` | `-duration 150s -nodes 6 -grow 1 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 18 -hold 0.5 -recover 60s` | 8129 | 20,294 | N7 21 times, `next-expired-behind-timer` 6; 40 of 40 planted violations were caught |
| 38 | `a1c6137` | `-duration 100s -nodes 3 -faults twobad,twobad,fenced -fence 4s -ops none -rate 10 -ballast 4 -story-rate 6 -hold 0.2 -recover 45s` | 8130 | 9,820 | N7 13 times, `disks-back-in-vain` 1 |
| 39 | `5c48dae` | `-fence 1m -duration 12s -nodes 4 -faults none -ops none -rate 3 -ballast 0 -story-rate 40 -recover 30s -stories recall,self,leads,keyless,woken,malformed` | 8106 | 2,263 | the control for the new stories: `message-lost` 6, `message-wait-not-open` 11, `wait-behind-catcher-not-open` 26, `next-expired-behind-timer` 2, `recall-overtaken` 6 |
| 40 | `eff0088` | A script for F10 | none |  | held |
| 41 | `eff0088` | `-duration 150s -nodes 5 -grow 2 -faults harsh -aim -rate 8 -ballast 4 -story-rate 20 -hold 0.5 -recover 60s` | 8131 | 23,171 | N7 15 times, `next-expired-behind-timer` 3, `timer-late-plain-reading` 29, `unavailable-while-live` 7 |
| 42 | `2ee0a65` | A script for N3 | none |  | N3: the cluster never served again |
| 43 | `2ee0a65` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 8132 | 1,507 | `timer-late` 88, `unavailable-while-live` 138 |
| 44 | `2ee0a65` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 8133 | 2,052 | `timer-late` 32, `unavailable-while-live` 7 |
| 45 | `2ee0a65` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -ballast 0 -stories none -recover 20s` | 8134 | 1,171 | N3: `comes-back` 1, so **its journals were not judged** |
| 46 | `2ee0a65` | `-duration 110s -nodes 6 -faults halves,halves,pause2,isolate,kill2,slow,far,reboot -ops backup -rate 4 -ballast 0 -story-rate 25 -hold 0.6 -recover 60s -stories recall,self,leads,woken,keyless,deadline,opens,chain,thrown,loop,migrate,restart,modify,correlate,lease` | 8135 | 15,433 | `next-expired-behind-timer` 12 |
| 47 | `5095c95` | `-faults slow -ops none -nodes 4 -duration 20s -rate 3 -ballast 0 -story-rate 20 -recover 30s -stories leads:thrown-child,leads:thrown-twice,leads:thrown,self,malformed` | 8136 | 3,055 | held |
| 48 | `5095c95` | `-scenario flood:500:1:3000 -flood-hold 5 -nodes 3 -duration 30s -rate 10 -procs 1 -node-cpus 0,1 -stories none -ballast 0` | 8137 | 99,322 | `timer-late` 39,156 |
| 49 | `5095c95` | `-duration 130s -nodes 5 -grow 1 -faults harsh -power -aim -plant -rate 8 -ballast 4 -story-rate 18 -hold 0.5 -recover 60s` | 8138 | 19,098 | `next-expired-behind-timer` 6, `erased-result-differs` 24; 40 of 40 planted violations were caught |
| 50 | `5095c95` | `-mixed 3000 -nodes 3 -procs 1 -node-cpus 0 -rate 100 -duration 20s -recover 60s` | none |  | held: only starts were refused, and timers were within 1.9 s |
| 51 | `5095c95` | A script for F12, with `--fence-after 3s` | none |  | N10 |
| 52 | `6454932` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -ballast 0 -stories none -recover 20s` | 8139 | 1,105 | N3, as in run 45 |
| 53 | `6454932` | `-duration 120s -nodes 5 -grow 1 -faults harsh -aim -rate 8 -ballast 4 -story-rate 18 -hold 0.5 -recover 45s` | 8140 | 15,879 | `next-expired-behind-timer` 3, `erased-result-differs` 14 |
| 54 | `6454932` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 8141 | 1,482 | `timer-late` 91, `unavailable-while-live` 93 |
| 55 | `6454932` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 8142 | 2,240 | `timer-late` 40, `unavailable-while-live` 25 |
| 56 | `d17d18c` | `-scenario put-back -nodes 3 -duration 5s -rate 5 -ballast 0 -stories none -recover 20s` | 8143 | 1,177 | N3, as in run 45 |
| 57 | `d17d18c` | `-scenario far-pair:860 -nodes 3 -duration 20s -rate 5 -ballast 0 -stories none` | 8144 | 1,462 | `timer-late` 88, `unavailable-while-live` 139 |
| 58 | `d17d18c` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -ballast 0 -stories none` | 8145 | 2,280 | `timer-late` 27, `unavailable-while-live` 14 |

Two more runs, 59 and 60, were made at `9375751`, after the last fixes, by one of their authors. They are not in the counts above, and they showed only known issues.

| flags | seed | writes | result |
|---|---|---|---|
| `-duration 3m -nodes 5 -faults harsh -rate 15 -plant` | 9101 | 12,857 | `next-expired-behind-timer` 3, `erased-result-differs` 31, `unavailable-while-live` 7 |
| `-duration 3m -nodes 3 -faults fenced,twobad,kill -fence 5s -rate 10` | 9102 | 11,300 | `erased-result-differs` 33. The seed never drew the fault `fenced`. |

## The first check, at `5c48dae`

| | what happened |
|---|---|
| F1 | A migration to another process delivered messages twice. |
| F2 | Two replicas 300 ms apart elected no leader. |
| F3 | Disks that were put back were rejected. |
| F4 | A migration or modification lost a message. |
| F5 | A dead node's clock reading fired timers early. |
| F6 | A runtime instruction's timer beat a message. |
| F7 | Ids were forgotten while their instances were active. |
| F8 | The repeat of an awaited start got 504 after an erasure. |
| F9 | A batch operation's total was too high. |
| F10 | Jobs were leased to nobody. |
| F11 | A message was acknowledged before it was taken. |
| F12 | A sound majority waited for the third replica. |
| F13 | Loops lost messages or took expired ones. |
| F14 | Starts were admitted whose timers could not be on time. |
| F15 | Two bad disks made a shard forget. |
