package replay

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

var constants = regexp.MustCompile(`=(true|false|a = 1|b != 1|1|\[1, 2\])(?m:$|;)`)

// mutated changes a third of the conditions, mappings and collections of a sketch.
func mutated(r *rand.Rand, sketch string) string {
	other := map[string]string{"true": "false", "false": "true", "a = 1": "a != 1", "b != 1": "b = 1", "1": "2", "[1, 2]": "[1]"}
	return constants.ReplaceAllStringFunc(sketch, func(found string) string {
		if r.IntN(3) > 0 {
			return found
		}
		old := constants.FindStringSubmatch(found)[1]
		return "=" + other[old] + found[1+len(old):]
	})
}

// An observation is what a real engine shows of a call hierarchy.
type observation struct {
	path             map[string]int
	waits, variables []string
}

func (e *engine) observe(key rest.Key) observation {
	o := observation{path: map[string]int{}}
	for _, w := range e.waits(key) {
		o.waits = append(o.waits, fmt.Sprint(w.Kind, w.ElementID, w.Name, w.CorrelationKey, w.DueAt))
	}
	root := &Instance{Key: uint64(key)}
	require.NoError(e.t, e.source().Read(e.t.Context(), root))
	for _, inst := range append([]*Instance{root}, root.Children...) {
		for _, event := range inst.Events {
			if isOnPath(event) {
				o.path[inst.ProcessID+event.Type+event.ElementId]++
			}
		}
		var state struct{ Variables map[string]any }
		require.NoError(e.t, json.Unmarshal(e.must("GET", fmt.Sprint("/api/v1/instances/", inst.Key), ""), &state))
		o.variables = append(o.variables, fmt.Sprint(state.Variables))
	}
	slices.Sort(o.variables)
	return o
}

// A second engine runs the candidate for real, and gets the same requests for as long as it waits for the same things.
func TestVerdictsAgreeWithAnEngineThatRunsTheCandidate(t *testing.T) {
	for seed := range short.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 1))
			top := bpmntest.Random{Shape: seed, Trim: seed, Calls: "below"}.Sketch()
			below := bpmntest.Random{Shape: seed + 1e6, Trim: seed + 1e6}.Sketch()
			candidate := []*api.Resource{model("top", mutated(r, top)), model("below", mutated(r, below))}
			engines := []*engine{newEngine(t, model("top", top), model("below", below)), newEngine(t, candidate...)}
			variables := randomVariables(r, "a", "b", "c", "d")
			keys := []rest.Key{engines[0].start("top", "p", variables), engines[1].start("top", "p", variables)}
			var was, is observation
			for step := range uint64(25) {
				for i, e := range engines {
					if step > 0 {
						e.disturb(rand.New(rand.NewPCG(seed, step+1)), keys[i])
					}
					e.jump(130 * time.Millisecond)
				}
				was = engines[0].observe(keys[0])
				is = engines[1].observe(keys[1])
				if !maps.Equal(was.path, is.path) || !slices.Equal(was.waits, is.waits) {
					break
				}
			}
			report := engines[0].replay(engines[0].config(candidate...))
			truth := "different"
			switch {
			case !maps.Equal(was.path, is.path):
			case !slices.Equal(was.waits, is.waits):
				t.Skip("the requests would no longer be the same")
			case slices.Equal(was.variables, is.variables):
				truth = "same"
			}
			t.Log("truth:", truth, "replay:", outline(report))
			if truth == "same" {
				require.Equal(t, "1 same", outline(report))
			} else {
				require.Equal(t, 1, report.Different, outline(report))
			}
		})
	}
}
