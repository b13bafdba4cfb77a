package process

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

type holding bool

func (h holding) Holds(*Instance) bool { return bool(h) }
func (holding) Retry(*Instance)        {}

func TestAQuarantineMayBeginAndEndAtAnyInput(t *testing.T) {
	t.Parallel()
	stopped := 0
	for seed := range short.Seeds(1000) {
		d := dice{rand.New(rand.NewPCG(seed, 11))}
		model := sketch(t, bpmntest.Random{Shape: seed, Trim: seed, Calls: "q", Crowded: seed%2 == 0, Loops: seed%4 < 2, Recent: seed%3 == 0}.Sketch())
		a := newArm(t, []*bpmn.Process{model, model}, 0, nil)
		a.quarantine = holding(seed%5 == 0)
		a.step(func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
			step, refusal := r.Start(inst, testDefinition, c, &api.Start{Variables: []byte(`{"a":"x","b":"j","c":"PT1S","d":false}`)})
			return inst, step, refusal
		})
		a.advanceBy(math.MaxInt)
		for n := 0; n < 40 && a.live.State == api.State_ACTIVE; n++ {
			isHeld := d.IntN(3) == 0
			a.quarantine = holding(isHeld)
			before := len(a.trace)
			a.draw(d.Uint64(), before)
			a.advanceBy(math.MaxInt)
			events := strings.Join(a.trace[before:], "")
			stopped += strings.Count(events, enginePanic)
			if isHeld {
				require.NotRegexp(t, "CHILD_REQUESTED|DECISION_REQUESTED|SIGNAL_THROWN", events, "seed %d", seed)
			}
		}
		require.NoError(t, a.replayed.Replay(a.journal), "seed %d", seed)
		require.True(t, bytes.Equal(a.live.Snapshot(), a.replayed.Snapshot()), "seed %d: the journal folds to another state", seed)
	}
	require.Positive(t, stopped)
}
