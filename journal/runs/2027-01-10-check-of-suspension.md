# An independent check of the suspension and of late waits

2027-01-10, from 42d7828c on. It covers [the suspension without a queue](../2027-01-10-suspension-without-a-queue.md), [no timeout on safety](../2027-01-10-no-timeout-on-safety.md),
and [waits behind a late timer](../bugs/2027-01-10-late-timer-expires-message.md). Its author wrote none of them. Real nodes ran on four cores of a busy machine, and were driven over HTTP.

## Finds

| Bug | In a46fcb10 | State |
|---|---|---|
| [modification-uses-held-scope](../bugs/2027-01-10-modification-uses-held-scope.md) | no | mended |
| [shared-suspension-outlives-call](../bugs/2027-01-10-shared-suspension-outlives-call.md) | no | mended |
| [start-option-holds-cancellation](../bugs/2027-01-10-start-option-holds-cancellation.md) | no | mended |
| [signal-passes-late-timer](../bugs/2027-01-10-signal-passes-late-timer.md) | worse, by its code | fixed afterwards |

The manual also still gave a loss's wait 30 s, and did not say that a suspension withholds the jobs of canceling listeners.

## What held on real nodes

| Trial | Size | Result |
|---|---|---|
| A loop on messages, a child with a throw, spread calls and a timer, under random suspensions, `holdBefore` and migrations, while nodes were killed and paused, and three joined | 257 instances, 358 suspensions, 262 migrations, 9 shards at the end | All completed, with each message once and in order, and each signal once. No job, timer or end left a suspended instance. |
| The same load on a46fcb10, upgraded in its middle after a crash of all nodes, and again node by node | 674 instances each, with 86 and 139 queued inputs | The same. No input lapsed. |
| Nine shapes of suspended instance with expired messages and signals, including families, spread calls, a loop and 1,500 items | 49 instances and 1,530 results | All completed: on a46fcb10 alone, after its crash and upgrade, from its backup, and after this build's own crash and restore. |
| One of two cells lost two disks, while the other piled up waits, throws and spread calls for it, and the loss was accepted | twice, the larger with 26,000 message waits, 8,700 calls and 6,700 signal waits and throws | The repair ended within 5 and 11 s. The sampled instances then completed. |
| Incidents of 30 spread children while their parents' shards were down, in those runs | | Each got 504 and took effect. Other requests to the children were acknowledged, and afterwards the repeats were, with the parents right. |
| Signals, messages without a time to live and correlations, before and after the due time of a catch, boundary, cycle, moved and zero timer, in an outage and without | 25 cases each | None was taken twice, too early, or after a 404. One signal was missed, which is the open find. |
| A batch resumption of 60 families with held throws, begun in an outage | | It got 503. Its repeat completed all, with one throw each. |
| The same process in two tenants, one suspended with `holdBefore` through a failover | five messages that lived for 2 s | The other tenant went on, and the suspended loop took all five afterwards. |

In the shard's harness, 17 models were held before each element in turn, at three moments, with and without a migration. They had joins, multi-instances, listeners, compensation, links and an ad-hoc subprocess. Each ended with the events and variables that it has without a suspension.

One run failed for another reason. In the smaller loss, 8 of 2,000 later publications ended with 504, and their instance stayed open. The nodes' logs show that the machine's clock had jumped by 20 s, after which shards take no writes for as long.

## Upgraded clusters

The comparison of 2,000 random clusters with a46fcb10's own resumption differed in 110. But the generator skews the shards' clocks by up to 3 s, which a shard of this version never sees. Without skews, 48 differ.

| Clusters | Why |
|---|---|
| 20 | A step or a child's end is held. |
| 16 | A message goes to the inbox instead of lapsing. |
| 4 | Another instance takes a shared message. |
| 1 | A random number. |
| 2 | A wait behind a timer now gets a signal since its due time. |
| 5 | Not proved here, but [later](2027-01-10-five-upgraded-clusters.md). In three (seeds 148, 1408 and 1564) a signal is no longer taken, and in two (1572 and 1896) an instance gets further. The three seem to have had a request or an envelope under way when they were stored. With acknowledged inputs, the shape of the first two held on real nodes. |

A script sorted the first four rows by their symptoms.

## The changed tests

| Change | Verdict |
|---|---|
| A held throw or end no longer keeps its old order. | A real loss of a promise, which the manual states. The new tests are as strict about the new order. It can change a value: of two suspended siblings, the later call's result wins, and not the later result. |
| Three loss tests finish the repair before they publish. | Sound, since a message with an id is now held until then. `TestAPublicationDoesNotWaitForAnOfferThatNeverCarriedIt` has lost the steps that made the race that it is named for. |
| One item test wants order only within each key. | Sound. Its messages now come before the waits, for which no order across items is promised. |
| A stored queue had 3 items instead of 500. | Weakened, and restored as the last cluster of `thaw_test.go`. |
| The trials lost their suspensions in mid-burst. | Weakened, and restored for models without calls or throws, now also with inputs in the queue. 5,000 seeds pass. |
| `isQuiet` counts a due timer. | Sound, because such a timer can now lead to a taker. |
| Seed 2961 of `TestShardsActLikeOneMachine` failed. | The plain engine was wrong. It gave a message without a time to live to a wait that this had caused, and now has that rule. |
| The plain engine's three new rules. | They state the design. But the 409 comes from the same method as on the shards, so only hand-written tests check it. |

Five of the 99 stored clusters agreed only under their skews. They were replaced by the first five without skews from seed 1000 on that agree and have queued inputs, and the harness has no skew any more.

## Leads for which there was no time

- A loop's place across an accepted loss, and a batch resumption that an outage interrupts, were not tried on real nodes.
- Timer starts, back-offs and the standing clock were not tried. A timer start with a past date counts from the millisecond of its deployment, and not from the next, so a clock that stands might give it an earlier signal.
- After an outage, a signal that a late wait collects can beat a deadline that was due before it was sent. It has the cause of the open find.
- A brief suspension of a family with calls, in the middle of a run, has no oracle.
