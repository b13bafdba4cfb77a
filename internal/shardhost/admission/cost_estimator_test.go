package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// A pacedEnv has nothing but a pace.
type pacedEnv struct {
	replica.Env
	pace flow.Pace
}

func (e pacedEnv) Pace() flow.Pace { return e.pace }

func TestAFewCostlyInstancesDoNotSetAForecast(t *testing.T) {
	var f forecast
	for n := range 30 {
		f.learn([]int64{1_000_000, 100, 100, 100}[n%4], time.Second)
		require.Zero(t, f.work)
		require.Zero(t, f.takes)
	}
}

func TestStepsThatTheMeterOverratesAreWeighedByTheirTime(t *testing.T) {
	estimator := costEstimator{leader: &term.Term{Replica: &term.Replica{Env: pacedEnv{pace: flow.Pace{Assured: 50_000_000, Rivals: 1}}}}}
	var f forecast
	f.learn(2_000_000, 7*time.Millisecond)
	each, _ := estimator.timeFor(f.early)
	require.Equal(t, 14*time.Millisecond, each)
}
