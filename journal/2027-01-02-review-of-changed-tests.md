# Review of the tests that changed with the bug fixes

Date: 2027-01-02
Status: current

A test may only be replaced by one as strict, and someone who did not write the change must check that. These are the verdicts on the
changes from `5c48dae` to `45cd45d`. The checkers in `internal/testing/verify` and the Makefile did not change.

| Test | What changed, and why | Verdict |
|---|---|---|
| `FuzzPlacementChangesNoHistory` | It has richer models and more requests, but had come to demand only the same answer from both clusters. | **Restored:** both must accept each request. |
| `TestAFeedCursorKeepsItsCluster` | A new test in a file of the same name overwrote it. | **Restored.** |
| The exhaustive search, healing | A group had eight passes to heal instead of six. | **Restored** to six. |
| The simulated operator | It ended a bad disk's wait in any group once any peer had rebooted. | **Narrowed** to waits that name a rebooted node. |
| `TestTheConsoleInABrowser` | A file of tests no longer has a limit of two minutes, because one test asks for three. Each test keeps its limits. | **Looser.** The limit only guarded against a hang. |
| Scripts, random runs and the exhaustive search with a bad disk beside a reboot | The shard may wait, and an operator vouches for the sound disks. | **Looser** about going on unaided, as the contract's first conflict requires. As strict about data. The unaided case is an expected failure. |
| `TestAnInstanceThatCannotComeBackExtendsNothing`, `message_extended_and_repeated` | A message expires one time to live later, since an operator could bring the instance back. | Later by design, and pinned to the millisecond. The lost case has its own test. |
| Tests of refusals on a full disk | Some small messages are accepted first. A signal of 512 KiB needs more free space. | The refusal comes later by design, and is still demanded. |
| Simulated leaps of time | They are exempt from the new wait after a jump of all clocks, for the rest of the run. | Sound. Wrong clocks are not exempt. |
| Tests of `Recurs`, `Reopens`, `Followed`, `BySuccession` and a rollout's wait | They went with the code that they tested. | As strict. Other tests cover the behaviour. |
| `message_not_extended_for_children`, FEEL's year 10000, the repeat of an awaited start | They had asserted bugs. | Rightly replaced. The erased result is an expected failure. |
| Expected failures for FEEL's range and for Java's batches | They are ordinary tests now. | Stricter, but Java's empty list is a new expected failure. |
| A loss that is accepted without the catalog | The shards must now wait, so the order is repeated. | As strict, with the same faults and final assertions. |
| Founding in the simulation | An operator orders it, and no longer changes a wiped founder's flags. | Stricter. |
| The fault of two disks, the deck of faults, `FuzzEntryIsBounded` | They have more cases, so each seed draws differently. | No bound is looser. A further seed found a bug, and is kept. |
| The sabotage of syncs, tests of a damaged log | They fit the larger header, and the wait after a wholly lost log. | As strict. |
| The harness of `internal/process`, and its random modifications | It knows postponed tokens and three more inputs, and checks more. It leaves out a termination that did nothing. | As strict or stricter. |
| Scripts of shards, REST and DMN | Replies are held longer, and answers have more members. Four scripts have other inputs to reach their cases. | As strict. |
| Unfinished gRPC messages, the alert for jobs, the fake engine of job streams, excerpts | They now reach their subjects, or compare more. | Stricter. |
| The model cache, long cursors, the legacy's fields, `insist`, `mend.spec.ts` | They follow the code, with the same assertions. | As strict. |
| `promise-check`, the repeat of an awaited start after an erasure | A missing result breaks `erased-result-differs` instead of `answers-differ` or `repeat-refused`. | As strict, unless that rule is ignored. |
| `promise-check`, `twobad` and `bad-status` | More disks go bad with a reboot. The new story `malformed` may get 400 and 413. | Stricter, and as strict. |
| `promise-check`, `-fence` | It defaults to 0, as the nodes now do. | No rule changed, but the fault `fenced` **tests no fence** unless the flag is given. |

## Later changes to the tests of pauses

