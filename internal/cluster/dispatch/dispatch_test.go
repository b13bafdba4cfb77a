package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// Every tick walks all job types on the control loop, and a client chooses their names.
func TestPollsForEverNewJobTypesLeaveABoundedNumberBehind(t *testing.T) {
	l := new(looptest.Manual)
	alone := new(catalog.Map).With(catalog.Found(1, []*record.Member{{PeerAddress: "node", Cores: 1}}))
	d := New(Config{Self: 1, Runtime: l, Loop: l, Mesh: new(mesh.Mesh), Map: func() *catalog.Map { return alone }})
	d.Activate(t.Context(), &api.ActivateJobs{Type: "patient", RequestTimeout: time.Minute.Milliseconds()}, func(*api.Response) {
		t.Error("the patient worker's poll has ended")
	})
	for wave := range 8 {
		for i := range maxPolls - 1 {
			d.Activate(t.Context(), &api.ActivateJobs{Type: fmt.Sprint(wave, "-", i), RequestTimeout: -1}, func(response *api.Response) {
				require.Equal(t, api.Code_OK, response.Code)
			})
		}
		l.Advance(shortWait + tick)
		require.LessOrEqual(t, len(d.types), maxTypes)
		require.Len(t, d.types["patient"].polls, 1)
	}
}
