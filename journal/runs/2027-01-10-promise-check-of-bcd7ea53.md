# The promises before the release of cluster version 4

Date: 2027-01-10

An independent check listed the promises, recorded clients under load and faults on real nodes, and judged the records. It ran at `4136ff39`, and again with new seeds at `bcd7ea53`, after the last fixes. Both programs were unchanged.

**No run lost or doubled an acknowledged write, and at `bcd7ea53` none gave a wrong answer. But all three schedules of `verify` failed there, and so did two runs of `promisecheck`.**
Most of those failures are bounds on time. The machine was never quiet, so this check neither confirms those bounds nor proves that the crowding alone broke them.

It found three bugs. [A leader that hung on a long run of one character](../bugs/2027-01-10-packing-a-run-is-quadratic.md) and [a timer start after its deletion](../bugs/2027-01-10-timer-start-after-deletion.md) are mended.
[A crash before the switch of versions](../bugs/2027-01-10-crash-before-switch.md) is open.

## The promises and their rules

`P` is a rule of [`promisecheck`](../../e2e/promisecheck/README.md), `V` one of [`verify`](../../internal/tools/verify/README.md), and `O` one of a checker of our own, which is not in the repository.
Only the chief rules are named. The [older list](promises.md) is from before suspension without a queue, the one time, documents, watching and the flow of jobs.

| Promise | Rules |
|---|---|
| Brief 1, P1: what is acknowledged is durable, and there once, also after a lost reply | P `lost`, `doubled`, `uncaused`; V `acknowledged-durable`, `never-twice` |
| P1: a repeat gets the first answer, other content 422, and ids have their scopes and lifetimes | P `answers-differ`, `reused-id`, `G7-scopes`, `-short-window`; V `repeat-same-answer` |
| P1: a business id is unique | P `business-id`; V `business-id-exclusive` |
| Three outcomes within 7 s, and a refusal stores nothing | P `bad-status`, `refused-took-effect`, `G3-slow`; V `answer-within-7s`, `failover-ridden-out` |
| One input at a time, and consequences before the reply | P `overtaken`, `signal-wait-not-open`, `message-wait-not-open`, the stories `relay` and `circle`; V `wait-open-when-acknowledged` |
| P2: one taker, order, time to live, loops, status, renewal | P `message-lost`, `expired-message-taken`, `loop-lost-message`, `G21-renewal`; V `taker-gets-message`, `message-order`, `status-is-final` |
| P3: a signal reaches each open wait once, within 5 s, and late waits get it | P `signal-missed`, `signal-after`, `G25-late`; V `signal-reaches-owed`, `signal-within-5s`, `live-shards-deliver` |
| Calls: one child, one result, none left behind | P `child`, `G28-result`, `G29-left`; V `call-starts-one-child`, `no-child-left-behind` |
| Suspension: inputs are taken, and nothing leaves | P `suspension-ignored`, `suspended-input-waits`, `held-step-lost`, the stories `mirror` and `triplets` |
| Brief 2, P4: no gap, no change, no going back | P `journal-gap`, `read-changed`, `read-backwards`; V `versions-contiguous`, `reads-linearizable` |
| P4: a watcher gets each event once and in order | O: long polls and streams, by key and by business id, equal the final journal |
| Documents read back whole until they are deleted, expire or are erased | O: every read and link, repeats, 404 after the end, and the bytes in the store |
| Brief 3, P5: timers fire once, never early, within 5 s, and timer starts once | P `timer-early`, `timer-twice`, `timer-lost`, `timer-late`, `G38-schedule`; V `timer-*` |
| One time | P `stamp-ahead`, `wrong-place`, `recall-overtaken`; V `time-not-dragged` |
| Brief 4, P6: views name their version, never go back, and name missing shards | P `view-wrong`, `view-backwards`, `position-silent`; V `search-linearizable`, `count-exact` |
| Pages have each lasting match once, in order, and go back | P `A13-missed`, `A13-twice`, `A15-order`; O: three sorts over a range, forwards and back, without `allowPartial` |
| A search by business id finds a whole tree | O: children that wait for a listener after their root's cancellation, erasure or retention |
| Brief 5, P7: starts are refused explicitly, and none is dropped | P `refusal-unclear`, `start-dropped`; V `accepted-start-kept`, `live-work-goes-on` |
| P8: bad disks catch up, and two make a shard wait | P `comes-back`, `one-bad-disk-waits`; V `writes-outlive-disks`, `waiting-says-why` |
| P9: replicas apart, ids spread, a request needs only its shards | V `replicas-apart`, `ids-spread`; P `G4-error` |
| P10: no neighbour makes another's timers late | V's floods; P's scenario `runaway` |
| P11: an upgrade and a restore keep everything | P `-upgrade` from `a46fcb10`, `backup`, `-points` |
| Jobs: at least once, and one worker at a time | P `job-phantom`, `lease-shared`; V `job-handed-out`, `lease-exclusive` |
| Jobs: limits, fenced leases, priorities and quotas | V `rate-kept`, `former-token-refused`; O: both of those, `maxActive`, the order within a shard, and that a quota's refusal stores nothing and spares others |
| Deployments and deletions | P `deployment-wrong`, `G55-replaced`, `G56-deleted`; V `start-gets-latest`, `message-starts-deployed` |

