# The edges, read against the promises

Date: 2027-01-01
Status: current

## Problem

[guarantees.md](../docs/guarantees.md) listed its edges without saying which of them break a promise. Each entry was therefore read as a customer would
read the promises: an acknowledged start, message or signal appears exactly once in the history; journals have no gaps; timers fire once, never early and
within 5 s; views never go backwards; overload refuses starts first and drops nothing that was accepted.

The verdicts are:

- **Mended:** it lost something or gave a wrong answer, and a test failed before the change.
- **Time only:** requests wait, or get a refusal or "unknown" that is true.
- **Impossible:** no design keeps the clause. The proof is below the tables, or linked.
- **Open:** a promise is still missed.

A test that is named beside "time only" shows the usual course of that edge. The verdict itself is an argument from the code.

## Signals

| edge | promise | verdict | evidence |
|---|---|---|---|
| An instance far past its limit stops listening | P1, P3 | **Mended** | The wait was closed for good, so later signals were acknowledged and never journaled. Now each is journaled once, and the instance catches as usual when it has room. While it is overfull the event's path is [queued on disk](#paths-that-find-no-room). `TestAnOverfullInstanceRecordsWhatItCannotRefuse`, `TestDeferredPathsRunInOrderOnceThereIsRoom` |
| The repeat of a signal that went only through the fallback broadcast is told that nothing was stored | P1 | **Mended** | The name's shard cannot know of that attempt, so its refusal now says that an earlier one was not looked for. `TestTheRefusalOfASignalDoesNotDenyItsFallbackBroadcast` |
| A message or signal that leads to a signal wait is acknowledged later | P3 | Time only | The reply waits, or is "unknown". The repeat gets the first answer. Scripts `signal_after_message`, `signal_after_signal` |
| So is a decision, a long step or a call that leads there | P3 | Time only | The same. Scripts `signal_after_work`, `signal_after_child`, `signal_after_vacancy` |
| A message is acknowledged before it is taken, if a timer has just opened its wait, or if that wait's mail is from before a deployment | P3: the request that opens a wait is acknowledged no sooner | Impossible for the timer (proof 2); the other case is **mended** by `TestARolloutWaitsForSubscriptionsThatPredateItsBarrierPath` | The message is still taken once. A signal sent straight afterwards can miss the wait that follows, but is not owed to it, since the journal did not show it open. Script `signal_after_change` |
| A request does not wait for the takers of a thrown signal | P3, the same clause | Impossible (proof 3) | The throw is in the outbox from the commit of `SIGNAL_THROWN`, and is broadcast once. Scripts `signal_thrown`, `signal_thrower_away` |
| The name's shard is down: no signal key in the journal, and no status | P1, P3 | Time only | The delivery has the request id and variables, which is what the contract asks of an event. No client has the key before the acknowledgement, and the status then counts these deliveries. Script `signal_detour`, `TestLiveShardsDeliverASignalPastADeadOne` |
| The name's shard is down, and the name had over 16,384 signals before a shard first listened | P3: the other shards deliver all the same | Time only, but later than that clause says | The signal is not acknowledged meanwhile, comes once afterwards, and an old repeat never comes: `TestASignalOfAVeryBusyNameWaitsForItsShardAndComesOnce`. To deliver sooner, a shard must know every earlier id. Copying them all was weighed on paper: at 100 signals a second that is 69 MB for each registration, against P9. |
| An id that is reused with other content in that outage gets 504 for good | P1: 422 | Impossible (proof 4) | Neither content is acknowledged, and no instance gets both. Script `signal_id_contested`, `TestAReusedSignalIDIsRefusedAfterADetour` |

## Timers, clocks, calls and start events