| Test | What changed, and why | Verdict |
|---|---|---|
| `TestAPathThatTakesMinutesKeepsItsVariables`, `TestAResultDoesNotOvertakeAConditionThatAnEarlierPathMakesTrue` | They are ordinary tests now, and two tests with loops have taken over the known issues. | Stricter. Both fail without their fixes. |
| `compareWithPaused` | It also sends signals and timers that may lapse at an element with a condition. It withholds from the plain copy any request that the suspended copy refuses until it is resumed. | The first is stricter. The second was **looser**, and hid needless refusals of jobs. **Narrowed:** a job that the plain copy still has must take its result. |
| The observer of `FuzzStorm` | A signal that was put off without a key no longer counts as accepted. | Sound. That reply is no acknowledgement, and the seed is kept. |

## What was only skimmed

The shard scripts were compared mechanically for lost lines, and their new lines "held" and "released" were not read one by one. Wholly new
tests, and the outside checker's new stories, were not reviewed. The browser tests and the outside checker were read, and not run, for this review.
The exhaustive search ran with six passes at its usual depth only.

## The second batch

These are the verdicts on the changes from `45cd45d` to `8fdeb62`. The reviewer read each removed or changed line, and looked for the successor of each test that has gone.

| Test | What changed, and why | Verdict |
|---|---|---|
| The harness of `internal/process`, `checkChains` | It also judges paused instances, but had come to excuse any step of an instance with a backlog. | **Narrowed** to the steps that resume a result. |
| `FuzzPlacementChangesNoHistory` | It has 70 more seeds, and did not resume an instance that had ended in any way. | **Narrowed** to one that was terminated. |
| The harness of `internal/process`, `checkTree` | Tokens that await a postponed interruption need no waits. | As strict for every state that existed before. |
| `FuzzAPauseChangesNoOutcomeOfARandomModel` | It replaces the test of suspensions, with the same 1,500 models, as many more, and more inputs. | Stricter, but it leaves out a timer that races with the catalog, and a result that a suspended instance refuses. |
| `TestAnEndlessLoopDoesNotStarveTheBacklog`, `TestAMultiInstanceCanBeInterruptedWhileItBegins` | An interruption now waits for earlier paths. | **Later** by design, with the same outcome. |
| `TestALoopBehindSlowEnvelopesTakesWhatIsAcknowledged` and two other tests of a loop's line | A sender is refused sooner. | **Looser** about acceptance, as P2 allows: only behind more than 30 messages. As strict about loss. |
| `TestMessagesDoNotExpireWhileTheirLoopsWorkerIsRefused` | It had come to allow several retries instead of one. | **Restored** to its earlier text, and the engine was mended. |
| Tests and scripts of a message's status | They ask all shards first, as a node does. Four lines read `BUFFERED` that had read `EXPIRED`. | Rightly replaced. Those messages could still be delivered. |
| `TestAStormOfTimersIsOnTimeWhenAMachineIsLost` | It was an expected failure, and now passes because starts are refused. | The plan, the seed, the 1,500 starts and the 5 s are the same, and it also measures by reads. The case in which all are accepted is still an expected failure. |
| About twenty other expected failures | They are ordinary tests now, or have successors that are. Narrower cases are expected to fail instead. | As strict or stricter. A node on its former machine may be named as not reached, as the contract allows. |
| `TestTwoOlderCopiesWaitIfTheThirdReplicaHasSeenMore` | Both true disks are put back, where one was enough. | **Looser** about going on, as the contract's first conflict requires. As strict about data. |
| The simulated operator | It also vouches for a replica that has caught up on a node that is not ready, and names absent members. | **Looser** about going on unaided. As strict about data. |
| `TestOnlyOneReplicaIsLogOnlyAtATime`, tests of recovering the catalog | They need one more step to reach their cases. | As strict. |
| Receipts, `spoilTwoDisks`, the exhaustive search | The tests of the deleted late sync went with it. Damage comes sooner, and in more cases. | Stricter. |
| `verify`, its rules and the simulation's faults | [Most excuses were removed.](2027-01-02-stricter-verify.md) | Stricter, apart from the next two rows. |
| `verify`, the grace after a reboot or a bad disk | It does not run while that node's disk is slow or full. | **Looser** by at most one grace period. A full disk needs that, since no store can be opened. A slow disk has not been shown to, though its syncs take up to 4 s. A further reviewer found that it also put the grace off after each scripted wait and each joining, which the simulation logs as a slow disk. **Narrowed** to disks that are really slow or full. |
| `verify`, `lossy-leader-stays`, `slow-pair-late`, `unacknowledged-wait` | A violation that one of these known issues explains is reported and does not fail the run. | No looser than before, when a wider excuse hid each. |
| `verify`, damage to the newest file | It passes over the log's receipt. | As strict. The receipt can still be garbled. |
| `TestEveryStartIsAcknowledged`, an endless loop that may throw | The case is now an expected failure, since its acknowledgement was unsafe. | **Looser**, because safety wins. It is part of `endless-work-holds-reply`. |
| `TestOnlyAMessageThatAWaitMayYetTakeNeedsEveryShard` | While a shard is down, it demands an acknowledgement only for a name that nothing catches. The tests of the deleted analysis went with that. | **Looser**, because safety wins. It is part of `early-message-needs-all-shards`. |
| The repeat of an awaited start after an erasure | It must get its first answer instead of 409. An instance that has outlived its retention can no longer be erased. | Stricter about the repeat. The result now outlasts an erasure. |
| The deep search "older copies" | It was added and removed again, with no reason given. | It found nothing in 170 s on two cores, and had not ended. The smaller search "two older copies" stays. |
| `spareRows` | It no longer counts the rows of deployed message names. | Sound, since they belong to models. It would not notice a leak of such rows. |
| Strangers' connections | The expected failure became a test of those that are open at once. | As strict for strangers. Known callers are a new expected failure. |
| The console's retry, the backlog's limit, rigs, listeners, signatures | They follow the code. | As strict or stricter. |