Our checker runs four nodes that grow to six and split their shards, with one to three lanes each. It kills, stops, pauses and cuts off one or two, cuts links one way, reboots all, and wipes a disk or puts an older copy back.

**No rule here checks these:**

- The brief's scale and flat throughput, and that no node sees every event. [Other runs](2027-01-10-the-400-again.md) measure those.
- A watcher's 409 after a restore. Documents in a bucket, or in a store that fails, is full or is an older copy.
- Fairness keys, priorities across shards, and the quotas of bytes and search time. How many starts a quota lets pass.
- Arbiters, the standby, replay, connectors, the exports, TLS, zones, full disks and accepted losses. Each of those has tests, and most have an earlier check.
- That names stay, the Java client, and the bounds on memory.

## The first runs, at `4136ff39`

They shared four cores with each other and with other programs, and those were 90 to 99% busy. `P` stands for `promisecheck -procs 1 -node-flags '--cores 1 --memory 768MiB' -rate 3`.

| Command | Verdict |
|---|---|
| `P -seed 910101 -nodes 4 -grow 2 -duration 180s -faults all -aim -story-rate 6 -audit 4 -ballast 2 -plant` | **Failed.** One replica hung for four minutes, which is [a bug](../bugs/2027-01-10-packing-a-run-is-quadratic.md) and is mended. Timers were up to 19.8 s late, answers slow, and one stop took 12 s. We put those down to the starved cores and that bug, and did not separate the two. All 109 plants were caught. |
| `P -seed 910102 -power -procs 2 -lanes 3 -node-flags '--cores 2 --memory 1GiB' -nodes 3 -duration 150s -hold 0.5 -faults reboot,reboot2,rebootall,kill,pause,isolate -story-rate 6 -ballast 0 -ops none -tenant acme -tokens` | Held. |
| `P -seed 910103 -nodes 3 -duration 150s -hold 0.5 -faults clock,clock,drift,skewfar,kill,reboot -story-rate 6 -ballast 0 -ops none` | Held. |
| `P -seed 910104 -nodes 4 -grow 1 -duration 150s -hold 0.5 -faults disk -story-rate 4 -audit 2 -ballast 2 -points -python …` | **Failed** on time alone: timers up to 9.5 s late, slow answers, refusals and unreadiness, on starved cores. |
| `P -seed 910105 -nodes 3 -duration 120s -hold 0.5 -faults kill,pause,isolate -story-rate 8 -ballast 2 -ops roll -bin a46fcb10 -upgrade … -upgrade-version 4` | **Failed:** two timers were 6.3 s late. They fell due as the switch began, which took about 6 s on starved cores. |
| `P -seed 910106 -nodes 5 -grow 1 -duration 180s -faults harsh -story-rate 6 -ballast 2` | Held, with 16 moves. |
| `P -seed 910107 -nodes 4 -duration 150s -hold 0.6 -faults plain -rate 1 -story-rate 10 -stories mirror,triplets,relay,circle,held,unanswered,erase,bereave,business -ballast 0 -ops index,roll` | Held. |
| `P -seed 910111 -nodes 3 -duration 200s -faults none -ops index -rate 1 -story-rate 4 -audit 8 -ballast 0` | **Failed,** as it was meant to: it overloaded the nodes to get a stack of the hang. Beside lateness it showed (a) to (c). |
| Our checker, seed 910200, 30 s | **Failed** by two faults of its own. It required `history`, which is absent until a restore, and it judged the order of (d). |
| The same, seed 910201, 170 s | **Failed** on 171 of 900 searches by business id, which was the known outlasting-child-missed. All else held. |
| The same, seed 910202, 80 s, with a retention of 5 s | **Failed** on that too. One deleted document's bytes also stayed. They were written 0.1 s before a blackout, and a broken upload may stay for 15 minutes, so the rule now leaves such documents out. |
| The same at `642d85bc`, seeds 920201 and 920202, 200 and 150 s | Held. |

- **(a) A timer start fired 0.8 s after its definition's deletion was acknowledged,** with all nodes reached. That was [a bug](../bugs/2027-01-10-timer-start-after-deletion.md), and is mended.
- **(b) Six messages expired in line for two suspended loops.** The jobs before their waits were completed 2.1 and 4.9 s after the resumptions, and the time to live was 2 s. The engine was right, and `loop-lost-message` assumes a quick client.
- **(c) A call got `RUN_TOO_LONG` after 3 s,** which resolved itself. The instance completed with one child. The guarantees allow that for an element that waits for its model, but `child` and `start-dropped` do not.
- **(d) An item that begins to match during a sorted search can come on a later page, out of order.** Items that match throughout were in order. No promise covers the others, and the manual does not mention it.

