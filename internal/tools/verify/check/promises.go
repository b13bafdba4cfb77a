package check

import "github.com/millrace-io/millrace/internal/tools/verify/record"

// A rule is one clause of a promise. ../README.md explains each under its name.
type rule struct {
	name  string
	apply func(*history, *tally)
}

// These are the promises that not every run can examine.
const (
	// disks needs a disk or a machine to be harmed.
	disks = "P8"
	// readiness needs /readyz to be watched, which only the aimed schedule does.
	readiness = "Readiness"
)

// needNoJournals lists the rules that can judge a record whose audit was abandoned.
// The others would take every write for lost.
var needNoJournals = []string{
	"outcome-well-formed", "failover-ridden-out", "answer-within-7s", "comes-to-rest", "can-be-read-back",
	"recovers-unaided", "node-keeps-running", "waiting-says-why", "disks-back-end-wait", "reboot-beside-dead-goes-on",
	"no-false-alarm", "ready-does-not-blink",
}

var promises = []struct {
	id, title string
	rules     []rule
}{
	{"Outcomes", "Three outcomes", []rule{
		{"outcome-well-formed", wellFormedOutcomes},
		{"refused-stores-nothing", refusalsStoreNothing},
		{"nothing-made-up", nothingIsMadeUp},
		{"active-instance-answers", activeInstancesAnswer},
		{"failover-ridden-out", leaderChangesAreRiddenOut},
		{"only-starts-shed", onlyStartsAreShed},
		{"answer-within-7s", nodesGiveUpInTime},
		{"comes-to-rest", workComesToRest},
		{"can-be-read-back", clusterCanBeReadBack},
	}},
	{"P1", "Exactly once", []rule{
		{"acknowledged-durable", acknowledgedIsDurable},
		{"never-twice", nothingHappensTwice},
		{"repeat-same-answer", repeatsGetTheFirstAnswer},
		{"reused-id-refused", reusedIDsAreRefused},
		{"event-carries-id", eventsCarryTheirRequest},
		{"listing-exact", listingsAreExact},
		{"first-result-wins", firstResultWins},
		{"business-id-exclusive", businessIDsAreExclusive},
		{"stored-start-not-hidden", overloadHidesNoStoredStart},
		{"repeat-renews-message", repeatsRenewExpiredMessages},
		{"batch-changes-each-once", batchesChangeEachInstanceOnce},
		{"batch-ends-with-true-count", batchesEndWithATrueCount},
	}},
	{"P2", "Messages", []rule{
		{"message-meets-wait", prompted(record.MessageReceived)},
		{"one-taker-a-process", oneTakerPerProcess},
		{"taker-gets-message", receiversGetTheirMessages},
		{"expired-reaches-nobody", expiredMessagesReachNoLaterWait},
		{"message-order", messagesKeepTheirOrder},
		{"message-starts", messagesStartInstances},
		{"message-start-exclusive", messageStartsAreExclusive},
		{"direct-waits-for-catch", directMessagesWaitForTheirCatch},
		{"ended-refuses-message", endedInstancesRefuseMessages},
		{"message-status", messageStatusesAreTrue},
		{"status-is-final", statusesAreFinal},
		{"message-beats-deadline", messagesBeatDeadlines},
		{"missed-only-if-unanswered", onlyUnansweredWaitsMayMiss},
		{"busy-key-loses-nothing", loopsTakeEveryMessage},
	}},
	{"P3", "Signals", []rule{
		{"signal-meets-wait", prompted(record.SignalReceived)},
		{"wait-open-when-acknowledged", waitsOpenBeforeTheirAcknowledgement},
		{"signal-reaches-owed", signalsReachThoseOwed},
		{"signal-not-overtaken", nothingOvertakesSignals},
		{"signal-spares-latecomers", signalsReachNoLaterWait},
		{"signal-within-5s", signalsArePrompt},
		{"dead-shard-means-unknown", deadShardsLeaveSignalsUnknown},
		{"dead-shard-refuses-nothing", deadShardsRefuseNoSignal},
		{"live-shards-deliver", liveShardsDeliverAnyway},
		{"live-shards-keep-pace", liveShardsKeepPace},
		{"signal-status", signalStatusesAreTrue},
		{"signal-starts-once", signalsStartEachProcessOnce},
		{"throw-broadcast-once", thrownSignalsAreBroadcastOnce},
	}},
	{"P4", "Journals", []rule{
		{"versions-contiguous", versionsAreContiguous},
		{"entries-never-change", entriesNeverChange},
		{"reads-linearizable", readsAreLinearizable},
		{"fold-gives-state", foldingGivesTheState},
	}},
	{"P5", "Timers", []rule{
		{"timer-once-unless-cancelled", prompted(record.TimerFired)},
		{"timer-due-as-asked", timersAreDueWhenAsked},
		{"timer-never-early", timersAreNeverEarly},
		{"time-not-dragged", shardTimeIsNotDragged},
		{"timer-within-5s", timersArePunctual},
		{"timer-fires-in-the-end", timersFireInTheEnd},
		{"timer-start-once", timersStartOnceATurn},
		{"timer-start-never-early", timerStartsAreNeverEarly},
		{"timer-start-within-5s", timerStartsArePunctual},
		{"timer-start-replaced", newVersionsReplaceTimers},
	}},
	{"P6", "Views", []rule{
		{"view-matches-version", viewsMatchTheirVersion},
		{"view-never-goes-back", neverGoesBack(record.FromView)},
		{"search-never-goes-back", neverGoesBack(record.FromSearch)},
		{"view-waits-for-version", viewsWaitWhenAsked},
		{"view-catches-up", viewsCatchUp},
		{"search-linearizable", searchesAreLinearizable},
		{"search-finds-all-once", searchesFindAllOnce},
		{"count-exact", countsAreExact},
		{"count-never-falls", countsNeverFall},
		{"position-never-falls", positionsNeverFall},
		{"position-waited-for", answersWaitForTheirPosition},
		{"missing-shards-named", missingShardsAreNamed},
		{"every-shard-answers", everyShardAnswersInTheEnd},
		{"feed-once-in-order", feedGivesEachEventOnce},
		{"feed-complete", feedIsComplete},
		{"definitions-never-go-back", definitionsNeverGoBack},
		{"definitions-name-position", definitionSearchesNameAPosition},
	}},
	{"P7", "Overload", []rule{
		{"accepted-start-kept", acceptedStartsAreKept},
		{"shed-start-costs-nothing", shedStartsCostNothing},
		{"live-work-goes-on", liveWorkGoesOn},
	}},
	{disks, "Disks", []rule{
		{"recovers-unaided", nodesRecoverUnaided},
		{"node-keeps-running", nodesKeepRunning},
		{"writes-outlive-disks", writesOutliveDisks},
		{"returned-node-answers-truly", returnedNodesAnswerTruly},
		{"waiting-says-why", waitingShardsSayWhy},
		{"disks-back-end-wait", disksPutBackEndTheWait},
		{"reboot-beside-dead-goes-on", rebootsGoOnBesideADeadNode},
	}},
	{"P9", "Placement", []rule{
		{"replicas-apart", replicasAreApart},
		{"ids-spread", sequentialIDsSpread},
	}},
	{readiness, "What /readyz says", []rule{
		{"no-false-alarm", noFalseAlarmOfLoss},
		{"ready-does-not-blink", readinessDoesNotBlink},
	}},
	{"Jobs", "Handing out", []rule{
		{"job-handed-out", jobsAreHandedOut},
		{"job-committed-first", leasedJobsAreCommitted},
		{"lease-exclusive", leasesAreExclusive},
		{"rate-kept", ratesAreKept},
		{"former-token-refused", formerTokensAreRefused},
		{"back-off-kept", backOffsAreKept},
		{"result-meets-job", prompted(record.JobCompleted)},
	}},
	{"Calls", "Child instances", []rule{
		{"call-starts-one-child", callsStartOneChild},
		{"child-has-its-call", childrenHaveTheirOwnCall},
		{"result-meets-call", prompted(record.ChildCompleted)},
		{"result-reaches-parent", resultsReachTheParent},
		{"error-reaches-parent", errorsReachTheParent},
		{"no-child-left-behind", noChildIsLeftBehind},
		{"only-call-ends-child", onlyItsCallTerminatesAChild},
	}},
	{"Deployments", "New versions", []rule{
		{"start-gets-latest", startsGetTheLatestVersion},
		{"deployed-never-404", deployedProcessesAreFound},
		{"instance-keeps-version", instancesKeepTheirVersion},
		{"message-starts-deployed", startsWhatIsDeployed(record.Publish)},
		{"signal-starts-deployed", startsWhatIsDeployed(record.Signal)},
	}},
}