| edge | promise | verdict | evidence |
|---|---|---|---|
| A cycle leaves out the turns that pass in an outage | P5 | **Mended** | `TestEveryTurnOfACycleFiresAfterAnOutage`; [the decision](2027-01-01-cycle-catch-up.md) |
| A cycle leaves out the turns before its shard hears of the deployment (not listed before) | P5 | **Mended** | `TestTurnsThatPassBeforeTheShardHearsOfADeploymentFireLate` |
| A cycle's turn finds its instance full | P5 | **Mended** | It was recorded as skipped. Now it fires, and its path is [queued on disk](#paths-that-find-no-room). `TestEscalationsAndCyclesCannotOverfillAnInstance` |
| A version that is replaced at once may never fire | P5 | Keeps the promise | Its timers are cancelled, and a cancelled timer never fires. Script `timer_starts` |
| A message that was buffered before a deletion can still start the definition | P1 | Keeps the promise | It was acknowledged while the definition was deployed, so the start is owed. Dropping it would be the loss. |
| A child runs on until it hears that its call is over; a parent that ends early may never show the child's key | P1, P4 | Time only | The cancellation stays in the outbox until it is confirmed, and the child's journal names the parent. Scripts `call_cancelled`, `call_interrupted` |
| Two signals that one instance throws may change places | P3 | Keeps the promise | P3 orders what is sent after an acknowledgement, and a throw has none. Each comes once. |
| What a signal starts waits for the shard of its name | P1 | Time only | A client's signal is not acknowledged before then. Script `signal_starts` |
| Two clocks differ by over 750 ms while the third replica is down | P5 | Time only | One of the two is wrong, so by P5 no majority is live. Going by either could fire a timer early. `TestTwoClocksMustAgreeWhenTheThirdIsSilent` |
| Doubt about the time costs time | P5 | Time only | A write waits before it is logged. `TestTwoClocksALittleApartTakeWrites`, `TestOneWrongClockMovesNeitherBound` |

## Messages

