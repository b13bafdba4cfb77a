package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAPollThatGotNothingInOneTenantWaitsInAllAgain(t *testing.T) {
	d := newLoneDispatcher(new(looptest.Manual))
	d.Activate(t.Context(), &api.ActivateJobs{Type: "j", Tenants: []string{"a", "b"}}, func(*api.Response) {})
	served := d.types[api.Qualify("a", "j")]
	other := d.types[api.Qualify("b", "j")]
	p := served.polls[0]
	p.leaveOthers(served)
	other.idleAt = -2 * demandLife
	other.demand = nil
	d.tick()
	require.NotContains(t, d.types, other.jobType)

	d.rejoinOthers(p, served)
	require.Len(t, d.typeState(other.jobType).polls, 1)
}