Wholly new tests were only skimmed. The random runs of the simulation have no `--state-dir`, so only scripts test it there.

## A second look at the tests of messages

| Test | Verdict |
|---|---|
| The repeat of an awaited start after an erasure | Stricter, since it demands the first answer. It fails without the fix. The erased instance that had been cancelled still covers the 409. |
| `TestAPublicationOnALiveShardIsAcknowledgedWhileAnotherShardIsDown` | Rightly removed. `TestOnlyAMessageThatAWaitMayYetTakeNeedsEveryShard` has the same fault, request and expected failure, with more seeds. |
| `TestOnlyAMessageThatAWaitMayYetTakeNeedsEveryShard` | **Looser** about early messages, because safety wins. It still fails if a taken message, or one that nothing catches, needs every shard. The deleted tests had only the deleted analysis as their subject. |
| `TestEveryStartIsAcknowledged`, an endless loop that may throw | **Restored** as an expected failure. The case that had replaced it loops through a decision, and failed before the change too. `TestAStartIsAcknowledgedAlthoughItsScriptsNeverReachTheirThrow` has the original model. |
| `spareRows` | Sound. Only a rollout writes that table, so no instance or message can leave a row there. |
| `TestMessagesAreTakenAlthoughTheirShardHasNotHeardOfTheDeployment` | Changed by this review, and [checked in the next](#the-last-changes). Its sender now repeats until it is answered, so that a fix can pass it. It has a second case, and demands that the new process is the taker. |

## The last changes

These are the verdicts on the changes from `8fdeb62` to `8478fee`. The reviewer wrote none of them, and read each line that they remove from a test, a checker or the Makefile.

| Test | What changed, and why | Verdict |
|---|---|---|
| The harness of `internal/process`, `checkTree` | A changing user task needs no job while its listener's result is postponed. | As strict for every state that existed before. |
| The harness of `internal/process`, `checkConditions` | It passes over a wait that a postponed result or interruption will end. | **Looser,** and rightly: a later write must not trigger such a wait. It applies only while a backlog waits for the catalog, since paused instances were never checked. |
| `compareWithPaused` | It fails if a job that the plain copy still has is refused. | Stricter. |
| `makeLogOnly` in the simulation | Its starts go to the two live nodes, because backing off from the dead one let the snapshots finish first. | Sound. This **changes the workload** of a step that only prepares the case. The number of starts, the seeds and the assertions are the same, and it still demands that the case is reached. |
| `verify`, `fence-blocks-majority` | A fenced replica does not count as live while the fence's holder is stopped, if a node gives that reason and the faults bear it out. | **Looser,** about answers and lateness only, and only with `--fence-after`. The violation is still reported under its known issue. One such reason excuses the whole stop, in every group on those three nodes. |
| `verify` and the simulation, `logWait` | Scripted waits and joining no longer put the grace after a reboot off. | Stricter. |
| `TestTheConnectionsThatWaitAreBounded` | Its oldest connection is silent, since one with a request now outlasts the silent ones. | The bound and the assertion are the same, and a new test has the bound for the others. |
| `TestALoopIsStoppedBeforeItsDisksRefuseStarts` | It is an ordinary test now. | Stricter. |
| `TestMessagesAreTakenAlthoughTheirShardHasNotHeardOfTheDeployment` | It is an expected failure. Its sender repeats until it is answered, and the partition lasts 10 s longer. | Sound. It no longer demands an acknowledgement during the partition, which no fix could give. It is stricter about the taker, and has a second case. |
| `FuzzReadIsBounded`, `TestAFewTimersThatAnOutageHasMadeLateRefuseNoStarts`, the layers of the lint test | Parts moved into helpers, and a new package has its layer. | As strict. |

A further reviewer reached the same verdicts on the tests of waiting connections, of the loop on low disks, of the outage and of the hidden deployment. Both cases of the last pass if the partition heals before the publications, so they fail for the reason given.

The simulation itself had a flaw. After the folders have been swapped, a disk has the files of several members, and the simulation took the first for the node's own. So seed 7100401 of `TestRandomModels` found rows in a store that
nobody used, and a fault could damage the end of a log that nobody read. It now looks for the member's own files, and `TestNodesOnEachOthersFoldersWait` checks that.

## After the last changes

These are the verdicts on the changes from `b01bd91` to `f3e1d67`. The reviewer wrote none of them, and read each line that they remove from a test or a checker.

| Test | What changed, and why | Verdict |
|---|---|---|
| The simulation's `openStore` and `damageEndOfLog`, and their callers | They take the folder of the node's own member, and the first folder only if the running nodes' catalog names none that the disk has. | Stricter. With one folder nothing changes, and with several the check and the damage now reach the files in use. No assertion, limit or seed changed, and no random number is drawn. While all nodes are down, the first folder is still taken. |
| `verify`, `unacknowledged-wait` | The excuse has gone. | Stricter. What remains is exactly the first judgement of before, and a new case demands the violation. |
| `TestAReportNamesTheKnownIssuesThatItHasMet` | It lost that issue, and was left with one. | **Looser,** since it no longer showed that each violation is put down to its own issue. **Restored** with `lossy-leader-stays` as the second. |
| `TestAClientThatIsDisplacedBeforeItsRequestIsRefused` | It calls the listener's new constructor. | As strict. |

Two later commits remove lines from tests. In `99f480a`, `TestARecoveredCatalogUsesNoKeyAgainAlthoughAllNodesRestart` was an expected failure, and is stricter now: it has 28 cases, and demands that the order succeeds.
Its original case, a kill after 5 s, has another seed, and passes with the original seed too. `TestARecoveredCatalogUsesNoKeyOfALostDeployment` only moved its check into a helper.
In `bb9ace8`, the expected failures for the inbox at a fork and behind a decision became ordinary tests. `c1899b3` has [undone that fix](bugs/2027-01-02-inbox-variables-at-fork.md), and both are expected failures again, exactly as before.
In `84fd7f0`, `TestTimersAreOnTimeWhenASlowVoterDiesAndTheThirdReplicaIsBack` became an ordinary test with the same script, seeds and limit. It fails without that fix.
