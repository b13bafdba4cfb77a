# Review of the tests that were changed

Date: 2027-01-01
Status: current

## Problem

A fault test may only be replaced by one as strict, and someone who did not write the change must check that. This is that check, for every
existing test, rule and fault that changed between `d6824da` and `f0dd7f8`. The verdicts come from reading the changes against the old and the new contract.

## Looser than necessary, and now tightened

| rule | what was excused | what is excused now |
|---|---|---|
| `timer-start-within-5s` | Turns that were due before the first one fired had no deadline if the deployment had missed a node, or if any shard was down just after it. | The first turn is owed once the cluster has been connected for 5 s. The others are owed 5 s after the first at the latest. |
| `message-order` | One attempt of unknown outcome let a message be overtaken, even while it was still alive. P1 renews only a message that has expired. | The message must also have been able to expire before it was overtaken. |
| `only-starts-shed`, `live-work-goes-on` | A message or a signal could be shed if its name started a process at any time in the run. | That process must have been sent for deployment by then. |
| A rebooted only replica (`f0dd7f8`) | It could wait for every node of the run, even one that joined later. | It may wait for nodes that can have joined before the reboot. |
| `FuzzStorm`, order | A message that was never renewed could follow a renewed one that was first published after it, in the same tick. | It is held to the order of publication, as before. |
| `TestSeedsWithFences` (a new test) | No deadline held at any time. | Each run is judged a second time, with each return from a fault taken for a reboot. That held 1,336 timers to their deadline in 122 runs. |

For the first four, `verify/check/excuses_test.go` has five records that the rules wrongly excused before. The last two have no planted case.

P8 allows the only replica's wait by its sentence on replicas that "cannot prove that they hold all that was acknowledged". Its sentence on reboots speaks of
"all the others", which more naturally means the other replicas.

## Looser, because the contract changed

| change | clause |
|---|---|
| `expired-reaches-nobody`, `message-status`, the rest of `message-order`, and the script `ids_of_messages_and_signals` | P1: a repeat renews an expired message. The script still shows that ids are forgotten and no rows are left. |
| `FuzzStorm`, expiry | P2: a publication may be held, and does not expire meanwhile. `verify` always counted from the acknowledgement. |
| Shedding a message or a signal that would start an instance, or a message on a busy key | P7 and P2. Starts that are shed are now held to `shedStartsCostNothing` as well. |
| `ready-does-not-blink` (a new rule) excuses "catching up" during a flood | `/readyz` must say when a replica has not caught up. Other reasons are not excused. |
| The tests of skipped turns and of waits that an overfull instance closed are gone | P5 and P1 forbid both behaviours. Tests of catching up and of overfull instances replace them. |

Two excuses remain wider than the engine needs. The checker lets a busy key refuse at a backlog of 16, while the engine refuses at 2,048; the contract
gives no figure. A message whose name starts a process may be shed even if an active instance holds its key.

## As strict or stricter

- `judgeTicks` and `timer-start-once` demand consecutive turns. `signal-starts-once` and the simulation's `message-starts` no longer excuse unreached nodes.
- The founder's case `knowing-1` demanded that it stop after serving alone. Its replacement demands that it never serve alone, and that nothing be lost.
- `TestADrainThatAMoveUnderWayWouldThwartIsRefused` kills the node after the move begins, since no move onto a dead node begins any more. Its assertion is the same.
- `TestFollowersTakeRowsAgainAfterBeingCutOff` is unchanged, and runs with the default rates of comparison.
- `spareRows` and `rowCounts` leave out only the sweep's cursors and the start events, which do not grow with instances.
- The scripts `message_order` and `message_non_interrupting` still deliver late copies. The first was reordered so that its offer holds one message.
  The second no longer shows a message that stays buffered for the next instance, because both now arrive in one offer.
- `TestRecoverExplainsTheLossBeforeItAcceptsIt` keeps its assertions for one shard, and adds the command for all shards.
- An audit that is abandoned was an error, and is now a violation. A panic that a replica survives still fails the simulation and `verify`.
- `TestAPanicOutsideAnyEntry…` and the planted rules of `recovery/exhaustive_test.go` are new, and their assertions have one committed version. Each planted rule
  must end in a lost entry or two leaders. Drafts that were never committed could not be reviewed.

New faults, a new story and new background work change what each seed of the simulation draws. No seed was removed, but a seed is no longer the run that it was.

## Where the tests ask less than the contract

