package replay

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

var seeds = flag.Uint64("seeds", 30, "how many random models to record and replay")

func randomVariables(r *rand.Rand, names ...string) string {
	text := ""
	for _, name := range names {
		text += fmt.Sprintf(`,%q: %s`, name, []string{"1", "2", "true", `"x"`, `"PT1S"`, "[1, 2]", `"<é>"`}[r.IntN(7)])
	}
	return "{" + text[1:] + "}"
}

// disturb gives an instance one random input, which the engine may refuse.
func (e *engine) disturb(r *rand.Rand, key rest.Key) {
	waits := e.waits(key)
	if len(waits) == 0 {
		return
	}
	w := waits[r.IntN(len(waits))]
	variables := randomVariables(r, []string{"a", "b", "c", "d"}[r.IntN(4)])
	switch n := r.IntN(60); {
	case n == 0:
		_, _ = e.try("POST", fmt.Sprintf("/v2/process-instances/%d/cancellation", key), `{}`)
	case n < 4:
		_, _ = e.try("PUT", fmt.Sprintf("/v2/element-instances/%d/variables", key), `{"variables": `+variables+`}`)
	case n < 9 && w.Kind == "JOB":
		_, _ = e.try("POST", fmt.Sprintf("/v2/jobs/%d/failure", w.Key), fmt.Sprintf(`{"retries": %d, "retryBackOff": %d}`, r.IntN(3), r.IntN(2)*500))
	case n < 16 && w.Kind == "JOB":
		_, _ = e.try("POST", fmt.Sprintf("/v2/jobs/%d/error", w.Key), fmt.Sprintf(`{"errorCode": %q, "variables": %s}`, "EF"[n%2:][:1], variables))
	default:
		_ = e.end(w, variables)
	}
}

func TestRandomInstancesAreTheSameUnderTheirOwnModels(t *testing.T) {
	for seed := range short.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			files := []*api.Resource{
				model("top", bpmntest.Random{Shape: seed, Trim: seed, Calls: "below", Recent: true}.Sketch()),
				model("below", bpmntest.Random{Shape: seed + 1e6, Trim: seed + 1e6}.Sketch()),
			}
			e := newEngine(t, files...)
			r := rand.New(rand.NewPCG(seed, 0))
			var keys []rest.Key
			for i := range 5 {
				keys = append(keys, e.start("top", fmt.Sprint("p", i), randomVariables(r, "a", "b", "c", "d")))
			}
			for range 100 {
				e.disturb(r, keys[r.IntN(len(keys))])
				if r.IntN(2) == 0 {
					e.jump(time.Duration(1+r.IntN(150)) * time.Millisecond)
				}
			}
			report := e.replay(e.config(files...))
			require.GreaterOrEqual(t, report.Replayed, len(keys))
			for _, g := range report.Groups {
				require.Equal(t, *undecided("top", "", noClusterVariables), g.Finding)
			}
			if !bytes.Contains(files[0].Content, []byte("camunda.vars")) {
				require.Equal(t, report.Replayed, report.Same)
			}
			t.Log(outline(report))
		})
	}
}
