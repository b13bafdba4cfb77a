# The promise check of the second release

This check was made from the contract and the manual, without reading the engine, while the speed work was landing. It used
[the recorder](../../e2e/promisecheck/README.md), [`millrace verify`](../../docs/verify.md) and throwaway scripts, on eight cores of a busy machine.
No seed was run twice. **No run lost an acknowledged write, or gave one to a process twice,** apart from the one that accepts a loss on purpose.

## What is promised, and what judged it

| Promise | Judged by |
|---|---|
| Three outcomes, P1 exactly once, P4 journals, P5 timers, P6 views, P7 overload | Every run of the recorder and of `verify` |
| One input at a time, P2 messages, P3 signals, calls, suspension | The recorder's stories, and the scripts *families* and *order* |
| P8 disks | The recorder's disk faults and losses of power, which now reach `--state-dir` too, and `verify`'s aimed schedule |
| P9: a dead shard is refused at once, and harms no other | The script *outage* |
| P10 isolation | `verify`'s floods, the scenario `echo`, and the scripts for the protocols |
| P11 stored data | Upgrades from `55b86ba7` under load and kills, and restores of its backups |
| Jobs and deployments | The recorder's stories, and the script *polls* |

Not checked: more than seven nodes, and so relays; separate machines; tokens; the backups of the development builds; an hour of `verify`.

## Findings

**F1. `verify` raised a false alarm. Fixed.** A signal waited for a subscriber whose message wait a dead shard had not answered. The contract allows that, and the rule did not.

**F2. A later message overtook an acknowledged input. Fixed in `d98fae57`.** A suspended instance got a job's result, and only then was a message
published for its boundary event. On resumption the message won, in 1% of tries and without any fault. A write now took 0.6 ms, so it
could be answered before the millisecond of its stamp had come. An answer now waits for its stamp, and none of 4,800 pairs was out of order afterwards.

**F3. A message without a time to live can reach a wait that opens just after its acknowledgement.** That happened in about half of the tries with no pause
between the two requests, as on `55b86ba7`, and never with a pause of 2 ms. P2 allows it, since a wait's moment is known only to within the network's delay.
The recorder called it a double when a second process took an accepted correlation. That one case is now a note, which is the only rule that this check changed. None of 469 refused correlations was taken.

**F4. Such a message can also reach a wait that it has itself caused.** A child takes it and ends, and the parent then waits for the same name, and takes it too.
That happened in 140 of 140 tries on the key's shard, and in 140 of 160 on another. On `55b86ba7` it happened in 69 of 300. The same clause of P2 allows it, but
the outcome then depends on placement and load, which P1 rules out.

**F5. `verify` does not notice that its host's clock has moved. Its error now says so.** The wall clock slid by 0.72 s against the monotonic one in three minutes. The nodes' logs show that, and `verify` reported it as over half a million violations.

**F6. Leaders change needlessly while all clocks are in doubt.** After the host had stood still for 56 s, the shards took no writes for as long again, as documented. Each passed its lead on about once a second meanwhile.

## Runs of the recorder and of `verify`

A run with `-upgrade` begins on `55b86ba7`, which breaks rules that are new since. Its violations were sorted by the time of the switch. Repeats of its deployments
also differ afterwards, by the new member `warnings`.

