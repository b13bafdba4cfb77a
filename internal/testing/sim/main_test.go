package sim

import (
	"os"
	"testing"

	"github.com/millrace-io/millrace/internal/testing/spread"
)

func TestMain(m *testing.M) {
	os.Exit(spread.Main(m, spread.Plan{
		Longest: []string{
			"TestALargeClusterCostsANodeNoMoreThanASmallOne", "TestALoadedNodeSendsNoMoreInALargeCluster",
			"TestRareEventsCostANodeABoundedAmount", "TestOnASoundNetworkTheWaitForTheTimeHidesBehindTheCommit",
			"TestABackupIsConsistentWhileEnvelopesCrossRelaysAndLanes", "TestAMoveMayCopyForOverAnHour",
			"TestWhatSilencesABusyLeaderOnlyBrieflyCausesNoElection", "TestAFreeJobAndAWaitingWorkerMeetWithinABound",
			"TestNearlyFullLinksBearAFewLostFrames", "TestFollowersReplaceADelayedLeaderInTime",
			"TestReadersOfTheFeedKeepTheirRateBesideADeadCell",
		},
		Parts: []spread.Parts{
			{Test: "TestSeedsWithMoves", Count: 64},
			{Test: "TestSeedsWithRelays", Count: 32},
			{Test: "TestSeedsWithArbiters", Count: 16},
			{Test: "TestSeedsWithRepairs", Count: 16},
			{Test: "TestSeedsWithFences", Count: 16},
			{Test: "TestSeedsWithSlowLinks", Count: 8},
			{Test: "TestSeedsWithSlowRelays", Count: 8},
			{Test: "TestSeedsWithStartEvents", Count: 16},
			{Test: "TestSeedsWithAnAcceptedLoss", Count: 16},
			{Test: "TestSeedsOfALoneFounderWithDamage", Count: 16},
			{Test: "TestASeedGivesTheSameRunEveryTime", Count: 16},
			{Test: "TestCallTrees", Count: 32},
			{Test: "TestCallTreesWithMoves", Count: 16},
			{Test: "TestRandomModels", Count: 16},
			{Test: "TestRandomModelsWithMoves", Count: 16},
			{Test: "TestRaces", Count: 16},
			{Test: "TestRacesWithMoves", Count: 8},
			{Test: "TestDecisions", Count: 8},
			{Test: "TestABackupUnderLoadRestoresEveryShipmentOnce", Count: 16},
			{Test: "TestSeeds", Count: 200},
		},
	}))
}
