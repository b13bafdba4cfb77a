# Bugs

Each entry says how one bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.

## Open, wholly or in part

The README describes these as [known issues](../README.md#known-issues).

| Entry | What went wrong |
|---|---|
| [callers-starve-timers](2027-01-02-bug-callers-starve-timers.md) | Timers are late while callers take most of a node's CPU time |
| [copies-fill-link](2027-01-02-bug-copies-fill-link.md) | A few lost frames multiply the traffic on a nearly full link |
| [early-message-needs-all-shards](2027-01-02-bug-early-message-needs-all-shards.md) | A message that a wait may yet take is unknown while any shard is down |
| [endless-work-holds-reply](2027-01-02-bug-endless-work-holds-reply.md) | An instance that never comes to rest leaves its requests unknown |
| [fence-blocks-majority](2027-01-02-bug-fence-blocks-majority.md) | With the default flags, a fence kept two sound replicas from serving |
| [inbox-variables-at-fork](2027-01-02-bug-inbox-variables-at-fork.md) | Messages from the inbox mixed their variables at a fork |
| [interruption-cuts-off-paths](2027-01-02-bug-interruption-cuts-off-paths.md) | An interrupting event in a paused instance cut off the paths of earlier events |
| [java-batch-refused](2027-01-02-bug-java-batch-refused.md) | Camunda's Java client could no longer begin any batch operation |
| [known-connections](2027-01-02-bug-known-connections.md) | The connections of callers with a token take memory that the budget does not bound |
| [large-writes](2027-01-02-bug-large-writes.md) | One process's large writes stopped other processes' timers and signals, and exhausted memory |
| [lease-cap](2027-01-02-bug-lease-cap.md) | One worker's leases stopped all job types of a shard |
| [lease-outlasts-poll](2027-01-02-bug-lease-outlasts-poll.md) | A job reads as leased to a poll that was answered without it |
| [listener-misses-variables](2027-01-02-bug-listener-misses-variables.md) | In a pause, a task listener's expression missed the variables of earlier events |
| [live-refused-before-starts](2027-01-02-bug-live-refused-before-starts.md) | Under a mixed overload, publications to live instances were refused while starts were accepted |
| [lone-clock-jump](2027-01-02-bug-lone-clock-jump.md) | One second of a wrong clock stopped a one-node cluster's timers for a year |
| [lone-founder-goes-on](2027-01-02-bug-lone-founder-goes-on.md) | A founder that returned alone with an empty or old disk served, and what it acknowledged was lost |
| [long-path-sees-later-variables](2027-01-02-bug-long-path-sees-later-variables.md) | A path with more than 32 decisions or steps ran with a later event's variables |
| [loop-falls-behind](2027-01-02-bug-loop-falls-behind.md) | A loop was minutes behind before its sender was refused |
| [loop-uses-up-disk](2027-01-02-bug-loop-uses-up-disk.md) | After a loop has filled the disks, other processes' starts could stay refused |
| [loopback-seeds-found-again](2027-01-02-bug-loopback-seeds-found-again.md) | On loopback, wiped seeds founded a second cluster after a reboot |
| [lost-call-arrives-late](2027-01-02-bug-lost-call-arrives-late.md) | After `recover`, a lost call that arrives late disturbs the call that has replaced it |
| [lossy-leader-stays](2027-01-02-bug-lossy-leader-stays.md) | A leader whose links lose or jumble many frames keeps the lead |
| [machine-restored-with-mark](2027-01-02-bug-machine-restored-with-mark.md) | A machine that is set back together with its memory votes from its older disk |
| [many-heavy-processes](2027-01-02-bug-many-heavy-processes.md) | Hundreds of processes with large writes made a bystander's timers late, and took too much memory |
| [message-goes-to-ending-wait](2027-01-02-bug-message-goes-to-ending-wait.md) | In a pause, a message went to a wait that an earlier event would end |
| [models-outgrow-cache](2027-01-02-bug-models-outgrow-cache.md) | Instances of more large models than the cache holds got another process's starts refused |
| [night-misses-5s](2027-01-02-bug-night-misses-5s.md) | A storm that is too large for the remaining machines makes timers late |
| [reboot-beside-dead](2027-01-02-bug-reboot-beside-dead.md) | A rebooted replica waits for a dead third one, although a majority is up |
| [result-overtakes-condition](2027-01-02-bug-result-overtakes-condition.md) | In a paused instance, a later result could overtake a conditional event |
| [signal-id-reused](2027-01-02-bug-signal-id-reused.md) | A signal id that was reused during an outage got 504 for good |
| [slow-pair-late](2027-01-02-bug-slow-pair-late.md) | Two replicas that are far apart fire timers late, and leave writes unknown |
| [slow-relays-delay-election](2027-01-02-bug-slow-relays-delay-election.md) | A leader's delayed heartbeats hold up its replacement, and make timers late |
| [slow-to-count-again](2027-01-02-bug-slow-to-count-again.md) | A restarted replica did not count within 10 s, as the second to need a snapshot or after a flood |
| [small-writes-fill-disk](2027-01-02-bug-small-writes-fill-disk.md) | Small signals filled the disks to the last byte, and erasing their instances gave no space back |
| [steps-after-timers-late](2027-01-02-bug-steps-after-timers-late.md) | A timer is journalled in time, but its instance moves on much later |
| [strangers-crowd-out-callers](2027-01-02-bug-strangers-crowd-out-callers.md) | Strangers who keep connecting get new connections with a token refused |
| [taken-after-time-to-live](2027-01-02-bug-taken-after-time-to-live.md) | A loop takes messages at waits that opened after their time to live |
| [throttled-circle-stalls](2027-01-02-bug-throttled-circle-stalls.md) | A burst of signals that start their own throwers stands still |
| [thrown-signal-chain](2027-01-02-bug-thrown-signal-chain.md) | A request did not wait for all that its thrown signal led to |
| [timer-waits-for-decision](2027-01-02-bug-timer-waits-for-decision.md) | While a decision could not be looked up, the timers on the other paths of its instance stood still |
| [true-disk-outdated-by-vote](2027-01-02-bug-true-disk-outdated-by-vote.md) | A true disk that is put back does not end the wait if an older copy has voted in its place |
| [two-bad-disks-forget](2027-01-02-bug-two-bad-disks-forget.md) | A wiped disk beside a damaged or restored one forgot writes after a reboot, instead of waiting |
| [two-older-copies](2027-01-02-bug-two-older-copies.md) | Two replicas that reboot on older copies at once forget what only they had |
| [two-restores-share-keys](2027-01-02-bug-two-restores-share-keys.md) | Two restores of one backup can hand out the same key |
| [unbounded-wide-reads](2027-01-02-bug-unbounded-wide-reads.md) | Some requests read the whole of a wide instance, and the memory budget is no hard limit |
| [unfit-signals-accepted](2027-01-02-bug-unfit-signals-accepted.md) | A signal was accepted although its deliveries could not be made in 5 s |
| [unfit-timers-accepted](2027-01-02-bug-unfit-timers-accepted.md) | Starts were accepted whose timers then fired far more than 5 s late |

## Fixed

| Entry | What went wrong |
|---|---|
| [accepted-loss-grows](2027-01-02-bug-accepted-loss-grows.md) | An accepted loss also covered a disk that was lost afterwards |
| [acknowledged-before-taken](2027-01-02-bug-acknowledged-before-taken.md) | A message was acknowledged before it was taken, so the sender's next one expired |
| [adhoc-panic](2027-01-02-bug-adhoc-panic.md) | One start of a small, valid model halted its shard on all replicas |
| [alarms-multiply](2027-01-02-bug-alarms-multiply.md) | A leader's alarms multiplied, until forty ordinary processes saturated the nodes |
| [alert-file-damaged](2027-01-02-bug-alert-file-damaged.md) | Damage that was found at start-up was not counted |
| [alert-jobs-unserved](2027-01-02-bug-alert-jobs-unserved.md) | Jobs that no worker had ever asked for were not reported as unserved |
| [alert-no-replica-left](2027-01-02-bug-alert-no-replica-left.md) | Nothing paged when every shard was lost and one node without replicas answered |
| [answers-without-version](2027-01-02-bug-answers-without-version.md) | Six reads named no version |
| [assertions-show-variables](2027-01-02-bug-assertions-show-variables.md) | Two failed assertions would have shown variables |
| [await-holds-up-stop](2027-01-02-bug-await-holds-up-stop.md) | While a node stopped, one `Await` made a Go client's other calls hang and fail |
| [awaited-repeat](2027-01-02-bug-awaited-repeat.md) | The repeat of an awaited start got 504 for ever once its instance was gone |
| [awaits-stall](2027-01-02-bug-awaits-stall.md) | A reader sent 12 MB once, and the cluster stopped until it hung up |
| [barrier-second-message](2027-01-02-bug-barrier-second-message.md) | A start was acknowledged before all the signal waits that it led to were open |
| [batch-doubles-token](2027-01-02-bug-batch-doubles-token.md) | A batch modification doubled a token that was already terminating |
| [batch-total](2027-01-02-bug-batch-total.md) | A batch operation's total counted instances that had started after it |
| [blank-replicas-forget](2027-01-02-bug-blank-replicas-forget.md) | A shard whose three disks were blank, or merely swapped, started again empty |
| [blank-successor-forgets](2027-01-02-bug-blank-successor-forgets.md) | A shard that had just moved forgot its first writes when its three disks were wiped |
| [busy-instance-acknowledges-early](2027-01-02-bug-busy-instance-acknowledges-early.md) | A busy instance acknowledged a request before its wait was open |
| [busy-instance-barrier](2027-01-02-bug-busy-instance-barrier.md) | The requests to a busy instance waited for all the requests after them |
| [call-takes-forgotten-child](2027-01-02-bug-call-takes-forgotten-child.md) | After `recover`, a new call took the result of a child that its parent had forgotten |
| [campaign-reads-released-log](2027-01-02-bug-campaign-reads-released-log.md) | A follower crashed when it was handed the lead just after a checkpoint |
| [cancel-preview](2027-01-02-bug-cancel-preview.md) | The preview of a cancellation was only a lower bound |
| [cancel-user-tasks-halts](2027-01-02-bug-cancel-user-tasks-halts.md) | Cancelling an instance with many user tasks halted its shard |
| [cancellation-overtakes-postponed-step](2027-01-02-bug-cancellation-overtakes-postponed-step.md) | A cancellation overtook the step after a signal or a timer |
| [cancelled-child-takes-message](2027-01-02-bug-cancelled-child-takes-message.md) | The child of an interrupted call took a message that was sent after the interruption had been acknowledged |
| [catalog-file-bit](2027-01-02-bug-catalog-file-bit.md) | One flipped bit in the catalog's cache made a founder forget everything |
| [closed-waits-take-turns](2027-01-02-bug-closed-waits-take-turns.md) | Waits that had closed took turns in a key's line, and kept a message from an open one |
| [condition-misses-collection](2027-01-02-bug-condition-misses-collection.md) | A conditional event missed changes of an output collection |
| [condition-starves-paths](2027-01-02-bug-condition-starves-paths.md) | A conditional event that triggered itself starved the rest of its instance |
| [conditionals-fill-disk](2027-01-02-bug-conditionals-fill-disk.md) | One evaluation of conditions filled the disk and killed the node, again after a restart |
| [console-double-click](2027-01-02-bug-console-double-click.md) | A double click on "Retry" retried the next incident too |
| [console-editor-loses-text](2027-01-02-bug-console-editor-loses-text.md) | The variable editor lost what was typed when the instance got another variable |
| [console-form-changes-values](2027-01-02-bug-console-form-changes-values.md) | Completing a task's form rounded ids and dropped values that the user had not touched |
| [console-refused-after-unknown](2027-01-02-bug-console-refused-after-unknown.md) | The console said "Refused" of a start that had taken effect |
| [console-resend-differs](2027-01-02-bug-console-resend-differs.md) | Sending a form again after a lost reply sent something else |
| [console-retry-wider](2027-01-02-bug-console-retry-wider.md) | "Retry all matching" retried incidents that were not listed |
| [console-stale-request-id](2027-01-02-bug-console-stale-request-id.md) | After one lost reply, a later "Suspend" was acknowledged and did nothing |
| [console-stale-retry](2027-01-02-bug-console-stale-retry.md) | "Retry" on a stale row reset the retries of a job |
| [console-test-fails-by-chance](2027-01-02-bug-console-test-fails-by-chance.md) | A task's form could erase what had just been typed, which failed a browser test now and then |
| [console-timer-year](2027-01-02-bug-console-timer-year.md) | A slip in the year fired the timer that was to be postponed |
| [damage-before-receipt](2027-01-02-bug-damage-before-receipt.md) | Damage to the last 20 ms of two logs passed for a loss of power |
| [dead-clock-votes](2027-01-02-bug-dead-clock-votes.md) | A dead node's last clock reading and one wrong clock made a majority |
| [decision-reorders-inbox](2027-01-02-bug-decision-reorders-inbox.md) | A decision changed the order of messages of different names in the inbox |
| [decision-sees-later-variables](2027-01-02-bug-decision-sees-later-variables.md) | A decision or a form on a message's path saw the variables of a later message |
| [deep-buffer-walk](2027-01-02-bug-deep-buffer-walk.md) | One log entry walked a million expired messages |
| [deferred-order-gives-up-more](2027-01-02-bug-deferred-order-gives-up-more.md) | A `recover` order that waited for the catalog gave up a disk that the operator had not been told about |
| [deploy-stops-timers](2027-01-02-bug-deploy-stops-timers.md) | One deployment stopped every timer in the cluster for half a minute |
| [deposed-parent-vouches](2027-01-02-bug-deposed-parent-vouches.md) | A deposed leader told blank replicas that their shard was new, and the shard forgot its writes |
| [dev-keeps-messages](2027-01-02-bug-dev-keeps-messages.md) | With its clock pinned, the test engine kept messages that a cluster drops |
| [disks-put-back-rejected](2027-01-02-bug-disks-put-back-rejected.md) | True disks that were put back after a reboot on empty folders were rejected for good |
| [drain-reported-settled](2027-01-02-bug-drain-reported-settled.md) | A cluster said that it was settled while a drain could not end |
| [drained-dead-node-stays](2027-01-02-bug-drained-dead-node-stays.md) | Draining a dead node did not remove it from the list of members |
| [empty-filter-selects-all](2027-01-02-bug-empty-filter-selects-all.md) | An empty list or an empty flag made a batch operation cancel or erase every instance of the process |
| [ended-ago-repeat](2027-01-02-bug-ended-ago-repeat.md) | `batch create --ended-ago` could not be repeated under its request id |
| [erased-result](2027-01-02-bug-erased-result.md) | The repeat of an awaited start did not get its first answer once the instance had been erased |
| [erasure-forgets-start](2027-01-02-bug-erasure-forgets-start.md) | Erasing the latest run of a business id hid its earlier runs, and their starts took effect twice |
| [event-variables-mixed](2027-01-02-bug-event-variables-mixed.md) | The path of a message or signal ran with a later one's variables |
| [evicted-writes](2027-01-02-bug-evicted-writes.md) | A healthy node cut off gRPC calls that it had stored, with a code on which stock clients resend |
| [expired-then-delivered](2027-01-02-bug-expired-then-delivered.md) | A message's status reads EXPIRED and later DELIVERED |
| [export-across-restore](2027-01-02-bug-export-across-restore.md) | An exporter that ran through a restore left events out, and recorded no loss |
| [extended-behind-others](2027-01-02-bug-extended-behind-others.md) | An extended message was not offered to its instance behind 128 others |
| [false-incident](2027-01-02-bug-false-incident.md) | After a wide termination, the expression `=true` took "too long" |
| [feed-across-loss](2027-01-02-bug-feed-across-loss.md) | A reader of the feed skipped events that were acknowledged after `recover` |
| [feed-reports-false-loss](2027-01-02-bug-feed-reports-false-loss.md) | The feed told a consumer of a loss that had not touched it |
| [feed-step-too-large](2027-01-02-bug-feed-step-too-large.md) | One wide step could stop the change feed for good |
| [feel-silent-differences](2027-01-02-bug-feel-silent-differences.md) | A name with a keyword in it gave null, and some cases of the DMN TCK differed from Camunda's library |
| [first-reading-confirms-jump](2027-01-02-bug-first-reading-confirms-jump.md) | A clock that was read for the first time confirmed a jump of all clocks |
| [flapping-link-discards-replies](2027-01-02-bug-flapping-link-discards-replies.md) | Over a flapping link, a write ended only if a whole commit fitted between two losses |
| [flood-keeps-node-out](2027-01-02-bug-flood-keeps-node-out.md) | A flood of handshakes on the peer ports kept a restarted node out |
| [forgotten-run-delays-ack](2027-01-02-bug-forgotten-run-delays-ack.md) | After `recover`, the answer to a forgotten run of messages could hold up a new publication |
| [former-machine-starts-older-version](2027-01-02-bug-former-machine-starts-older-version.md) | A node that returned to its former machine started an older version |
| [former-machine-votes](2027-01-02-bug-former-machine-votes.md) | A node that returned to its former machine voted from its old disk |
| [from-ai-memory](2027-01-02-bug-from-ai-memory.md) | One deployment of 3 MiB killed a node |
| [grpc-buffers-undercharged](2027-01-02-bug-grpc-buffers-undercharged.md) | gRPC's buffers took many times what a client was charged for them |
| [half-claimed-incarnation](2027-01-02-bug-half-claimed-incarnation.md) | A rebooted replica waited for ever for a peer that was answering |
| [handler-migration](2027-01-02-bug-handler-migration.md) | A compensation handler could be migrated to a task, whose successors then ran twice |
| [handshakes-fill-log](2027-01-02-bug-handshakes-fill-log.md) | Strangers could fill a node's log with failed handshakes |
| [has-more-missing-shard](2027-01-02-bug-has-more-missing-shard.md) | A page that lacked a shard said that there was no more |
| [heap-resident-at-start](2027-01-02-bug-heap-resident-at-start.md) | Now and then a node made its whole heap limit resident as it started |
| [idle-streams](2027-01-02-bug-idle-streams.md) | A reader killed a node with idle gRPC calls |
| [ids-forgotten](2027-01-02-bug-ids-forgotten.md) | The ids of messages, signals and conditional starts were forgotten while their instances were active |
| [ignored-attributes](2027-01-02-bug-ignored-attributes.md) | Attributes that change a model's meaning were silently skipped |
| [ignored-members](2027-01-02-bug-ignored-members.md) | Members that ask for uniqueness or for fencing were accepted and ignored |
| [inbox-beside-endless-loop](2027-01-02-bug-inbox-beside-endless-loop.md) | A message that went to the inbox beside an endless loop was never acknowledged |
| [inbox-look-fills-step](2027-01-02-bug-inbox-look-fills-step.md) | An instance with a very long backlog never caught up |
| [inclusive-join-deadlock](2027-01-02-bug-inclusive-join-deadlock.md) | An inclusive join inside a loop deadlocked an ordinary model, with no incident |
| [inclusive-join-late](2027-01-02-bug-inclusive-join-late.md) | An inclusive join opened late behind an interrupting event with a listener |
| [input-mapped-twice](2027-01-02-bug-input-mapped-twice.md) | Resolving an incident applied input mappings twice, so 5 euros became 50,000 cents |
| [instruction-beats-message](2027-01-02-bug-instruction-beats-message.md) | A timer that ended an instance by a runtime instruction beat an acknowledged message |
| [interrupted-scope-takes-later-message](2027-01-02-bug-interrupted-scope-takes-later-message.md) | A scope took a message from the inbox that had come after its interruption |
| [job-search-long-journal](2027-01-02-bug-job-search-long-journal.md) | A search for open jobs was wrong, and said that it was exact, once a journal had passed 4 MiB |
| [job-stream-stalls](2027-01-02-bug-job-stream-stalls.md) | A job stream stopped although its worker held no job |
| [jobs-stop-after-zone-loss](2027-01-02-bug-jobs-stop-after-zone-loss.md) | Jobs stopped reaching workers after a zone was lost |
| [journal-read-kills](2027-01-02-bug-journal-read-kills.md) | One read of a journal killed two nodes of three |
| [json-lists](2027-01-02-bug-json-lists.md) | A reader killed a node with twenty searches |
| [key-freed-late](2027-01-02-bug-key-freed-late.md) | A message started nothing, because the instance that the last one had started was still about to end |
| [keyless-starts-lost](2027-01-02-bug-keyless-starts-lost.md) | Acknowledged messages without a correlation key started nothing |
| [large-awaited-result](2027-01-02-bug-large-awaited-result.md) | An awaited result of nearly 4 MiB gave a stock gRPC client a code on which it starts the instance again |
| [last-job-hides-worker](2027-01-02-bug-last-job-hides-worker.md) | A worker that took a shard's last job was not counted as a worker |
| [late-cycles-unseen](2027-01-02-bug-late-cycles-unseen.md) | Cycles fell behind without end, and the metrics counted no late timer |
| [late-modification-doubles](2027-01-02-bug-late-modification-doubles.md) | A modification that came too late added a token where it was to move one |
| [leader-without-durable-term](2027-01-02-bug-leader-without-durable-term.md) | A replica led before its own vote was durable, and a blackout then stopped its shard |
| [leased-to-nobody](2027-01-02-bug-leased-to-nobody.md) | After a slow link, a pause or a partition, jobs were leased to nobody |
| [listener-overtakes-result](2027-01-02-bug-listener-overtakes-result.md) | A start listener or an ad-hoc instruction overtook an earlier result |
| [loop-loses-messages](2027-01-02-bug-loop-loses-messages.md) | Loops lost acknowledged messages through a child, through an operator's move, and while their worker was refused |
| [loop-starves-inbox](2027-01-02-bug-loop-starves-inbox.md) | An endless loop kept an acknowledged message from its wait |
| [loss-strands-throw](2027-01-02-bug-loss-strands-throw.md) | After `recover`, an error or an escalation that was on its way to a parent could wait for ever |
| [lost-backup-shares-folder](2027-01-02-bug-lost-backup-shares-folder.md) | After the catalog had lost a backup, a later one could write into its folder |
| [lost-backup-stops-schedule](2027-01-02-bug-lost-backup-stops-schedule.md) | After the catalog had lost a backup, the one before it never ended |
| [lost-envelope-waits](2027-01-02-bug-lost-envelope-waits.md) | Each lost envelope cost half a second, so a publication beside a flapping leader got 504 |
| [lost-offer-holds-mailbox](2027-01-02-bug-lost-offer-holds-mailbox.md) | After `recover`, a message could stay on offer to a lost instance while another waited for it |
| [lost-signal-twice](2027-01-02-bug-lost-signal-twice.md) | After `recover`, the repeat of a lost signal reached a catch twice |
| [lost-start-outlives-deployment](2027-01-02-bug-lost-start-outlives-deployment.md) | After `recover`, a shard that was cut off started a lost version that a deployment had replaced |
| [many-flows](2027-01-02-bug-many-flows.md) | The cost of due timers grew with the square of the number of processes |
| [many-headers](2027-01-02-bug-many-headers.md) | A stranger without a token killed a node with HTTP headers |
| [many-job-types](2027-01-02-bug-many-job-types.md) | A process with many job types starved other workers, and kept a new leader from serving |
| [many-names-stall-shards](2027-01-02-bug-many-names-stall-shards.md) | With very many message names deployed, each further deployment stalled every shard |
| [message-overtaken](2027-01-02-bug-message-overtaken.md) | A later request overtook an acknowledged message |
| [messages-fill-disk](2027-01-02-bug-messages-fill-disk.md) | Buffered messages filled the disks to the last byte, and the space never came back |
| [metrics-scrapes](2027-01-02-bug-metrics-scrapes.md) | Many scrapes of `/metrics` made timers late |
| [migrated-listener-hidden](2027-01-02-bug-migrated-listener-hidden.md) | After a migration, searches by state missed open jobs and tasks |
| [migration-delays-publication](2027-01-02-bug-migration-delays-publication.md) | After a migration, a publication was answered 2 s late |
| [migration-drops-result](2027-01-02-bug-migration-drops-result.md) | A migration dropped a job's acknowledged result |
| [migration-repeats-messages](2027-01-02-bug-migration-repeats-messages.md) | An instance that was migrated to another process took its messages a second time |
| [model-parsing-unmetered](2027-01-02-bug-model-parsing-unmetered.md) | Models were parsed on the apply loop with no meter, which made all timers half a minute late |
| [modification-deafens](2027-01-02-bug-modification-deafens.md) | After some modifications, event subprocesses never listened |
| [modification-enters-late](2027-01-02-bug-modification-enters-late.md) | A modification could complete a subprocess that had never been entered |
| [moved-timer-id](2027-01-02-bug-moved-timer-id.md) | No event of a moved timer showed its request's id |
| [multi-instance-skips-items](2027-01-02-bug-multi-instance-skips-items.md) | A multi-instance activity completed with eight of ten items never run |
| [new-flow-floods-log](2027-01-02-bug-new-flow-floods-log.md) | The first costly starts of a process delayed a bystander, and sometimes had it refused |
| [old-offer-silences-wait](2027-01-02-bug-old-offer-silences-wait.md) | After `recover`, a non-interrupting event could miss all later messages |
| [older-message-hidden](2027-01-02-bug-older-message-hidden.md) | The deletion of a message hid an older one that was still alive |
| [one-timer-a-batch](2027-01-02-bug-one-timer-a-batch.md) | On a slow or cold node, each batch fired one timer |
| [openapi-omits-roles](2027-01-02-bug-openapi-omits-roles.md) | The OpenAPI document showed four routes as open that need a token |
| [opening-not-counted](2027-01-02-bug-opening-not-counted.md) | A node that had just started took more than 7 s to give up a write |
| [orders-without-actor](2027-01-02-bug-orders-without-actor.md) | Some of an operator's orders were recorded under nobody's name |
| [orphan-cannot-be-cancelled](2027-01-02-bug-orphan-cannot-be-cancelled.md) | After `recover`, nobody could cancel a child whose call was lost |
| [outbox-window-stalls](2027-01-02-bug-outbox-window-stalls.md) | Offers that waited at barriers blocked the envelopes that would have released them |
| [overdue-look-fills-step](2027-01-02-bug-overdue-look-fills-step.md) | An instance with a loop and a very long backlog paused for ever |
| [overdue-timers-reordered](2027-01-02-bug-overdue-timers-reordered.md) | After an outage or a suspension, a later timer beat and cancelled earlier ones |
| [oversized-reply](2027-01-02-bug-oversized-reply.md) | A wide instance could be read only through its leader's node |
| [parses-wait-for-all-shards](2027-01-02-bug-parses-wait-for-all-shards.md) | A shard's timers waited for the parses of all the node's other shards |
| [partial-answer-succeeds](2027-01-02-bug-partial-answer-succeeds.md) | Five commands gave a partial answer and exited with 0 |
| [passing-read-error](2027-01-02-bug-passing-read-error.md) | A read error that passed made a node give up the only copy of a shard |
| [peer-handshakes-unbounded](2027-01-02-bug-peer-handshakes-unbounded.md) | Strangers on the peer port exhausted a node's memory and made its timers late |
| [phantom-bytes](2027-01-02-bug-phantom-bytes.md) | A stranger without a token had honest clients' connections closed |
| [polled-types-unbounded](2027-01-02-bug-polled-types-unbounded.md) | Polls for ever new job types left any number of them on the control loop |
| [position-understates](2027-01-02-bug-position-understates.md) | A search's items reflected more than its position said |
| [postponed-lateness-unseen](2027-01-02-bug-postponed-lateness-unseen.md) | The metrics showed neither postponed steps nor the deadlines that waited behind them |
| [previews-fill-control-loop](2027-01-02-bug-previews-fill-control-loop.md) | Previews of starts could fill a node's control loop, and refused starts that would have fitted |
| [proposed-seal-vouches](2027-01-02-bug-proposed-seal-vouches.md) | A leader told a wiped replica that its shard was new while the seal was on its way, and the shard forgot its writes |
| [provider-outage-misjudged](2027-01-02-bug-provider-outage-misjudged.md) | An outage of the OIDC provider gave the wrong status |
| [queues-partial](2027-01-02-bug-queues-partial.md) | `millrace queues --json` gave a partial answer as a whole one |
| [read-ahead-starves](2027-01-02-bug-read-ahead-starves.md) | Reading ahead took half a core, and starts were refused 10 s before a storm |
| [ready-before-a-tick](2027-01-02-bug-ready-before-a-tick.md) | A node that had only just become ready failed its probe during an election |
| [recover-forks-catalog](2027-01-02-bug-recover-forks-catalog.md) | After `recover` on the catalog, a new deployment was acknowledged and never took effect |
| [recover-leaves-no-leader](2027-01-02-bug-recover-leaves-no-leader.md) | An accepted order can leave the catalog without a leader |
| [recover-leaves-shards-ahead](2027-01-02-bug-recover-leaves-shards-ahead.md) | After the catalog had lost changes, a shard that had logged them ignored later ones |
| [recover-mutes-signals](2027-01-02-bug-recover-mutes-signals.md) | After `recover` on a shard, new signals and messages missed open waits |
| [recover-never-ends](2027-01-02-bug-recover-never-ends.md) | `recover` reported success, but could not revive a shard that had moved and lost every copy |
| [recover-overwrites-backup](2027-01-02-bug-recover-overwrites-backup.md) | `recover` overwrote the latest backup with what was left after the loss |
| [recover-reuses-definition-keys](2027-01-02-bug-recover-reuses-definition-keys.md) | A recovered catalog gave the key of a lost definition to another |
| [recover-strands-absent-nodes](2027-01-02-bug-recover-strands-absent-nodes.md) | Recovering the catalog out of reach of other nodes could cost their shards |
| [recover-without-catalog](2027-01-02-bug-recover-without-catalog.md) | A shard that was recovered while the catalog was down acknowledged signals that missed waits |
| [refusals-after-outage](2027-01-02-bug-refusals-after-outage.md) | Starts were refused for 2 s after an outage had ended |
| [repair-loses-message](2027-01-02-bug-repair-loses-message.md) | A migration or a modification that opened a wait again lost the message on its way to that wait |
| [repeated-offer-expires](2027-01-02-bug-repeated-offer-expires.md) | After `recover`, a message whose offer was repeated could expire early |
| [replay-panics-on-damage](2027-01-02-bug-replay-panics-on-damage.md) | Replaying a damaged journal could panic |
| [request-hides-missed-message](2027-01-02-bug-request-hides-missed-message.md) | A timer beat an acknowledged message, and the journal did not say so |
| [restart-refuses](2027-01-02-bug-restart-refuses.md) | A restarted node refused calls for a moment, where a rolling restart is promised to show no error |
| [restore-newest-first](2027-01-02-bug-restore-newest-first.md) | After a restore, a search for the newest instances never reached what the backup held |
| [restore-reuses-keys](2027-01-02-bug-restore-reuses-keys.md) | A restored cluster handed out keys again that had been used after the backup |
| [reused-wait-halts](2027-01-02-bug-reused-wait-halts.md) | After `recover`, the closing of a message wait could halt the shard of its key |
| [reused-wait-id-holds-mailbox](2027-01-02-bug-reused-wait-id-holds-mailbox.md) | After `recover`, a wait with the id of a forgotten one could stop its mailbox |
| [revoked-token-finishes-request](2027-01-02-bug-revoked-token-finishes-request.md) | A request could take effect 30 s after its token was revoked |
| [room-for-inbox-unforeseen](2027-01-02-bug-room-for-inbox-unforeseen.md) | A request to an overfull instance was acknowledged before a wait that it led to |
| [route-stuck-on-slow-node](2027-01-02-bug-route-stuck-on-slow-node.md) | A healthy node kept sending its calls to a former leader behind a slow and lossy link |
| [search-by-spelling](2027-01-02-bug-search-by-spelling.md) | A filter on a variable compared how the JSON was spelled, so searches and batch operations missed equal values |
| [search-walks-skipped-keys](2027-01-02-bug-search-walks-skipped-keys.md) | After `millrace recover`, every search went through a billion keys that did not exist |
| [second-child-ignored](2027-01-02-bug-second-child-ignored.md) | After `recover`, a parent could wait for ever for a child that had been replaced |
| [seeds-found-second-cluster](2027-01-02-bug-seeds-found-second-cluster.md) | Wiped seed nodes founded a second cluster beside their own |
| [setback-overwrites-backup](2027-01-02-bug-setback-overwrites-backup.md) | After all disks are set back, a backup could take the folder of an earlier one |
| [short-dedup-window](2027-01-02-bug-short-dedup-window.md) | With a short dedup window, a node's own retry made one call take effect twice |
| [shorter-repeat-acknowledges-early](2027-01-02-bug-shorter-repeat-acknowledges-early.md) | After `recover`, a message that a repeated offer left out could be acknowledged early |
| [sign-in-starved](2027-01-02-bug-sign-in-starved.md) | A stranger kept everybody from signing in to the console |
| [signal-overtaken](2027-01-02-bug-signal-overtaken.md) | Requests that were sent after a signal's acknowledgement overtook its deliveries |
| [signal-reaches-own-start](2027-01-02-bug-signal-reaches-own-start.md) | A signal reached the wait of the instance that it had started |
| [signal-start-split-off](2027-01-02-bug-signal-start-split-off.md) | After a split, a signal was acknowledged before the instance that it had started was waiting |
| [signal-twice-after-split](2027-01-02-bug-signal-twice-after-split.md) | After a split, a signal reached the instance that it had just started |
| [slow-disk-no-leader](2027-01-02-bug-slow-disk-no-leader.md) | With one replica dead, a slow disk kept the other two from electing a leader |
| [slow-link-unknown-starts](2027-01-02-bug-slow-link-unknown-starts.md) | Starts through healthy nodes failed while a leader's links slowed down |
| [slow-pair-no-leader](2027-01-02-bug-slow-pair-no-leader.md) | Two sound replicas that were 300 ms apart never elected a leader |
| [slow-pair-no-time](2027-01-02-bug-slow-pair-no-time.md) | Two replicas that were 750 ms apart passed the lead to and fro, and fired no timer |
| [slow-refusals](2027-01-02-bug-slow-refusals.md) | Under overload, some refusals took seconds |
| [sorted-pages-skip](2027-01-02-bug-sorted-pages-skip.md) | Sorted pages skipped and repeated items, and long values were not sorted |
| [stale-subscription-hides-message](2027-01-02-bug-stale-subscription-hides-message.md) | A stale subscription of a migrated instance kept a message from other instances |
| [start-overtakes-buffered](2027-01-02-bug-start-overtakes-buffered.md) | An instance took a message that was older than the one which had started it |
| [statistics-evict-themselves](2027-01-02-bug-statistics-evict-themselves.md) | The statistics of an instance with a very long journal closed the connection with no answer |
| [strangers-connections](2027-01-02-bug-strangers-connections.md) | Strangers' connections took memory that no budget bounded |
| [stream-flood](2027-01-02-bug-stream-flood.md) | A flood of searches or polls on the stream stopped the cluster |
| [stuck-backup-blocks-stop](2027-01-02-bug-stuck-backup-blocks-stop.md) | Backup storage that hung kept a node from stopping |
| [stuttering-far-leader](2027-01-02-bug-stuttering-far-leader.md) | A leader that stuttered behind slow links gave up the lead too late |
| [subprocess-outlives-terminate](2027-01-02-bug-subprocess-outlives-terminate.md) | An event subprocess started after a terminate end event |
| [termination-never-ends](2027-01-02-bug-termination-never-ends.md) | A termination never ended beside a canceling listener and a token at a join |
| [thrown-id-taken](2027-01-02-bug-thrown-id-taken.md) | A client's signal id could suppress a signal that an instance throws |
| [thrown-signals-reread](2027-01-02-bug-thrown-signals-reread.md) | A step that threw signals with large variables took twenty times an entry's budget |
| [timer-message-signal](2027-01-02-bug-timer-message-signal.md) | Behind a wait that a timer opened, a signal overtakes an acknowledged message |
| [timers-wrong-day](2027-01-02-bug-timers-wrong-day.md) | The cron weekday `0/1` matched only Sundays, and a moved cycle ignored the move |
| [token-joins-last-line](2027-01-02-bug-token-joins-last-line.md) | A new token spoiled the one before it |
| [true-disk-after-older-copy](2027-01-02-bug-true-disk-after-older-copy.md) | A true disk that was put back after a reboot on an older copy was rejected |
| [trusted-log-damaged-end](2027-01-02-bug-trusted-log-damaged-end.md) | Under `--trust-disks`, damage to the last batch of a log lost an acknowledged write |
| [twin-correlation-unknown](2027-01-02-bug-twin-correlation-unknown.md) | A correlation that was sent twice at once got 504 with every shard live |
| [two-damaged-ends](2027-01-02-bug-two-damaged-ends.md) | Two logs whose ends were both damaged in a reboot forgot what only they had |
| [unacknowledged-wait](2027-01-02-bug-unacknowledged-wait.md) | A message for a wait whose request is not acknowledged yet can be overtaken |
| [unknown-subcommand-succeeds](2027-01-02-bug-unknown-subcommand-succeeds.md) | `millrace batch stop 5` did nothing and exited with 0 |
| [unmetered-steps](2027-01-02-bug-unmetered-steps.md) | Fixed mappings, cron searches and FEEL literals were hardly charged, and made other processes' timers late |
| [unreadable-small-file](2027-01-02-bug-unreadable-small-file.md) | A bad sector under one small file needed an operator |
| [versions-share](2027-01-02-bug-versions-share.md) | A process got a share of its shard for each of its versions |
| [very-busy-name-waits](2027-01-02-bug-very-busy-name-waits.md) | While the shard of a very busy signal name was down, other shards did not deliver it |
| [vote-for-a-lost-log](2027-01-02-bug-vote-for-a-lost-log.md) | A candidate asked for votes with a log that it could still lose |
| [wait-names-wrong-cause](2027-01-02-bug-wait-names-wrong-cause.md) | A replica said that it waited to hear from two nodes that were both answering |
| [withdrawn-key](2027-01-02-bug-withdrawn-key.md) | A token of a withdrawn signing key stayed valid |
| [writer-resumes-erasure](2027-01-02-bug-writer-resumes-erasure.md) | The role `write` could erase instances by resuming an admin's suspended erasure |
| [wrong-clock-backups](2027-01-02-bug-wrong-clock-backups.md) | One wrong clock made the cluster take full backups without pause |
| [wrong-clock-expires](2027-01-02-bug-wrong-clock-expires.md) | With one wrong clock and one node down, live messages read as expired |
| [wrong-clock-expressions](2027-01-02-bug-wrong-clock-expressions.md) | Expressions and decisions that a client evaluated used one node's own clock |