| Seed | Commit | Flags | Writes | Verdict |
|---|---|---|---|---|
| 91101 | `e30070d0` | `-nodes 3 -duration 150s -faults plain -rate 10 -plant -python -ops index,backup,roll` | 26,231 | Held. 44 of 44 plants were caught. |
| 91102 | `e30070d0` | `-nodes 3 -duration 150s -faults all -power -rate 10 -ops backup,index` | 27,096 | Held |
| 91103 | `e30070d0` | `-upgrade -nodes 3 -duration 120s -faults kill,kill,kill2,killall,crashloop,pause -hold 0.5 -rate 10 -ops backup,roll,index -node-sdk` | 20,697 | Held after the switch, which came only 25 s before the end. Before it, the release showed its own faults. |
| 91104 | `e30070d0` | `verify --schedule aimed --duration 1m` | 184,956 | False alarm, F1 |
| 91105 | `e30070d0` | `-upgrade -nodes 4 -grow 1 -duration 150s -faults kill,reboot,crashloop,isolate -power -hold 0.5 -rate 8 -story-rate 15 -stories mirror,triplets,relay,circle,queue,belated -ops roll,grow,backup` | 0 | **Void:** the recorder added a node of the old build after the switch, which was rightly refused. |
| 91106 | `e30070d0` | `-upgrade -nodes 4 -grow 1 -duration 150s -faults kill,reboot,crashloop,isolate -power -hold 0.5 -rate 8 -story-rate 15 -ops roll,grow,backup` | 17,310 | Held after the switch |
| 91107 | `94945049` | `-scenario elections -power -nodes 3 -duration 100s -rate 10` | 18,973 | Held |
| 91108 | `e30070d0` | `verify --duration 3m` | 57,727 | Held |
| 91201 | `94945049` | `verify --schedule floods --duration 1m` | 36,704 | Held |
| 91202 | `94945049` | `-nodes 4 -grow 2 -duration 200s -faults harsh -power -rate 8 -story-rate 20 -aim -plant -recover 70s -ops grow,backup,drain,index,grow,roll` | 29,772 | Held. 44 of 44 plants were caught. |
| 91203 | `94945049` | `-nodes 3 -duration 120s -faults plain -rate 3 -story-rate 30 -ops none -stories mirror,triplets,relay,circle,queue,belated,hub` | 36,587 | Held |
| 91204 | `94945049` | `-scenario two-torn -power -nodes 3 -duration 8s -rate 8 -stories none` | 2,145 | Held |
| 91205 | `94945049` | `-scenario two-stale -nodes 3 -duration 5s -rate 8 -stories none` | 5,862 | The shards waited. The loss that `recover` then accepted was found, as it must be. |
| 91206 | `a01372de` | `-nodes 3 -duration 150s -faults forgetful,twobad,planned,badlog,stale,rebootall,reboot2,killall -hold 0.3 -power -rate 15 -story-rate 10 -recover 60s -ops none` | 20,292 | **F2** |
| 91207 | `94945049` | `-scenario full-disk:1 -power -nodes 3 -duration 12s -rate 8 -story-rate 8` | 3,285 | Held |
| 91208 | `94945049` | `-scenario hung-disk -power -nodes 3 -duration 12s -rate 8 -story-rate 8` | 3,458 | Held |
| 91209 | `94945049` | `-scenario dead-disk -power -nodes 3 -duration 10s -rate 8 -stories none -ballast 0` | 1,148 | Held |
| 91210 | `94945049` | `-scenario deadline:200:1 -nodes 6 -procs 1 -duration 12s -rate 5 -stories none -ballast 0` | 1,383 | Held |
| 91211 | `94945049` | `-scenario new-name:6:60 -nodes 6 -procs 1 -duration 9s -rate 3 -stories none -ballast 0` | 2,901 | Held |
| 91212 | `a01372de` | `-scenario echo:2:1 -nodes 3 -duration 25s -rate 8 -stories none -ballast 0` | 1,973 | Held |
| 91213 | `a01372de` | `-scenario recover-calls:200:1 -nodes 3 -rate 0 -stories none -ballast 0` | 0 | Held |
| 91301 | `a01372de` | `-nodes 3 -duration 180s -faults plain -power -hold 0.6 -rate 10 -plant -python -ops index,backup,roll` | 30,525 | F3. 44 of 44 plants were caught. |
| 91302 | `a01372de` | `-nodes 3 -duration 150s -faults forgetful,twobad,planned,badlog,stale,wipe,reboot,rebootall,reboot2,kill,isolate -hold 0.4 -power -node-flags --trust-state-dir -rate 15 -story-rate 10 -recover 60s -ops none` | 17,916 | Held |
| 91303 | `a01372de` | `-scenario elections -power -node-flags --trust-state-dir -nodes 3 -duration 80s -rate 10 -story-rate 10` | 9,674 | Held |
| 91304 | `a01372de` | `-scenario deaf-stutter:700 -nodes 3 -duration 10s -rate 5 -stories none -ballast 0` | 2,829 | Held |
| 91305 | `a01372de` | `-scenario far-cut:400 -nodes 3 -duration 10s -rate 5 -stories none -ballast 0` | 2,745 | Timers 6.0 s late: slow-pair-late |
| 91306 | `a01372de` | `-scenario far-pair:300 -nodes 3 -duration 20s -rate 5 -stories none -ballast 0` | 1,533 | Held |
| 91307 | `a01372de` | `-scenario far-stutter -nodes 3 -duration 10s -rate 5 -stories none -ballast 0` | 2,100 | Held |
| 91308 | `a01372de` | `-scenario ready -nodes 3 -duration 40s -rate 5 -stories none -ballast 0` | 1,956 | Held |
| 91309 | `a01372de` | `-scenario dead-and-reboot -node-flags --trust-state-dir -power -strict -nodes 3 -duration 20s -rate 5 -stories none -ballast 0` | 1,366 | Held |
| 91310 | `a01372de` | `verify --duration 3m` | 59,102 | Held |
| 91311 | `d98fae57` | `-nodes 3 -duration 25s -faults none -rate 0 -ballast 0 -ops none -stories belated,queue -story-rate 100` | 16,510 | **Void for timing:** the host stalled. Safety held. |
| 91312 | `d98fae57` | `-nodes 5 -grow 2 -procs 1 -duration 240s -faults all -power -rate 8 -story-rate 20 -aim -hold 0.6 -recover 60s -storm 3000` | 41,345 | Waited for an operator: lost-disk-beside-reboot. Nothing was lost after `recover`. |
| 91313 | `d98fae57` | `-upgrade -nodes 3 -duration 150s -faults kill,kill2,killall,pause -hold 0.3 -rate 10 -ops roll,backup -node-sdk` | 25,886 | **Void for timing:** the host stalled. Held after the switch. |
| 91314 | `d98fae57` | `-nodes 3 -duration 150s -faults clock,clock,drift,stutter,slow,far,flap,resets,links,bridge,kill -hold 0.7 -rate 10 -ops none` | 25,844 | F3 |
| 91401 | `d98fae57` | `-nodes 3 -duration 180s -faults plain -power -hold 0.6 -rate 10 -plant -node-sdk -ops index,backup,roll` | 31,802 | F3. Six stamps were 2 to 4 ms early while the host's clock slid. 44 of 44 plants were caught. |
| 91402 | `d98fae57` | `verify --schedule aimed --duration 1m` | 202,548 | **Void:** the host's clock slid, F5 |
| 91403 | `634ae274` | `-nodes 3 -duration 100s -faults plain -rate 3 -story-rate 30 -ops none -stories mirror,triplets,relay,circle,queue,belated,hub` | 30,797 | **F4** |

## Scripts

*families* plays spread and nested calls that are recalled, cancelled or suspended, messages that race a timer, shared keys and thrown signals. It judges all journals, and compares the replicas' digests.
Its faults are kills, pauses, stops, reboots and wiped disks. It plants three violations in each run, and caught all.