- **The two-disk fault avoids one case.** It keeps the marks through a loss of power (`3c868ee`), after five of 5,000 runs had failed. That narrows a new fault, and no old
  one. But P8 says that two bad disks never make a shard forget, and a copy that is restored during a reboot beside a second bad disk does.
  [Disk recovery](2027-01-01-disk-recovery.md#what-cannot-be-done) argues that no design can prevent it. Leaving the fault out under `--trust-disks` is right, since P8 rules out copies there.
- **A fenced replica can take longer than P8's 10 s** to count again. That is why `TestSeedsWithFences` needs an excuse at all, and the contract does not grant it.

## Failures that the review met

`TestSeedsWithFences` fails for seeds 1000000053 and 1000000055, with or without the changes above. One node is wiped and another is rolled back. The second gets its own
disk again, yet a minute after the last fault the shard still waits for `millrace recover`. Both seeds pass before `eb6de02` and fail from it on. That commit changed
the mark, and also stopped the simulation from erasing the mark when it puts a disk back. The test was left as it is.

Seed 148 of the same test, beyond those that run by default, fails too, also without the changes above. Both holders of a fence are rolled back, one gets its disk again, and the catalog
then has no leader for good. `/readyz` says only "has no leader", though P8 demands that a shard which waits says why.

One aimed run of `verify` (seed 13, on a machine with twice as much load as cores) broke `ready-does-not-blink` once: a shard had no leader during a flood. That rule was not changed.

`TestSeeds` fails for seed 1000000370, also without the changes above: shard 1 has no leader a minute after the last fault. At full size, it and `TestSeedsWithMoves` also fail
because several of the new rules get no case in the simulation, and are not listed as out of its reach.

The failures in the simulation have since been mended; [testing](../docs/testing.md#known-failures) has their state.

## A second review

A second reader checked the edits above, and three later changes.

- Narrowing which messages count as starts had also narrowed the rule `shed-start-costs-nothing`. That rule has its wider condition again. The other five edits only tighten.
- Ten rules are listed as out of the simulation's reach. All are new, and nine need records that it never writes. A story could reach the tenth, `busy-key-loses-nothing`.
- `TestAFollowerDoesNotExtendARowThatDiffersFromItsLeaders` now keeps its follower down for longer. With one seed, a whole row had mended the planted one, which left nothing to detect.
  With the checksum disabled, the new test fails for every seed.
- The scheduling of [flows](2027-01-01-flows.md#what-failed) had weakened two tests of bursts, and one of them hid a regression. Both are restored, and the regression is mended.

## A further review, of the changes since `a6d0479`

It covers the changes up to `df0e39b`, and was again made by someone who wrote none of them.

### Weaker, and now restored

| test | what had happened | now |
|---|---|---|
| One-way cuts in `verify` | Connections now carry frames both ways, so a one-way reset also broke the open direction, every 250 ms. `TestACutLeavesTheOtherDirectionAlone` failed. | That test passes unchanged. Between two real networks the open direction delivered 1,499 or 1,500 of 1,500 frames, with gaps of up to 170 ms, and the cut direction none. Before connections were shared the gaps were 6 ms; what remains is the redialing of a connection that gets no acknowledgements. |
| Calls in `verify` | Every first call had a timer, even one that never fires, and so stayed on its parent's shard. Cancellations no longer crossed shards, and results only after an interruption. | A call that is never interrupted has no timer. |
| `TestSeedsWithRelays` | A plan of 9 nodes with 8 direct peers relayed nothing. That was 1 of 32 runs. Of the other 31, 29 relayed more frames than before. | Such a plan has 6 direct peers. |
| `FuzzFrames` | It had lost its seed with an extreme wall clock. | The seed is back. |

### As strict as before

| change | why it holds |
|---|---|
| `spoilTwoDisks` waits before it puts a disk back | The old test was wrong. Its failing seed was replayed: the second node had recovered and led a term, and its former disk was put back while the first was still empty. That is two bad disks for good, and P8 then demands the wait that the test complained of. The disk is still always put back, and no rule changed. |
| `mesh/relay_test.go` | The same assertions on a rig with an overlay. A cut replaces the wrong address, and loses the same frames. |
| `TestAMessageThatEndsAChildIsAcknowledged…` | The state that it expected, a child that ends while its parent is cut off, can no longer occur. It now checks all twelve parents instead of some. |
| Scripts `call_fails` and `call_interrupted` | Other boundary events keep their envelopes crossing shards, in the same order. |
| Script `message_deadline_of_a_call` | It has two more cases, and keeps the one with the note. |
| Scripts `message_order` and `message_deadline_behind_another_wait` | Only an acknowledgement comes later. The journals are the same. |
| `TestFamilies` | "Overtaken" now means that the boundary event `late` completed, by its timer or its message. Before, it meant that this timer had fired. |
| The tests of nearly full disks cancel and then erase | They demanded the deletion of a journal, against P1 and P4. They still demand that the space comes back while the disk is nearly full. |
| Simulated nodes have 2 cores instead of 8 | Both mean two shards for each node to lead. |
| The simulated network clears a delivered frame | Stricter: it finds a handler that keeps recycled memory. |
| An entry's measured allocation leaves compactions out | They are not the entry's work, and the bounds are the same. |
| The catalog's test of relays is gone | The overlay's tests bound links and paths instead. Nothing checks any more that relays are evenly loaded in the map itself. |
| `verify` waits longer for the cluster's layout | Only before the first answer, and above 100 nodes. No promise is judged by that time. |
| Work takes time in the simulation | Stricter: no deadline was lengthened for it. |
| The test of the forecast of timer bursts is gone | So is the forecast. |
| `TestATimerThatLeadsToATerminateEndEventIsADeadline` | Its assertions have moved unchanged into a function that three more models use. |
| Searches for what has ended are no longer refused | They are served, and the tests demand the items. |

### The proofs about messages

[Proofs 6 to 8](2027-01-01-edges.md#proofs) are sound, but [the guarantees](../docs/guarantees.md) excused more than they prove. Three cases have moved to the open edges.

- **Proof 6** needs a wait that opens without a request that could be held, such as after a timer. A start or a job result could be acknowledged only once the key's shard has heard of its wait, as for signals.
  The sentence of P2 that gives way is also a choice, and the other choice would lose no message.
- **Proof 7** shows that no rule is exact. It does not excuse a steady loop whose turns take over 10 s, which only a constant leaves out.
  It also takes a refusal for a breach of P2, which the refusal by pace then commits too, for 10 s after a loop has ended.
- **Proof 8** holds. The contract does not say that a status is final.

The refusal by pace does refuse what Camunda accepts, also for other processes that wait for the same message. P2 allows that for an instance that keeps coming back.
It cannot deadlock a worker, but it can stall one and so cause the loss that it is meant to prevent. In `TestAWorkerThatIsRefusedByItsOwnLoopIsLetInAgain` a worker publishes 30 messages to its own loop,
which needs 3 s for them, and they live for 5 s. The 26th is refused, the worker repeats it for 10 s, and the first 25 expire.
Ending the refusals once a turn is overdue would mend that, but would accept and lose a flood during every change of leader. That was weighed on paper, and the case is left open.

### Defects that the review found in the network and in loans of the lead

| defect | test that failed |
|---|---|
| After each bypass the overlay had 2 s for itself, even if only the bypass worked. One cut link behind a relay thus made a healthy peer suspect again and again. | `TestALastingCutBehindARelayNeverMakesThePeerSuspect` |
| A shared connection was reset if an acknowledgement waited for 2 s behind many small frames, and those frames were lost. | `TestASlowBacklogDoesNotBreakTheOtherDirection` |
| A replica that had once lent the lead took it back, after any later election, only if its lag was within 1 ms of the leader's. | `TestALoanThatHasEndedDoesNotDelayALaterReturnOfTheLead` |

Two things were only read. A node's lag is its shortest round trip, so a node that is alone in a distant zone looks slow, and lends its lead. And a loan whose transfer fails still doubles the next period.

## A last review, up to `4bc9398`

It was made by someone who wrote none of these changes, nor the restorations above.

### The test of very slow links shows less than it seems to

`TestALeaderBehindVerySlowLinksLendsItsLeadUnderLoad` is new. Its first draft, which was never committed, demanded that every start succeed. That is more than the contract promises, since a fault may cost time, and
`verify` applies no deadline during a `delay` fault. What remains can fail: without the mend of `36df325`, the slow node still leads in five of six seeds. But the draft had found a real weakness, which is not mended.

- **Starts are left unknown as well as refused.** In those five seeds, 6 to 29 of 600 starts got 504 after 7 s, and 92 to 122 were refused, the last of them 10 s after the links slowed. The test's comment now says so.
- **The test passes `failover-ridden-out` only because of when it strikes.** It logs no fault, and its unknown starts are sent in the cluster's first 5 s, which that rule leaves out.
- **The outcome depends on the moment.** Sometimes the sudden delay costs the leader its quorum, an election replaces it, and every start succeeds. That happens in the sixth seed, which thus tests no loan.
  If the leader keeps its quorum, it needs about 7 s to lend the lead.

The same load was run after 10 s of calm, still without a logged fault:

| how the links slow to 650 ms each way | runs | runs that broke `failover-ridden-out` | unknown starts in each of those | refused |
|---|---|---|---|---|
| at once, at eight moments 100 ms apart | 48 | 12 | 6 to 32 | 81 to 132 |
| after a second at 325 ms | 12 | 12 | 11 to 32 | 98 to 146 |

A version that forbids refusals passes at a lucky moment, even without the mend, so it was not kept.
The single run in [the overlay's entry](2027-01-01-overlay.md), which left no write unknown, does not show that the mend prevents unknown writes.

### As strict as before

| change | why it holds |
|---|---|
| Two rules of batch operations are out of the simulation's reach | Its clients never record such an operation. Its scripts count each instance's changes and the operation's total through a reboot, kills and splits. The random seeds run no batch operation, so none meets a partition or a bad disk there. A 20 s run of `verify` gave the rules 190 and 10 cases, and both have planted violations. No test planted a wrong count; `TestABatchOperationIsHeldToItsCount` now does. |
| The four restorations above | Each only adds cases. In that run of `verify`, callers without a timer were started, and every rule of calls had cases. The timer of a call that is never interrupted is no longer exercised there. |
| `TestASlowBacklogDoesNotBreakTheOtherDirection` | It replaces a test of one large frame. The frame is half as large but takes as long, and the test also demands a single connection. Its small frames fail without the mend, and its large frame fails without the earlier one. The mend relies on the peer to notice a dead direction while the other is busy. Nothing tested that; `TestABlackHoleIsReplacedWhileTheOtherDirectionIsBusy` now does. |
| `fold-gives-state` knows that a user task is a wait | The old rule was wrong. On the same record it reports 190 violations, where it folds to no wait although the journal has `USER_TASK_CREATED`. The waits must still be equal. |
| `FuzzBodies` and `/api/v1/caller` | The route is as new as its exemption, and needs no engine. The test demands that it never reach the engine, and holds every other route to the old condition. |
| Paused compactions, the wait for the layout, and 2 simulated cores | The verdicts above stand. A node used to lead a shard for every four cores, and now leads one for each. |

**`verify --own-only` is a weaker check, and replaces none.** The default run still lists every instance. With the flag, no view is stalled or rebuilt and no batch operation runs, so the nights on 400 nodes say nothing about those.
An instance that nobody was told of, and that both the feed and the search lack, would escape.

### The benchmark's ports

Since `ed34e23`, shipments use the 200 ports of their residents even if an earlier run loaded those. That is the main job, which has 200 ports and whose residents are full shipments. Runs without `--population` always did so, and are unchanged.
It is easier than the 400 ports were, because a shipment more often finds that its shard already waits for its port. The first night on 400 nodes had 400 ports and the others 200, so their p99 cannot be compared as a measure of the engine.
`TestShipmentsAndResidentsShareTwoHundredPorts` now pins the number, and counts 400 without the change.

## A review of the changes since `c14e87f`

It was again made by someone who wrote none of the changes. A *mutation* below is a defect that was planted in the engine for one run, to see whether a test finds it.

### Messages that outlive their time to live

P2 judges the time to live "against the moment the wait opened". [Extensions](2027-01-01-message-extensions.md) deliver messages later than that, and three rules were loosened for them. The cases differ.

| a message reaches | was the old rule wrong? | now |
|---|---|---|
| the same instance, at a wait that follows at once | Yes. Two sentences of P2 contradict each other here, by [proof 6](2027-01-01-edges.md#proofs), so no engine can keep both. | The change stands, as do the scripts `message_expiry_ignores_lag` and `message_run_cut_short`. `taker-gets-message` demands the deliveries that it allows. |
| the same instance, after a job | Partly. P2 has a loop take what is acknowledged, which no estimate can ensure. But it asks for refusals, and the line now grows to 2,048 or more first. | The change stands, and the guarantees list the difference as an open edge. |
| another instance, whose first wait opened after the expiry | No. Nothing in P2 asks for this delivery, and it needs no fault. | `verify` and `FuzzStorm` forbid it again, and the engine is mended. |

The last case was a defect that the loosened rules had hidden. On one shard, a message that lived for 5 s reached an instance that was started after 8 s. With the strict rule, the usual seeds of `FuzzStorm` failed.
`aa8372c` [mends that](2027-01-01-message-extensions.md#every-way-back-and-one-instance), and the script `message_extended_for_one_instance` shows it.

Within the new rule the tests are strict. Before that mend, `FuzzStorm` found each of four mutations: extending by twice the time to live, extending without a claim, extending for a model that cannot come back, and extending when the instance has ended.
The simulation's `expired-reaches-nobody` finds an expiry that is 1 s late.

### Weaker, and now restored

| test | what had happened | now |
|---|---|---|
| `timer-start-once` | A cycle that began in the past could first be due at any time after its deployment was sent. Its own planted case was a second after the acknowledgement. | It must be due by the acknowledgement, or just after the last turn of the cycle that it replaces. That planted case is a violation. |
| Measured stalls in `verify` | P5 does excuse a crawling disk, and a stalled recorder cuts every link. But the nodes can cause either, and a stall of 1 s silently lifted every deadline around it. | Such a run is judged a second time without its stalls, and the report counts what they alone have excused. With the recorder stopped for 7 s, it named 8 violations of three rules. |
| `TestExtremeModels` | The old count was wrong, since a new leader may hand a job out again. The new one accepted any repeat. | A job may be repeated once for each election. That finds a mutation which ends leases after 3 s. |
| `TestAFencedReplicaIsAdmittedAgainOnlyWithBothOthers` | It was wrong to judge a start by a reply that the simulation may lose, but all lost replies were switched off. | They are back, and the start is judged by the recorded reply. |
| `TestFollowersTakeRowsAgainAfterBeingCutOff` | With 1 seed of 300, the share before the fault was 0.90, because it took in the logging of models. The whole script was then put off by 2 s. | The fault and the measurement after it have their old times. Only the first measurement is shorter. All 300 seeds pass. |
| `TestAReplicaSaysThatTheOthersHaveLostWhatItApplied` | It accepted "the replicas differ" throughout. A difference is true once the log has forked on purpose, but not before. | Both reports are accepted only once the replica with the lost entries is back. The run that needed the allowance was not found again in 10,000 seeds. |
| The test of a loop that works between its waits | Its new workload delivered every envelope at once. | The old workload is back beside it, as `TestALoopBehindSlowEnvelopesTakesWhatIsAcknowledged`. The loop now needs minutes for what it accepts in 15 s. |
| `mustHaveDeadline` | It broadcast signals before it looked for rows that are left. | It passes without them, and sends none. |
| The end of `TestRandomModels` | A child that waited only for `canceling` listeners was cancelled directly, even if its parent's end had never reached it. | Its journal must show `INSTANCE_TERMINATING` first. |
| The simulation's wait for rest | A pause of 200 ms was added to its limit. | The pause counts towards the limit. |

### As strict as before

| change | why it holds |
|---|---|
| A correlation whose wait has closed gets 404 | The message is deleted first, so the refusal is true. The scripts find a mutation that refuses without deleting, and one that deletes a message which was taken. The test still demands 504 if the deletion is not logged. |
| The mesh's tests of a slow relay and of a ring | They name both paths exactly. The mesh's tests find four mutations: ignoring a slow link, ignoring a dead one, delivering both copies, and making no detour at a relay. So the second path hides none of these. |
| `spoilTwoDisks` waits for a replica that says it has lost data | The old fault could spoil a sound disk. The disk is still always put back. In 200 runs that happened 26 times, after a wait of at most 4.2 s. |
| The script `message_renewed` settles earlier | The race that it lost is in `message_renewed_on_offer`. |
| A start cycle from the past fires at once | The contract asks for Camunda's documented meaning. |
| The tests of the Raft log stage their reads | They demand the same entries, and now also that asking for one reads no file. |
| The end-to-end tests run one for every 4 cores | That is more load, under the same limits. |

### The benchmark

The main job is not easier. The search's first probe is listed among its attempts, a wrong answer in it still fails the run, and the score still needs a full hold.
The generator's larger heap does not touch the servers. The night drops the page cache once more, which is harder. A look-up whose page is empty and has more now counts as refused and not as wrong, as the guarantees have it.
The limit of 250 ms applies only to the two new scenarios with a batch operation. Those send nothing to the node that they kill, so they do not show what its own clients see.

### A second pass, up to `1112991`

| change | verdict |
|---|---|
| `FuzzStorm` and the test of shared keys count only the taker's own waits | Stricter. The usual seeds pass, and so did 85 runs of the fuzzer. |
| A wait after a loop that forks is now marked as recurring | The old expectation was wrong, since each turn sends a token to that wait. A loop that chooses one way out is still unmarked. |
| `spoilTwoDisks` also puts the disk back for a stranded replica | P8 lets such a replica wait. The disk only comes back sooner, and the same is demanded afterwards. |
| The test of reading mailboxes ahead is gone | So is that reading. It was no fault test. |

One failure of [the sweeps](2027-01-01-sweeps.md#the-failures) is open, and this review did not replay it. Its test has not been changed.