| edge | promise | verdict | evidence |
|---|---|---|---|
| Time to live is judged across two shards' clocks | P2 | Outside the promise | It needs a majority of one shard's clocks to be wrong, which P5 already excludes. With no exchange between two shards, only clocks can order an event on each. Script `message_time_to_live` |
| One name and key deliver one message at a time | P2 | **Mended** | Acknowledged messages expired behind that queue. `TestABusyKeyDeliversManyMessagesInEachRoundTrip`, `TestAnInstanceThatLoopsTakesEveryAcknowledgedMessageAcrossShards`; [the decision](2027-01-01-message-deadlines.md) |
| Instances that share a name and key are served one after another | P2 | Time only | A wait that opened before a message expired keeps its claim. Script `message_time_to_live` |
| A publication waits for a taker that has a deadline or may wait again | P2, P7 | Time only | It is unknown, or refused before it is stored. `TestAKeyWhoseTakerIsCutOffRefusesPublicationsAndLosesNone` |
| A loop loses messages to their time to live if it does other work between its waits | P2: an instance that keeps coming back takes them, or the sender is refused | **Mended** | A message expires only if the loop stays away for its whole time to live. `TestALoopThatWorksBetweenItsWaitsTakesWhatIsAcknowledged`, `TestALoopTakesAllThatItsOwnWorkerPublishes`; [the decision](2027-01-01-message-extensions.md#messages-in-line) |
| A message expires on its way to a wait that something else closes and opens again | P2: where a key is stored does not decide | **Mended** once the mailbox knows of the wait | `TestAMessageFollowsAWaitThatIsClosedAndOpenedAgain`; [the decision](2027-01-01-message-takers.md#a-wait-that-is-reopened) |
| Either of these, for messages that were acknowledged before the mailbox heard of the first wait | the same | **Mended**, also beside [a second instance with the same key](2027-01-01-message-extensions.md#instances-that-share-a-key) | Script `message_expiry_ignores_lag`, `TestAMessageInLineExpiresOnlyIfItsTakerStaysAwayForItsTimeToLive` |
| A message expires because the instance's previous one, of another name or key, is held up (not listed before) | the same | **Mended** once the mailbox knows of the first wait. Before then, two sentences of P2 [contradict each other](2027-01-01-message-extensions.md#a-message-behind-another), and the message expires | `TestAMessageDoesNotExpireBecauseTheOneBeforeItWasHeldUp` |
| A status reads `EXPIRED`, and later `DELIVERED` (not listed before) | P2 | Impossible (proof 8) | The same script |
| A timer that leads to a terminate end event beats an acknowledged message | P2 | **Mended** | `TestATimerThatLeadsToATerminateEndEventIsADeadline` |
| So does a timer that leads to a completion condition (not listed before) | P2 | **Mended** | `TestATimerThatLeadsToACompletionConditionIsADeadline` |
| A loop whose message leads to a signal wait never refuses its sender (not listed before) | P2 | **Mended** | About 42 of 60 acknowledged messages expired. The measurement of the pace was at fault, and has since been removed. |
| A timer beats an acknowledged message through a child, a signal or the end of a subprocess | P2 | **Mended** | `TestATimerInAChildIsADeadlineForItsParentAndSiblings`, `TestATimerThatThrowsASignalIsADeadline`, `TestATimerThatEndsTheActivityOfAMessageEventIsADeadline`; [the decision](2027-01-01-message-extensions.md#indirect-deadlines) |
| A correlation whose wait closes gets 504 for good | Outcomes | **Mended** | Script `message_withdrawn`, `TestACorrelationIsRefusedOnlyIfNothingWasStored` |
| A child takes its message in time, and the parent's timer beats its result | P2 | **Mended** | `TestAMessageThatEndsAChildIsAcknowledgedOnlyOnceItHasBeatenTheParentsTimer`, `TestAParentsTimerNeverBeatsAnAcknowledgedMessageWithoutANote`; [the decision](2027-01-01-message-takers.md#a-deadline-on-a-call) |
| A message without a correlation key either starts instances or meets waits | P2 | **Mended** | `TestAMessageWithoutAKeyBothStartsAndMeetsWaits`, `TestAMessageWithoutAKeyMeetsAWaitWhoseNameIsAnExpression` |

## Disks and membership

| edge | promise | verdict | evidence |
|---|---|---|---|
| A lone founder with an older disk rejoins without a word | P1, P8 | **Mended** | `TestAFounderThatWentOnAloneStopsWhenItsClusterReachesIt`; [the decision](2027-01-01-lone-founder.md) |
| It serves old state although its disk names other members | P1, P4, P8 | **Mended** | `TestAFounderWhoseDiskKnowsOfOthersWaitsForThem`, `TestAnOperatorCanEndAFoundersWaitForADeadNewcomer` |
| It serves old or empty state if its disk names none | P1, P4, P8 | Impossible (proof 5) | It stops when a member reaches it, and says what was lost. |
| After a reboot a replica waits for both others; a long silent one counts again only once both are up | P8 | Time only, and shortened | `TestEitherSurvivorRecoversBesideALongDeadReplica`, `TestAFencedReplicaIsAdmittedAgainOnlyWithBothOthers` |
| Two bad disks | P1, P8 | **Mended** for empty and damaged disks; impossible for a copy restored during a reboot | `TestASecondWipeAfterTheProbesMakesTheShardWait`, `TestEveryOrderOfFaultsKeepsWhatWasAcknowledged`; [the proof](2027-01-01-disk-recovery.md#what-cannot-be-done) |
| Under `--trust-disks` a log that loses its end goes unnoticed | P8 | Outside the promise | P8 names the flag as the operator's declaration that this does not happen. It is off by default. |
| A replica that was long away needs a snapshot | P8: live after 10 s | Time only | A second such replica can take longer than the 10 s. `TestAReplicaCountsBeforeItsSnapshotHasCome`, `TestOnlyOneReplicaIsHollowAtATime` |
| Damage in a file is found only when it is read | P8 | **Mended** | The scrub takes time, and checksums prevent a wrong answer meanwhile. `TestARunningNodeFindsDamageThatNoRequestReads` |
| Wrong rows with correct checksums | P4, P8 | Outside the promise, and [found all the same](#wrong-rows-with-correct-checksums) | `TestDamageIsNeverAWrongAnswer`, `TestAReplicaWithARowThatNobodyReadsIsOutvoted`. Until then a leader with bad memory can answer wrongly, and can pass its row on. |
| Terminating an instance that a nearly full disk has stopped deletes its journal (not listed before) | P1, P4 | [**Mended**](#a-cancellation-that-deleted-the-journal) | `TestAParentsTimerDoesNotDeleteTheJournalOfAStoppedChild`, `TestAStoppedInstanceKeepsItsJournalUntilItIsErased` |
| A shard that is handed over needs majorities of its old and its new replicas | P1, P5 | Time only | The old group ends at one log entry, and the new ones begin from exactly that state. `TestEveryHandOverIsStruck`, `TestAMoveToADeadNodeUndoesItself` |

## Deployments and views

| edge | promise | verdict | evidence |
|---|---|---|---|
| A message through a node that a deployment missed starts nothing | P1, Deployments | **Mended** | `TestAPausedNodeStartsWhatWasDeployedMeanwhile`; [the decision](2027-01-01-start-events.md) |
| A deployment of start events waits for the shards | Deployments | Time only | `TestADeploymentOfStartEventsWaitsForAShardThatIsCutOff` |
| A node that is named as not reached starts an earlier version, also for the children that its shards call; a reached node may be named too | Deployments | Keeps the promise | The contract excepts the nodes that the reply names. |
| With the catalog down, a rebooted node may not know what is deployed | P9 | Time only | It refuses starts with 503. `TestAForgetfulNodeDoesNotBelieveStalePeers`, `TestANodeThatIsUnsureOfTheCatalogStillTakesMessages` |
| With the catalog out of reach, the search of definitions gets 503 | P6 | Time only; it replaces a wrong answer | `TestReadsOfWhatIsDeployedNeverGoBackwards` |
| A search gives short pages | P6 | Time only | Such a page has `hasMore` and a cursor, and paging finds each match once. A client must go by `hasMore`, not by an empty page. `TestWhatMatchesThroughoutIsFoundWhileItMoves` |
| Only what is active or open can be searched | P6 | **Mended** | `TestASearchThatCouldOnlyFindThePastIsRefused` |
| After a split, a shard is missing from counts | P6 | Time only | The answer names it in `missingShards`. `TestViewAgreesWithReadingEveryInstance` |
| The feed keeps events only for the retention | P4, P6 | Keeps the promise | P6 says "retention apart". A cursor that is too old is refused until the reader accepts the loss, and an active instance's journal keeps everything. `TestAConsumerIsToldOfWhatRetentionTook` |
| Nodes trust each other fully | none | No promise is concerned | The promises cover crashes, pauses and partitions, not a hostile node. |

## Load

These lose nothing, but some miss a bound or refuse in the wrong order. They belong to the work on overload, and were only read here.

| edge | promise | verdict | evidence |
|---|---|---|---|
| The 5 s bounds assume that the nodes can do the work | P5 | **Open** | Timers have been 8.5 s late. Each still fired once. |
| The jobs of a storm are rationed | Jobs | Time only | They stay in their queue on disk. |
| Every node keeps every deployed file in memory | P10 | **Mended** | The files are on disk, behind a bounded cache. |
| Starts that no client asked for wait | P7, P10 | Time only | A tree of calls now has a limit on each shard. `TestStartsThatNobodyAskedForWaitForRoomOnTheDisk` |
| A signal or a message that would start an instance is refused under overload, although live instances wait for it | P7 | Time only | P7 counts these as starts, and [the refusal is true](2027-01-01-message-extensions.md#signals-that-start-a-process-under-overload). |
| A signal with large variables is delivered only as fast as the disks take it | P3: 5 s | **Open** for the bound, if an instance throws it | Every delivery is made. A client's signal is refused beforehand. |

## Paths that find no room

An instance with over 55,000 active elements wrote `PATH_SKIPPED` after a non-interrupting event, and never ran that path. The options were weighed on paper, and the last was built.

| option | why not |
|---|---|
| A token with an incident for each path | Memory would have no bound (proof 1). |
| Keep a count on the wait, and find the events again in the journal | The paths must outlive the wait, and the search through a long journal has no bound. |
| One queue for the instance, which drains by itself | Scopes, inclusive joins, termination and migration would each have to learn of paths that have no token. |
| **A queue on disk behind one token with an incident** | All those see an ordinary token. The price is that an operator resolves the incident once for each step's worth of paths, which is a few hundred. |

## A cancellation that deleted the journal

An instance that was terminated with a `DISK_NEARLY_FULL` incident lost its journal at once. That was meant to keep P10, by which an operator can get the disk space back.
But P1 puts acknowledged requests into the history, P4 says that reads never go backwards, and only the retention or an explicit erasure may end that. A test also showed that no operator was needed: a parent's
timer that terminated such a child deleted the child's journal too. Erasure has been added since, and keeps P10 by itself, so the special case was removed.

## Wrong rows with correct checksums

The promises hold while nodes crash, lose power, pause, restart or are partitioned, and P8 adds empty, older and corrupt disks. So the question was whether one of those faults can produce such a row.
`TestDamageIsNeverAWrongAnswer` removes each file of a store and flips a bit in every third byte. It now also zeroes each sector, and writes each over its neighbour. Every case gave either a state that the store
had really had, or an error. What remains is a node that computes wrongly, which no promise covers.

P8 does ask that a replica finds a difference from its peers without a request, and it does so, with no bound on the time. Two further steps were weighed on paper, and neither is cheap. Followers could run every
entry themselves, so that a leader never passes a wrong row on, but that gives up what [write sets](followers.md) save. To stop a wrong answer as well, every read would need the agreement of a second replica.

## Proofs

1. **A full instance.** A live instance cannot refuse a signal, a published message or a turn of its cycle, and each begins a path that needs memory.
   P10 bounds an instance's memory, and nothing bounds the events. So some paths cannot be held in memory.
   This proves only that they cannot run at once. They now [wait on disk](#paths-that-find-no-room).
2. **A wait that a timer opens.** The timer must fire within 5 s even if the mailbox's shard is out of reach, so the wait can open without the mailbox knowing.
   To the mailbox that looks exactly like no wait at all, in which case it must buffer the message and acknowledge it. Asking every shard first would break P9.
3. **The takers of a thrown signal.** Two instances can each answer the other's signal by throwing one and waiting again, without end. A request that waited for all
   the waits that it leads to would never be acknowledged.
4. **One id with two contents.** P3 has a shard deliver while it is cut off from the others, so two shards can each deliver another content under one id.
   A 422 says that nothing was stored, and a 200 says that every subscriber has it. Both are then false for both contents, and only "unknown" is true.
5. **A lone founder.** A cluster of one must serve after its first start, and after a reboot, without hearing from anyone. A founder that is cut off, with an empty disk or
   a copy from those days, has the same flags, the same disk and the same silence. It therefore does the same.
6. **A wait of which the key's shard has not heard.** Two messages with a short time to live are published while the key's shard is cut off from another. In one execution nobody waits. In the other,
   an instance on that other shard has just begun a loop. The key's shard gets the same input in both. In the first it must acknowledge both messages, since P2 keeps a message for which nobody waits, and asking all shards would break P9.
   So it does in the second. The instance cannot leave its first wait before the outage ends, so its second wait opens after both messages have expired. If that wait takes the second message, the time to live was not judged against
   the moment that the wait opened. If it does not, the place of the key has decided, because on the key's shard the loop takes both. The argument is the same for one message and a wait that a timer or a signal reopens during the outage, since P5 and P3 do not let those wait.
   One sentence of P2 has to give way, and it is the one about where a key is stored. A contract that let a wait inherit the claim of the one that it directly replaces could keep that sentence instead.
   That choice [has since been made](2027-01-01-message-extensions.md#messages-in-line), because it loses no message.
7. **A loop with a job between its waits.** A message is published while the job runs. In one execution the job ends within the message's time to live, or the instance never comes back. In the other it ends later, and the instance comes back.
   Nothing tells them apart at the time of the publication, even on one shard. An acknowledgement lets the message expire in the second. A refusal, or a reply that waits for the job, means in the first that a message for which nobody waits is
   not kept, and it never ends if the job's own worker is the sender. So a rule can only estimate.
   This assumed that a message cannot outlive its time to live. With [extensions](2027-01-01-message-extensions.md#messages-in-line), it shows only that a job which outlasts the whole time to live lets a message expire.
8. **A status of `EXPIRED`.** In the first execution of proof 6, the status must come to read `EXPIRED`. In the second it therefore does too, and P2 then gives the first message to the wait that opened in time.
   Only a status that stayed `BUFFERED` for the whole dedup window would be final, and that would hide every real expiry for a day.