| Script | Commit and seed | Verdict |
|---|---|---|
| *families*, no faults | `e30070d0` 91151; `634ae274` 91551 | Held |
| *families*, faults | `94945049` 91252; `a01372de` 91355; `634ae274` 91452, 91552 | Held |
| *families*, an upgrade with kills during the switch | `e30070d0` 91153; `a01372de` 91353; `d98fae57` 91453 | Held |
| *families*, a restore of the release's backup | `e30070d0` 91154; `a01372de` 91354 | Held. In 91354 the script blamed a 404 for an instance that was started after the backup began. |
| *order*: pairs of inputs, the second sent the moment that the first is acknowledged | `e30070d0`, `a01372de`, `d98fae57` | F2 on `a01372de`, and F3 on all |
| *order*, as a leader loses both followers | `634ae274` | Held in 194 pairs |
| *outage*: one, two or three replicas killed or frozen, on six nodes | `e30070d0`, `a01372de` | Held. After 5.5 s a refusal took at most 10 ms. A kill of one cost 1.09 s on the first and 0.07 s on the second, and a freeze 1.11 s and 0.41 s. |
| *polls*: REST and gRPC on six nodes, with large jobs and faults | `94945049`, `a01372de` | Held |
| 72 unusual HTTP exchanges, with and without TLS, against `55b86ba7` | `e30070d0`, `94945049` | The second refuses folded headers, repeated lengths, a length beside chunks, and `OPTIONS *`. It stores nothing for those. |
| 5,000 odd or broken JSON bodies against `55b86ba7`, repeated after an upgrade | `e30070d0` 91161; `94945049` 91261; `a01372de` 91361 | No difference |
| gRPC: sizes, gzip, deadlines, cancellations, tiny windows, SIGTERM and TLS | `e30070d0`, `94945049` | Held |
| Camunda's Java client: both protocols, job streams and TLS | `94945049` | Held |
| `millrace bench` under kills, pauses and wipes | `94945049` 91271; `d98fae57` 91371, 91372 | No wrong answer. 91371 is void for timing, since the host stalled. |
| Data on tmpfs, and on ramfs, which has no direct I/O | `94945049` | Both restart whole. ramfs reports no free space, so starts are refused. |

# The second check: carried rows, roles, continuous backups and connectors

This check was also made without reading the engine, by a language model, on six cores of a busy machine. The promises and their judges are those of the table above, and
the scripts below add the manual's promises about roles, backups, connectors and floods. No checker's rule was changed. The recorder now restores with the later build after an upgrade.

## Findings of the second check

**F7. A fault gave a run of three elements the incident `RUN_TOO_LONG`. Fixed in `22f558e7`.** The run waited for its shard to get a called model or a decision, a timer was queued behind it, and 3 s passed in an outage.
Seed 92103 met that once. An aimed script then got it in 2 to 4 of 400 instances after each kill, and in none of 3,600 after the fix. See [the bug](../bugs/2027-01-08-outage-stops-short-run.md).

**F8. Three things about roles differed from the manual, which now says them.** `start:PROCESS` also allows that process's conditional start events. `read:PROCESS` shows the batch operations of `write:PROCESS`.
Resolving all incidents of a hidden instance gets 200 and changes nothing, just as for one that does not exist.

**F9. An instance that took a result while it was suspended under `55b86ba7` keeps that release's rule for its next wait.** In seed 92301 it missed a message without a time to live that was acknowledged across the switch,
as it would have on that release. The changelog's upgrade step now says so.

