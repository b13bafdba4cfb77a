package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A quote asks for the fee that it was deployed with, and twice for the latest.
const quoteModel = `
own: businessRuleTask; with calledDecision decisionId fee resultVariable fee bindingType deployment
latest: businessRuleTask; with calledDecision decisionId fee resultVariable fee; each item =[1, 2]
start -> own -> latest -> end`

// feeFile's result has a uuid, so that replicas which drew differently would differ.
func feeFile(edition int) *api.Resource {
	return &api.Resource{Name: "fee.dmn", Content: dmntest.Sketch("fees", fmt.Sprintf("fee: ={edition: %d, reference: uuid()}", edition))}
}

// TestDecisions deploys a decision again and again under the faults of the seeds, while
// instances call it. Closing the run compares the replicas.
func TestDecisions(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(1, *seedCount/20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			q := quotes{editions: map[record.Key]int{}}
			w := simulate(t, drawPlan(seed), logs(), q.run)
			replay := fmt.Sprintf("%s\nreplay: go test ./internal/testing/sim -run Decisions -seed %d -log -v", w.plan, seed)
			require.Empty(t, w.failures, replay)
			require.Empty(t, q.judge(w.history.Instances), replay)
		})
	}
}

type quotes struct {
	*world
	// editions says which file has each version of the decision.
	editions        map[record.Key]int
	edited, started int
}

func (q *quotes) run(w *world) {
	q.world = w
	w.open()
	w.awaitReady()
	q.edit(sketched("quote", quoteModel))

	injectors := taskGroup{scheduler: &w.scheduler}
	injectors.spawn(func() { w.keepSpawning(&injectors, w.faultGap, func() { oneOf(w.rand, w.deck...).strike(w) }) })
	w.keepSpawning(&w.storyTasks, 2*w.storyGap, q.tell)
	w.must(w.eventually(time.Hour, injectors.idle), "a fault never ended")
	w.close()
}

func (q *quotes) edit(with ...*api.Resource) {
	q.edited++
	edition := q.edited
	q.editions[record.Key(q.deploy(append(with, feeFile(edition))...).Decisions[0].Key)] = edition
}

func (q *quotes) tell() {
	if q.chance(0.1) {
		q.edit()
		return
	}
	started := q.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "quote"}}})
	q.must(started.Code == api.Code_OK, "a start got %v", started)
	q.started++
}

func (q *quotes) judge(instances []*record.Instance) (c violationList) {
	seen := 0
	for _, in := range instances {
		if in.Process != "quote" {
			continue
		}
		seen++
		results := eventsOf(in, "DECISION_EVALUATED")
		last := in.Events[len(in.Events)-1].Type
		c.unless(len(results) == 3 && last == record.InstanceCompleted, "quote %d has %d results, and ends with %s", in.Key, len(results), last)
		for _, e := range results {
			var edition int
			_, err := fmt.Sscanf(string(e.Variables), `{"fee":{"edition":%d,"reference":"`, &edition)
			c.unless(err == nil && edition == q.editions[e.Key], "quote %d got %s from edition %d", in.Key, e.Variables, q.editions[e.Key])
			c.unless(e.Element != "own" || edition == 1, "quote %d was deployed with edition 1, and got %d", in.Key, edition)
		}
	}
	c.unless(seen == q.started && seen > 0, "%d quotes were started, and there are %d", q.started, seen)
	return c
}
