package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A buyer calls a broker, which calls a payer. The payer needs one message, and then makes a further call.
var purchaseModels = []*api.Resource{
	sketched("buyer", "call: callActivity; call broker\nlate: boundaryEvent; on call; duration =patience\nstart -> call"),
	sketched("broker", "call: callActivity; call payer\nstart -> call"),
	sketched("payer", "paid: receiveTask; message paid =order\ncall: callActivity; call clerk\nstart -> paid -> call"),
	sketched("clerk", "file: task\nstart -> file"),
}

// Each message is acknowledged before its buyer starts. So a buyer's timer may fire only with a note in its tree.
func TestAMessageBeatsTheDeadlineOfACall(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(1, *seedCount/250)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := simulate(t, drawPlan(seed), logs(), func(w *world) {
				w.open()
				w.awaitReady()
				w.deploy(purchaseModels...)
				injectors := taskGroup{scheduler: &w.scheduler}
				injectors.spawn(func() { w.keepSpawning(&injectors, w.faultGap, func() { oneOf(w.rand, w.deck...).strike(w) }) })
				w.keepSpawning(&w.storyTasks, w.storyGap, w.purchase)
				w.must(w.eventually(time.Hour, injectors.idle), "a fault never ended")
				w.close()
			})
			require.Empty(t, w.failures, w.plan)
			require.Empty(t, judgePurchases(w.history.Instances), w.plan)
		})
	}
}

func (w *world) purchase() {
	order := w.fresh("order")
	published := w.command(&api.Request{Op: &api.Request_Publish{Publish: &api.Publish{Name: "paid", CorrelationKey: order, TimeToLive: lasting.Milliseconds()}}})
	w.must(published.Code == api.Code_OK, "a publication got %v", published)
	doc := fmt.Appendf(nil, `{"order":%q,"patience":"PT%.3fS"}`, order, w.millis(oneOf(w.rand, 200*time.Millisecond, 3*time.Second)).Seconds())
	w.command(&api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "buyer", Variables: doc}}})
}

func judgePurchases(instances []*record.Instance) (c violationList) {
	children := map[record.Key][]*record.Instance{}
	for _, in := range instances {
		for _, e := range eventsOf(in, "CALL_RECEIVED") {
			children[e.Key] = append(children[e.Key], in)
		}
	}
	var hasNote func(in *record.Instance) bool
	hasNote = func(in *record.Instance) bool {
		return len(eventsOf(in, mayBeMissed)) > 0 || slices.ContainsFunc(children[in.Key], hasNote)
	}
	for _, in := range instances {
		if in.Process == "buyer" {
			c.unless(len(eventsOf(in, "CHILD_COMPLETED")) == 1 || hasNote(in), "the timer of %d beat its message, and no journal says so", in.Key)
		}
	}
	return c
}