## The repeat, at `bcd7ea53`

The runs shared 32 cores with each other and with the whole test suite, and the host withheld 18 to 57% of the processor time. No failed run was repeated.

| Command | Verdict |
|---|---|
| `verify --seed 920301 --duration 5m` | **Failed** `answer-within-7s` in 2 of 87,824 cases. Two starts took 8.2 s, in a flood with a dead leader. Nine late timers were put down to slow-pair-late. All else held, with 28,352 instances. |
| `verify --seed 920302 --schedule aimed --duration 1m` | **Failed** twice over. One timer start of 1,879 was 5.4 s late, beside a dead replica and a link of 400 ms, which fits [slow-pair-late](../bugs/2027-01-02-slow-pair-late.md). And (e). All else held, with 63,272 instances. |
| `verify --seed 920303 --schedule floods --duration 1m` | **Failed** `live-work-goes-on` and `only-starts-shed`. Three bystanders' signals were refused in `flood-children`, because deliveries were behind. [The limits](../../docs/limits.md#signals) allow that refusal, and the rules do not. The latest timer was 1.7 s late. |
| The first command of the table above, with `-seed 920101` | **Failed** `G3-slow` 15 times and `G4-error` 49 times, with answers after up to about 8 s and refusals on cores that were over 90% busy. No replica hung, and timers were on time. It caught 108 of 109 plants. The one for `M9-ad-hoc` changes only events at even positions, and probably changed none. |
| The second, with power cuts, lanes and a tenant, `-seed 920102` | Held. |
| The third, with clocks, `-seed 920103` | Held. A first try with `-duration 180s` never formed a cluster, because a port was taken. |
| The fourth, with disks, points and pyzeebe, `-seed 920104` | Held, with 16 moves. |
| The fifth, the upgrade, `-seed 920105` | Every rule held, but **a node crashed,** which is only a note. |
| The seventh, with named stories, `-seed 920107` | Held. |
| `P -seed 920108 -nodes 3 -duration 120s -hold 0.5 -faults plain -ops index -stories none -audit 3 -ballast 0 -short-window` | Held. |
| `P -nodes 3 -ballast 0 -ops none -stories none`, with `-seed 920109 -scenario swapped -duration 15s`, and with `-seed 920110 -scenario fenced-reboots -duration 18s -strict` | Both held. |
| The same, with `-seed 920111 -scenario runaway:3000 -rate 0 -duration 60s` | **Failed:** (f). A first try with `runaway:15000` met the same taken port. |
| Our checker, seed 930201, 150 s, and seed 930202, 110 s with a retention of 5 s | Both held, and caught their 22 and 12 plants. They judged 1,473 searches by business id, 2,489 reads of documents, 213 watchers, 166 former tokens, 1,218 limited activations and 61 sorted searches. |

The run with harsh faults and the scenario `far-pair:400` were planned too, and left out for lack of time.

- **(e) In 2 of 9 waits after two bad disks, `/readyz` did not say why.** It said only that a shard had no leader and that a node was waiting to be listed. In the one case whose logs we read, the wiped nodes took 10 and 12 s to rejoin, and `verify` acts after 12 s. We did not find out why they took so long. Nothing was lost.
- **(f) The loop stopped for good at 453,467 events,** so the cost of a step on a long journal was not checked. That is probably `RUN_TOO_LONG`, which the scenario does not resolve. The erased instance's 3.6 MiB had also not come back after 120 s. We do not know whether a larger one's would, so that part of P10 is unconfirmed.

## Other failed runs, and a changed test

While [`soak.sh`](../../e2e/promisecheck/soak.sh) was being written, `-seed 13 -duration 70s -faults plain -stories none -audit 2 -short-window` failed on starved cores. Its record was deleted, so both verdicts are from its report and the checker's code, and neither is proven.

- **One instance still waited for its message.** With `-short-window`, the checker gives up any request that no journal has shown after 40 s, and the cluster was down or refusing for most of a minute. `message-lost` held, so no acknowledged message was missed.
- **Six repeated messages got another key.** The story `renew` has no such limit on age. Its repeats came up to 100 s after the load began, and the window was 60 s.

Seven other runs of that time failed on lateness, refusals or unfinished stories at 95 to 99% of their cores, and one on the space that a small `runaway` gave back. The soak leaves some of those out, and runs others with less load.

**The scenario `roles`** now lets a caller without a token use `/cluster/v2/status` and links to documents. [The manual](../../docs/security.md#roles) opens exactly those, and the pattern matches no other route, so we accept the change.