**F10. Faults can leave the continuous backup without a point for a long time.** In seed 92253 an upgrade, a growth, the loss of a zone and a further outage came within a minute. The first point followed 80 s after the switch, where one
was due every 12 s, and the logs named the failures. With the upgrade and the growth alone, in 92254, no point was late.
The failure that the logs named has since been reproduced in the simulation, and [mended](../2027-01-08-continuous-backup.md#pruning). This seed has not been run again.

## Runs of the second check

**No run lost or doubled an acknowledged write under the new rules.** Each run of the recorder had `-procs 1`, and all but 92107 had `--memory 256MiB`, so that checkpoints were frequent.

| Seed | Commit | Run | Verdict |
|---|---|---|---|
| 92101 | `020a1f48` | Recorder: losses of power, bad disks, growth, points every 3 s | Waited for an operator, so timers were late: lost-disk-beside-reboot. Nothing was lost after `recover`. 44 of 44 plants were caught. |
| 92102 | `020a1f48` | Recorder: an upgrade with kills, and pyzeebe | Held after the switch. **Void for its restore,** which the recorder tried with the old build. |
| 92103 | `020a1f48` | Recorder: `-faults harsh -power -aim -tokens`, 39 moves | **F7** |
| 92104 | `07199a3f` | `verify --schedule floods --duration 1m --nodes 3 --rate 15` | Held |
| 92105 | `07199a3f` | Recorder: kills, losses of power, and the Node.js client | Held |
| 92106 | `07199a3f` | `verify --duration 3m --rate 15` | Held |
| 92107 | `22f558e7` | Recorder: slow links, drift, stutters and crash loops, 60 moves | Timers 8.7 s late: slow-pair-late |
| 92108 | `22f558e7` | Recorder: the stories that are played only by name | One false alarm. A random model threw signals to itself for ever, so its children were counted after more had run. The rest held. |
| 92201 | `17c0a781` | `verify --schedule aimed --duration 1m --rate 10` | Held |
| 92202 | `17c0a781` | Recorder: `-faults harsh -power -aim`, pyzeebe, 19 moves | Held. 44 of 44 plants were caught. |
| 92203 | `f2e1d573` | `verify --schedule floods --duration 1m --nodes 3 --rate 15` | Held |
| 92204 | `f2e1d573` | Recorder: an upgrade | **Void:** the recorder upgraded only two nodes before its time was up. |
| 92205 | `d5e67a28` | Recorder: kills, losses of power, partitions and tokens | Held. 44 of 44 plants were caught. |
| 92301 | `d5e67a28` | Recorder: an upgrade with kills, and the Node.js client | Held after the switch, apart from F9. Repeats of earlier deployments differed, as in the first check. |
| 92302 | `d5e67a28` | `verify --duration 3m --rate 12` | Held |

The script *ledger* runs 3,000 to 10,000 instances of mixed lifetimes, with variables of up to 90 KB, on nodes of 256 MiB, under kills, pauses, reboots and wiped or older disks. It judges every journal, the counts,
the repeats and the replicas' digests, and plants four violations. It then restores a point while it kills a node, checks that against the point's `TIME` and `UNTIL`, and runs all its instances to their ends.

| Script | Commit and seed | Verdict |
|---|---|---|
| *ledger* | `020a1f48` 92151, 92152 | The first is **void,** since its model was refused. The second held. |
| *ledger*, with splits and snapshots | `020a1f48` 92153; `07199a3f` 92157 | Held. The second had no points to restore. |
| *ledger*, with an upgrade and growth | `07199a3f` 92154; `22f558e7` 92159; `f2e1d573` 92253; `d5e67a28` 92254 | Held, apart from F10 and three false alarms. The first two found children that no parent named, which also hid one plant each. The release does not erase a child with its parent, and a parent that ends early may never show its child. One child of 92159 was traced to that, and an erasure after the switch took all of 60 children. 92253 expected zones in a restored cluster that had none. |
| *ledger*, six nodes in three zones | `07199a3f` 92155; `d5e67a28` 92352 | Held. The first pruned its points after 40 s, and restored none. The second used S3. |
| *ledger*, an S3 server that is killed; files of the backup deleted | `07199a3f` 92156; `22f558e7` 92158 | Held |
| *ledger*, two nodes lost for good, and `recover --gone` | `17c0a781` 92251, 92252; `d5e67a28` 92351 | Held. Writes paused just before the loss, so that none was at stake. In 92252 one of the two came back with its disk. |
| *roles*: 13 tokens on about 100 REST requests for an allowed and a hidden process, and 11 on both gRPC protocols, with forged scopes | `020a1f48`, `f2e1d573` | F8. Nothing hidden was shown or changed, also through the feed, batches, calls, migrations or repeats. |
| *why*, with roles and during an outage | `07199a3f` | No wrong cause and nothing hidden. It does not find a permitted child by the business id of its hidden parent. |
| *connect*: Kafka, REST, webhooks and the export, with the least token, under kills, pauses and deployments | `020a1f48` 92161; `f2e1d573` 92261 | Each record and call took effect once, and each key's records in order. The export equalled the feed. |
| *floods*: 2,000 callers that never pause, and costly cycles, each with a kill | `07199a3f` 92171, 92172; `f2e1d573` 92271, 92272 | No refused start was stored, and no accepted one was lost. A refusal took at most 1.3 s, and a bystander's timer was at most 0.3 s late. Cycles were accepted again within 3 s of a cancellation. |

Not checked: more than seven nodes, and so relays; separate machines; TLS and OIDC; the Java client; an hour of `verify` on one build; the simulation; `make test`, `make demo` and the packages.

## Two changed tests

**The test of callers that never pause is not as strict as the simulation that it replaces, but it guards more.** The old one was expected to fail, so it could catch no regression. The new one must pass, serves real HTTP,
and times the instance's end instead of its timer. It is narrower in these ways:

- The old one took the processor away for any reason. The new one covers only REST callers of one node, and nothing shows that timers are on time when a neighbour takes the processor, or under a gRPC flood.
- It ignores the flood's answers, so it would pass if every request failed at once. It should require 503s in one case and 404s in the other.
- It reads 500 of 120,000 instances. A script that did the same and read all found those to be the latest, at 3.0 s and 2.6 s, but the test does not check that.
- It has no replication, lacks the simulation's general checks, and does not run in `make test`.

**The change to the simulated operator weakens no check of safety.** With two bad disks P8 lets a shard wait, and asks that the shard says why, not that a particular replica does. What was acknowledged is still judged afterwards.
It costs a little: the disk may come back sooner, which leaves less time for a wrong recovery, and a needless call for an operator by any replica now ends the episode instead of failing it. Only the diff was read, so this assumes
that the operator acts only once both disks are spoiled.

# The third check: recycled memory, tenants and statistics

A language model made this check too, without reading the engine. It had five shared cores that were 85 to 96% busy, so **it says little about bounds on time.** No checker's rule was changed.
The recorder has a new flag, `-tenant`. Its story `triplets` no longer throws a signal on a path that the same signal begins anew, unless a message wait comes first. A pattern for such models matched 58 of 45,000 outlines before, and none after.

The script *twins* deploys one model in three tenants, and uses the same request ids, business ids, correlation keys and signal names in each. Every attempt draws a node and one of REST, the stream and the Zeebe gateway.
Some are abandoned after milliseconds, sent twice at once, or repeated with other content. The variables, of up to 250 KB, and their names are a function of the tenant and the request. Its faults are kills of one, two or all nodes,
pauses, stutters, reboots and wiped disks. It plants four violations in the journals, and caught all four in each run that got so far.

| Promise | What *twins* requires |
|---|---|
| P1, P4 | Each answer, job, awaited result and event has the variables and the key of its own request, once. What was read does not change. |
| An acknowledgement means that the consequences are in place | A read just afterwards shows them, and a signal or a message with no time to live finds the next wait. |
| Tenants | No key, job, call, search, statistic, batch, metric, feed or export of one reaches another. |
| P6, statistics, ended instances | Counts, totals, quantiles, `endDate`, `hadIncident`, `signalKey` and the feed equal the journals. Under faults, a statistic neither falls nor lags an acknowledgement. |
| P8 | The replicas' digests are equal. |
| Continuous backups | A point that is restored on three nodes, with a kill, has all before its `TIME` and nothing after its `UNTIL`. Its views and repeats are judged again. |

## Findings of the third check

**F11. A node that got a tenant's request while it opened answered nothing ever after, yet reported itself ready. Fixed in `43ec283b`.** It happened in all three runs that restarted every node under such requests.

**F12. The statistics of whole instances always had 0 incidents.** Those of elements were right. Fixed in `7616335d`.

**F13. After a split, a shard of a few hundred instances could stay in `missingShards` for good,** for statistics and for searches by `signalKey`. Its recount never ended, on any replica, even after a restart. Fixed in `2aac9a25`.

**F14. In a tenant, a request id that is reused with other content for an erased instance gets 404, where the contract says 422.** Nothing is stored, and a true repeat still gets its first answer. The manual of tenants now says so.

**F15. One event is unexplained.** In seed 93252, after an upgrade, an event had a message's or a signal's request id and the right variables, but no `key`. The script failed there without printing it, and deleted the data.
`INPUT_QUEUED` and `INPUT_LAPSED` look like that, but nothing was suspended. Five further upgrades had no such event.

## Runs of the third check

**No run that was judged lost or doubled an acknowledged write under the new rules, or showed one request's or tenant's data to another.** Runs have six nodes unless they say otherwise.

| Seed | Commit | Run | Verdict |
|---|---|---|---|
| 93101 | `89870788` | Recorder: `-faults plain -power` | **Void:** its cores were starved, and 2,930 writes were still being tried when the judging began. It reported late timers, held-up workers, three unfinished instances, two erasures and 25 statuses. The status and the erasure that were traced belonged to work that was still under way. Its plants were cut short. |
| 93151, 93152 | `89870788` | *twins* | **F11**, so neither was judged |
| 93153 | `89870788` | *twins* | **Void:** the nodes of 93152 still had its ports. |
| 93154 | `89870788` | *twins*, avoiding nodes that open, as in all its runs on `94d7d689` | **F12**. The longest gap between points, due every 4 s, was 13.6 s, with a kill of all nodes. |
| 93155 | `94d7d689` | *twins*: an upgrade and growth | The journals held. It timed out in a search by signal, which fits F13. |
| 93156 | `94d7d689` | *twins*: nine faults | F12. The longest gap was 7.2 s. |
| 93157, 93158 | `94d7d689` | *twins*, three nodes: an upgrade; growth | F12 |
| 93103 | `94d7d689` | Recorder: `-tenant` | F11, so it was not judged |
| 93104 | `ae5a3dab` | Recorder: `-tenant -faults kill,pause,isolate,resets` | **F14**. One timer of 6,588 was 5.6 s late, with the cores 96% busy. |
| 93105 | `ae5a3dab` | Recorder: `-tenant -stories mirror,triplets,relay,circle,queue,belated,migrate,begun` | Held. One node was ended by a SIGHUP whose sender is unknown. |
| 93159 | `ae5a3dab` | *twins*: an upgrade with a kill, and growth | The journals held. **F13** |
| 93160, 93161, 93162 | `ae5a3dab` | *twins*: growth, with an upgrade in the first and the last | F12. The longest gap in the last was 7.2 s. |
| 93163 | `ae5a3dab` | *twins*: three nodes grow to four | F13, so it was not judged |
| 93164 | `ae5a3dab` | A split of 1,500 instances without variables | F13 did not show. |
| 93165 | `ae5a3dab` | *twins*: bursts of 180 awaited starts on a stream, and an export | F12. A `write` token without a tenant reached all, as that build's manual said. The script already expected the later default. |
| 93106 | `ae5a3dab` | Recorder, three nodes: an upgrade, with pyzeebe | Before the switch, the release showed its own faults. After it, two timers were up to 5.2 s late, with the cores 98% busy, and repeats of earlier deployments differed as in the first check. |
| 93201 | `29a1dc8b` | Recorder: `-tenant -faults plain -power`, and a restore | F14. The rest held, timers included. 44 of 44 plants were caught. |
| 93251 | `29a1dc8b` | *twins*: growth | F13, so its journals were not judged |
| 93202 | `2ab787d0` | Recorder: `-faults all -power`, and a restore | **Void for timing:** beside two other clusters, with the cores 96% busy, 233 timers were up to 18.9 s late. The rest held. |
| 93252 | `2ab787d0` | *twins*: an upgrade with a kill, and growth | **Void: F15** |
| 93253 | `2ab787d0` | *twins*: growth, an export and a restore | Held. The longest gap was 8.7 s. |
| 93254, 93257, 93258 | `2ab787d0` | *twins*: an upgrade with a kill, growth, and kills of two | Held. The first restored a point. |
| 93255, 93256 | `2ab787d0` | *twins*, three nodes: growth; an upgrade | Held |
| 93203 | `2ab787d0` | Recorder: as 93202 | **Void for timing,** for the same reason: 217 timers were up to 23.5 s late, and two workers' messages waited for 6 and 7 s. The rest held. |
| 93204 | `2ab787d0` | Recorder, with no other cluster beside it: `-faults wipe,stale,rebootall,killall,kill -power` | Held. With a live majority, no timer was more than 1.3 s late. |

Not checked: more than about 100 writes a second; more than seven nodes, and so relays; how often the shorter way of answering was taken; the Go client; Kafka; TLS and OIDC; the tenants' shares under overload; `verify`.

# The fourth check: high rates, real clients and relays

A language model made this check without reading the engine, on four cores and with one cluster at a time. No rule of the recorder was changed. It can now pin each node to one core.
In the first runs the host withheld up to 57% of the cores' time, so those say little about bounds on time. The table gives that share as *steal*.

The script *torrent* runs an instance through a job, one or two messages beside a signal, a timer and a script, on nodes that are pinned to one core each. Each attempt draws a node and a client: the Go client, REST, the Zeebe protocol,
or Camunda's clients for Java and Node.js and pyzeebe. Some attempts are abandoned, sent twice at once, or repeated later. The variables, of up to 300 KB, are a function of the tenant and the request.
Its faults are kills, stops, pauses, stutters, losses of power that drop unsynced writes, wiped and older disks, and two logs whose ends are damaged in a loss of power.

| Promise | What *torrent* requires |
|---|---|
| Outcomes, P1, P4 | Every journal has each acknowledged write once, with its own bytes, key and stamp, and no refused one. No job is handed out after its completion. Repeats get the first answer. A node answers within 12 s. |
| P2 | Two messages keep their order, one without a time to live finds the next wait, and a status names the taker. A later instance gets no message again. |
| P3, P5 | A signal reaches each wait that was open throughout, once, and no later wait. A timer fires once, never early, and within 5 s. |
| P6, P8 | Reads, views and searches show what was acknowledged. The counts equal the journals, the replicas' digests are equal, and nodes become ready by themselves. |
| TLS, OIDC, tenants | With narrow tokens that expire every 30 s, no tenant reads another's instance, and no role does more than it may. |
| Connectors and exports | Each Kafka record and webhook call takes effect once, and both exports equal the journals, while their processes are killed and paused. |
| Continuous backups | A restored point has all before its `TIME` and nothing after its `UNTIL`. |
| HTTP | Pipelined, fragmented, chunked and half-closed requests get their own answers, beside others that are cut off. |

## Findings of the fourth check

**F15 is explained, and comes from the first release.** `55b86ba7` writes `SIGNAL_RECEIVED` without a `key` if it delivers a signal while another shard is down. With two of four nodes paused, it did so in 108 of 288 deliveries,
and the new build in none. Seed 94152 had 612 such events, and those that were traced came before the switch. A search by `signalKey` cannot find them, and the manual now says so. The data of 93252 is gone, so that run is explained only by its likeness.

**F16. A restore could silently take a copy's backup for the cluster's. Fixed.** The runbook restores a copy with the usual flags, so that copy added its own points to the same `--backup-dir`. A later `--restore` of that folder took the newest point of any cluster.
A folder whose clusters ran side by side is now refused, as seen on `2c44db3f`, and the runbook gives the copy a folder of its own.

**F17. The first release's exporter files every tenant's events under `<default>`.** In seed 94160 it ran on for 11 s after the switch, and misfiled 3,077 events. The changelog now has the upgrade step and the repair.

**F18. Two answers to a used request id differ from the contract's.** A true repeat of a request to a key gets 422 if only one attempt names the tenant. A `worker:` token that sends other content gets 404. Both are now [known issues](../bugs/2027-01-08-request-ids-and-scopes.md).
Later runs of *torrent* avoid the first and only count the second.

**F19. The changelog lacked three changes,** which showed when about 100 requests and 13 commands were sent to both releases. A definition's `name` is no longer its id, an unknown tenant gets 404, and two routes have a new `operationId`.

**F20. A wiped node took 56 s to be ready, of the 60 s that P8 allows.** That was in seed 94162, on one busy core with 512 MiB. The next longest was 40 s.

The README's tour, with and without its third node, the guide's commands with its Python and Java tests, and all four runbooks worked on `d22fe3dc`, apart from F16. They were repeated on `08785087`, which refused the mixed folder.

## Runs of the fourth check

**No run that was judged lost or doubled an acknowledged write, or mixed the data of two requests.** Runs have three nodes unless they say otherwise, and a rate is in instances a second, each with about 3.3 writes.
*torrent* caught 8 of 8 plants in every judged run but 94152 and 94165, which had no journal that suited them.

| Seed | Commit | Run | Writes | Steal | Verdict |
|---|---|---|---|---|---|
| 94101 | `2ab787d0` | Recorder: 24 nodes | 0 | about 50% | **Void:** its nodes were starved, and it could not deploy. |
| 94151 | `2ab787d0` | Rate 1,000, and a restore | 34,926 | about 50% | Held |
| 94152 | `2ab787d0` | An upgrade, with many signals | 36,345 | 57% | **F15.** The rest held. |
| 94153 | `2ab787d0` | TLS, OIDC, tenants, the stock clients and a restore | 7,389 | 51% | F18. The rest held. |
| 94154 | `2ab787d0` | An upgrade with TLS, Kafka and PostgreSQL | 16,802 | 55% | F18. **Void for connectors and exports:** the script misnamed a column. |
| 94155 to 94157 | `2ab787d0`, `d22fe3dc` | | 0 | | **Void:** an earlier run's nodes still had their ports. |
| 94158 | `d22fe3dc` | Four nodes grow to six, on three cores, with many signals | 32,748 | 38% | **F18,** after which the script left 16 instances waiting. 12 timers were late, by up to 5.4 s in the four that were traced, as a shard split beside a dead node. That is void for timing. |
| 94159 | `d22fe3dc` | 24 nodes | 7,742 | 37% | Held |
| 94160 | `d22fe3dc` | As 94154 | 5,811 | 35% | **F17.** Before the switch, the starved nodes of the first release took up to 15 s to answer, and fired one timer late. |
| 94161 | `d22fe3dc` | Rate 1,500, with bursts | 399,575 | 6% | **Void:** the script did not sync an older copy, so the last loss of power destroyed it, and the shards waited: lost-disk-beside-reboot. Earlier, the nodes and the script's own unmounting stalled for about 25 s, with late timers and answers. The host's disk is the likely cause, and was measured only from the next run on. |
| 94162 | `d22fe3dc` | As 94161 | 636,863 | 2% | Held. F20 |
| 94163, 94164 | `d22fe3dc` | Rates 2,500 and 3,200, with twelve wipes | 2,937,004 | 2% | Held |
| 94165 | `d22fe3dc` | A wiped or older disk beside a replica that lags and one that is down, and a restore | 141,831 | 16% | Held |
| 94102 | `262b3a7d` | Recorder: 24 nodes, `-faults plain`, 496,512 relayed frames | 6,570 | 16% | Held |
| 94251 | `262b3a7d` | Rate 3,000, with bursts and losses of power | 732,065 | 4% | Held |
| 94201 | `262b3a7d` | Recorder: `-faults all -power` | 34,902 | 9% | Held. 44 of 44 plants were caught. |
| 94252, 94254 | `262b3a7d` | Two damaged logs in each of ten losses of power | 433,755 | 6% | Held. The shards waited seven times until the disks were put back, and went on three times. 94252 hit a small file beside the log instead of its end. |
| 94253 | `262b3a7d` | As 94153, with Kafka and PostgreSQL | 29,856 | 2% | Held, with seven false alarms. The script took jobs from Java's stream for answers to a later poll. The four that were traced had been handed out twice at a change of leader. |
| 94202 | `262b3a7d` | Recorder: growth, and the stories that are played only by name | 21,673 | 10% | Held |
| 94255, 94256 | `4747a75c` | Mostly REST and Zeebe's protocol, with unusual HTTP, without and with TLS | 182,282 | 9% | Held |
| 94257 | `4747a75c` | Rate 3,000 with bursts of 15,000, wide signals and a restore | 728,941 | 8% | Held. A refusal took at most 2.0 s, a signal 1.5 s, and a timer was at most 1.0 s late. |
| 94258 | `4747a75c` | As 94154 in one tenant, with growth and a restore | 80,246 | 11% | Held |
| 94259 | `4747a75c` | 27 nodes, with TLS and tenants | 29,485 | 5% | Held |
| 94203 | `2e2963f5` | Recorder: `-faults harsh -power -aim -tokens`, six nodes, 37 moves | 31,560 | 12% | Eight timers were over 5 s late, and at most 5.8 s: slow-pair-late. The rest held. |
| 94204 | `2e2963f5` | `verify --schedule floods --duration 1m --nodes 3 --rate 15` | 22,203 | 11% | Held |
| 94205 | `2c44db3f` | Recorder: `-scenario elections -power`, with `--trust-state-dir` | 15,475 | 47% | Held |
| 94260 | `2c44db3f` | Rate 2,000, with `--trust-state-dir`, tenants and growth | 77,855 | 51% | Held. Its starved nodes took up to 8.8 s to refuse, and refused results and messages too. |
| 94206 | `2c44db3f` | Recorder: `-mixed 3000` | 29,181 starts | 41% | Held |
| 94261 | `97b937ac` | Rate 1,500 in 256 MiB, with bad disks and damaged logs | 210,243 | 2% | Held |
| 94207 | `97b937ac` | `verify --schedule aimed --duration 1m --rate 10` | 89,315 | 15% | Held |
| 94301 | `4caec26b` | Recorder: `-faults all -power` | 21,507 | 15% | Held. 44 of 44 plants were caught. |
| 94351 | `4caec26b` | Rate 2,500, with bursts, losses of power, a wipe and damaged logs | 459,743 | 9% | Held |
| 94352 | `4caec26b` | As 94253 | 19,607 | 3% | Held |
| 94353 | `4caec26b` | An upgrade, with tenants, growth and a restore | 114,744 | 11% | Held |
| 94302 | `08785087` | Recorder: 24 nodes, `-faults plain`, 398,705 relayed frames | 5,799 | 15% | Held |
| 94354 | `08785087` | As 94255 | 119,993 | 17% | Held |
| 94303 | `08785087` | As 94301 | 13,940 | 16% | Held. 44 of 44 plants were caught. |
| 94355 | `08785087` | Rate 2,500, with bursts, losses of power, an older disk and damaged logs | 292,478 | 6% | Held |

Not checked: separate machines; S3; an export after a restore; the tenants' shares under overload; the guide's Go and TypeScript tests; an hour of `verify`; the simulation; `make test`, `make demo` and the packages.

## The reproductions of earlier bugs

They ran on `125ca92c`, on twelve cores of a busy machine. All 26 bugs that were found at `55b86ba7` and have a script stayed mended. Of the 121 found at `5c48dae` that have one, 112 held.

| The other nine | Verdict |
|---|---|
| fence-blocks-majority, unfit-signals-accepted, reboot-beside-dead | They stand, as at `55b86ba7`, and are known issues. |
| model-parsing-unmetered | A signal took 5.8 s. Side by side on quieter cores, it took 3.8 s on `08785087` and 5.5 s on `55b86ba7`. |
| outbox-window-stalls | **It stands, and held at `55b86ba7`,** also in that comparison. The last of 150 large messages was acknowledged after 5 s instead of 8, but 15 attempts [got 504](../bugs/2027-01-02-outbox-window-stalls.md). |
| signal-twice-after-split, barrier-second-message, one-timer-a-batch | Their scripts use names that the core no longer has. The tests that their entries name are in `make test`. |
| alert-no-replica-left | It did not run, for lack of Prometheus. |

They all ran again on `19c722c8`, on twelve cores of a busy machine. Of the 26, 25 held, and of the 121, 114. Those include outbox-window-stalls, which has been [mended](../bugs/2027-01-08-held-requests-crowd-out-starts.md), and alert-no-replica-left.

| The other eight | Verdict |
|---|---|
| slow-failover, of the 26 | It stood, with stalls of 2.14 s after a kill and 1.75 s after a pause, but p99 was 1.5 to 2.5 s before any fault. A second run held, with 0.25 and 0.71 s. |
| fence-blocks-majority, unfit-signals-accepted, reboot-beside-dead | They stand, as at `55b86ba7`, and are known issues. |
| signal-twice-after-split, barrier-second-message, one-timer-a-batch | Their scripts do not compile. Their equivalents in `internal/shard` passed: `TestASignalPassesOverTheInstanceThatItStartsOnASplitShard`, `TestAStartWaitsForTheSignalWaitsOfAllItsBufferedMessages` and `TestDueWorkCostsLittleMoreInASmallSlice`. |
| versions-share | It had no verdict in three runs, because loading its instances took too long. The same happened to `55b86ba7` and `125ca92c` beside the third. `TestTheVersionsOfAProcessHaveOneShare` passed. |

# The fifth check: expiry, long outages and stopping

A language model made this check without reading the engine, on four shared cores, mostly with two clusters at a time. No checker's rule was changed. `7a2c4e48` has the engine of `84509c72`.
Only the recorder and *torrent* judge bounds on time. The other scripts run nodes of 256 MiB, and their reboots do not drop unsynced writes.

| Script | Promises | What it does and requires |
|---|---|---|
| *seasons* | P1 to P4, P6, P8, P11, calls, suspension, batches, user tasks, tenants, roles and backups | The retention is 25 s and the dedup window 60 s, while nodes are killed, paused, wiped, added and drained, and S3 is killed. Ids last as long as their instances, and messages as long as they are owed. A journal is whole or gone, and equals the feed. Expiry frees no other instance's business id or key. A restored point has all before its `TIME` and nothing after its `UNTIL`. |
| *winter* | P1, P2, calls | Three of six nodes stop with work in flight between shards, for 100 s, which outlasts both periods. No message, signal or child is doubled, each acknowledged message has one taker, and each parent gets its results. The feed of one to three shards expires meanwhile, so a double there could be missed. |
| *stops* | Connectors and exports | `connect` and both exports get SIGTERM or SIGINT, also beside a frozen Kafka, database or cluster. Each record takes effect once, and the exports equal the feed. The database does so after a restore too. |
| *quits* | Stopping | `up`, `dev`, `bench`, `verify` and `demo` get SIGTERM under load, and leave no node behind. |
| *held* | Three outcomes, P7 | One node is filled with large writes that wait for dead shards. Each outcome is true, and the node has room again afterwards. |
| *beans* | P1 | Camunda's Java client uses REST, gRPC and job streams, with a tenant and narrow roles, under faults. |

## Findings of the fifth check

**F21. A candidate made replicas differ.** `4e2e4427` had fixes for request ids and clocks. When it opened the crashed data of `7a2c4e48`, true repeats got 422, the replicas reported different rows, and one shard then had no leader for over 90 s.
`19c722c8` does not have those changes.

**F22. The first release forgets a signal's id after the dedup window, although an instance that it reached is kept.** A later repeat is then delivered again. That stays so for signals from before an upgrade, and the changelog now says it.

**F23. reused-id-of-erased-instance also applies once the retention has removed an instance within the dedup window.** For an erased instance, a true repeat gets 404 if only the repeat names the tenant.
Once an instance is gone, the same caller can also get its first answer while naming another of its tenants.

**F24. Two commands are slow to stop while what they talk to is silent.** `connect` took up to 30 s while no node answered. With a frozen database, `export postgres` took 15 s once, and had not ended after 40 s another time, while closing its connections.
Nothing was lost or doubled, and the manual now says this. A command that is stopped just as it starts can exit with an error.

**The stall of 94161 did not come back** in two runs with its rate, bursts, pauses and losses of power. It remains unexplained. In 95001 a rebooted node took up to 12.2 s to be ready, where P8 counts it live after 10 s.

## Runs of the fifth check

**No judged run lost or doubled an acknowledged write under the new rules.** *seasons* caught 4 of 4 plants in each run that was judged, and *torrent* 8 of 8 in those on `7a2c4e48` and in 95152 and 95153. The other scripts plant none.
*Known ids* stands for repeat-names-other-tenants, reused-id-of-ended-job and reused-id-of-erased-instance, which the runs from 95111 on no longer excused.

| Seed | Commit | Run | Verdict |
|---|---|---|---|
| 95001, 95002 | `7a2c4e48` | *torrent*, like 94161: 709,654 writes | Held. No timer was over 0.9 s late. |
| 95010 | `7a2c4e48` | *seasons*, 20 s | F23. The rest held. |
| 95011, 95012 | `7a2c4e48` | *seasons*, beside *stops* | F23. **Void:** the script woke all its stories at once at the end, requests took over 30 s, and journals and the feed expired unread. That did not recur once it limited its requests. |
| 95013, 95014, 95041 | `7a2c4e48` | *seasons*; beside 115,555 further instances; with a retention of 100 s | Held |
| 95020 | `7a2c4e48` | *stops* | F24. The rest held. |
| 95021, 95022, 95050 | `7a2c4e48` | *quits*; *beans*; *held* | Held |
| 95030 to 95035 | `7a2c4e48` | *winter*, with kills or pauses | Held |
| 95040 | `7a2c4e48` | *seasons*, upgraded from `55b86ba7` | **F22.** Otherwise **void:** the script asked the first release for later features and rules, and counted suspended instances twice. |
| 95042 | `55b86ba7` | *seasons*, late repeats only | F22. The script then failed on statistics, which that release lacks. |
| 95043 | `7a2c4e48` | *seasons*, families that expire after that upgrade | Held |
| 95101 | `19c722c8` | Recorder: wrong clocks and slow links, in a tenant | reused-id-of-erased-instance. The rest held. |
| 95102 | `19c722c8` | Recorder: `-faults all -power`, the Node.js client and a restore | Waited for an operator, so six timers were late: lost-disk-beside-reboot. Nothing was lost. 44 of 44 plants were caught. |
| 95103 | `19c722c8` | Recorder: an upgrade from `55b86ba7` with pyzeebe, without stories | Held |
| 95111, 95113 | `19c722c8` | *seasons* on data of `7a2c4e48`, after a crash and by a rolling restart, with 3,184 repeats of its ids | Known ids. The rest held, and every old id got its first answer. |
| 95112 | `19c722c8` | *seasons* | Known ids. The rest held. |
| 95120 | `19c722c8` | *stops* | F24. The rest held. |
| 95122, 95130, 95150 | `19c722c8` | *beans*; *winter*; *held* | Held |
| 95151 | `19c722c8` | *torrent* on data of `7a2c4e48`, with tenants, a loss of power and a restore: 113,174 writes | Held. It planted nothing. |
| 95152 | `19c722c8` | *torrent*: an upgrade from `55b86ba7`, growth and a restore: 47,863 writes | Held |
| 95153 | `19c722c8` | *torrent*: TLS, OIDC, tenants and unusual HTTP: 13,278 writes | Held |
| 95211 | `4e2e4427` | As 95111 | **F21.** It was stopped, and its journals were not judged. |
| 95212 | `414a4ed3` | As 95111 | Known ids. The rest held. |
| 95213 | `414a4ed3` | As 95112 | Known ids. The rest held. |
| 95252 | `414a4ed3` | *torrent*: an upgrade from `55b86ba7` | Held |

Not checked: more than six nodes; separate machines; runs of over six minutes, or a store that outgrows its memory; a case aimed at slow-link-hides-clock; the tenants' shares under overload; `verify`; the simulation.

## Findings without a test

**`verify --nodes 5 --duration 20m --schedule aimed --seed 96001` failed on `7a2c4e48`,** on a busy machine. It broke `answer-within-7s` in 68 of 521,973 cases, and every other rule held.
The five cases that it printed went to one node that had just been started on an older disk, and took 8.0 to 8.3 s. They were sent after the node had bound its port, and up to 0.23 s before it served that.
That wait is not counted against a request's time, but it explains only part of the excess. The rest is unexplained. Ten minutes of floods held on the same build (seed 96002).

The slow reboot and the export that does not stop are described above, and the changes of leader in [the repeated runs on separate machines](../2027-01-08-flatness-repeated.md).
All four are listed among the known issues. None has an expected failure yet.
