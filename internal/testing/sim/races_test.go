package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A race is a client that acts as soon as it reads that a timer has opened a wait, and again after each reply.
// No reply was held for that wait, so the client may be ahead of the wait's news all the way.
type race struct {
	process, model string
	// act sends the requests, and returns the inputs that the journal must come to show, in order.
	act func(r racer) []string
}

// A racer is the client of one instance.
type racer struct {
	*world
	key uint64
	box string
}

const racesBegin = "nap: intermediateCatchEvent; duration =duration(nap)\nstart -> nap\n"

// Only the clocks order a message whose wait has had no answer. Under faults they can be this uncertain.
const clockUncertainty = 2 * time.Second

var races = []race{
	{"recalled", `
pack: serviceTask; job pack
recall: boundaryEvent; on pack; message recall =box
nap -> pack -> end
recall -> end`, func(r racer) []string {
		job := r.jobOf(r.key)
		recall := r.publish("recall", r.box)
		result := r.command(completionOf(job))
		r.must(result.Code == api.Code_NOT_FOUND, "after the recall of instance %d, its job's result got %v", r.key, result)
		return []string{recall}
	}},
	// While its wait is cut off, the reminder closes one wait after another.
	{"reminded", `
read: receiveTask; message letter =box
remind: boundaryEvent; on read; duration PT3S
nap -> read -> read
remind -> read`, func(r racer) (sent []string) {
		for range 3 {
			sent = append(sent, r.publish("letter", r.box))
			r.sleep(oneOf(r.rand, 0, r.between(0, 4*time.Second)))
		}
		return sent
	}},
	{"chained", `
paid: receiveTask; message paid =box
packed: receiveTask; message packed =box+"-b"
hear: intermediateCatchEvent; signal =box+"-c"
shipped: receiveTask; message shipped =box+"-d"
nap -> paid -> packed -> hear -> shipped`, func(r racer) []string {
		return []string{r.publish("paid", r.box), r.publish("packed", r.box+"-b"), r.tell(broadcastOf(r.box+"-c", nil)), r.publish("shipped", r.box+"-d")}
	}},
	// The alarm never comes. Its wait only shows the client that the call has been made.
	{"called", `
alarm: boundaryEvent; on call; message alarm =box+"-c"
call: callActivity; call payee
packed: receiveTask; message packed =box+"-b"
nap -> call -> packed
alarm -> end`, func(r racer) []string {
		r.publish("paid", r.box)
		return []string{r.publish("packed", r.box+"-b")}
	}},
	{"called-off", `
call: callActivity; call payee
recall: boundaryEvent; on call; message recall =box+"-b"
nap -> call -> end
recall -> end`, func(r racer) []string {
		recall := r.publish("recall", r.box+"-b")
		r.sleep(clockUncertainty)
		r.publish("paid", r.box)
		return []string{recall}
	}},
	// Its children spread over the shards.
	{"gathered", `
call: callActivity; call payee propagateAllChildVariables false; each box =[box+"-1", box+"-2", box+"-3"]
alarm: boundaryEvent; on call; non-interrupting; message alarm =box
packed: receiveTask; message packed =box
nap -> call -> packed
alarm -> end`, func(r racer) []string {
		for _, item := range []string{"-2", "-3", "-1"} {
			r.publish("paid", r.box+item)
		}
		return []string{r.publish("packed", r.box)}
	}},
	{"shelved", `
paid: receiveTask; message paid =box
packed: receiveTask; message packed =box+"-b"
pack: serviceTask; job pack
nap -> paid -> packed
nap -> pack`, func(r racer) []string {
		job := r.jobOf(r.key)
		sent := []string{r.publish("paid", r.box)}
		r.tell(suspension(r.key, false))
		sent = append(sent, r.publish("packed", r.box+"-b"))
		r.sleep(clockUncertainty)
		sent = append(sent, r.tell(completionOf(job)))
		r.tell(suspension(r.key, true))
		r.must(r.countEvents(record.Key(r.key), record.InstanceCompleted) == 1, "instance %d was resumed, and has not taken its inputs", r.key)
		return sent
	}},
}

// tell has a request acknowledged, and returns its id.
func (r racer) tell(req *api.Request) string {
	req.RequestId = r.fresh("id")
	r.sendUntilAnswered(req, r.nodes...)
	return req.RequestId
}

func (r racer) publish(name, box string) string { return r.tell(publication(name, box, 0)) }

// inputs returns the request ids of the inputs that the instance has taken, and its journal as text.
func (r racer) inputs() (ids []string, journal string) {
	var text strings.Builder
	_, events := r.journal(record.Key(r.key))
	for _, e := range events {
		if e.Type == record.MessageReceived || e.Type == record.SignalReceived || e.Type == record.JobCompleted {
			ids = append(ids, e.RequestID)
		}
		if !strings.HasPrefix(e.Type, "ELEMENT_") {
			fmt.Fprintln(&text, e.Time, e.Type, e.Element, e.RequestID)
		}
	}
	return ids, text.String()
}

func (w *world) runRace(c race) {
	r := racer{world: w, box: w.fresh("box")}
	nap := w.millis(3 * time.Second)
	r.key = w.startWith(c.process, fmt.Sprintf(`{"box":%q,"nap":"PT%.3fS"}`, r.box, nap.Seconds()))
	for pause := nap; w.countEvents(record.Key(r.key), record.MessageWaitOpened) == 0; pause = 20 * time.Millisecond {
		w.sleep(pause)
	}
	sent := c.act(r)
	w.eventually(3*time.Minute, func() bool {
		w.sleep(time.Second)
		taken, _ := r.inputs()
		return len(taken) >= len(sent)
	})
	taken, journal := r.inputs()
	w.must(slices.Equal(taken, sent), "instance %d of %s, with %s, took %q of %q:\n%.3000s", r.key, c.process, r.box, taken, sent, journal)
	w.cancelInstance(r.key)
}

func TestRaces(t *testing.T) {
	t.Parallel()
	runRaces(t, drawPlan, max(1, *seedCount/10))
}

func TestRacesWithMoves(t *testing.T) {
	t.Parallel()
	runRaces(t, drawMovingPlan, max(1, *seedCount/25))
}

func runRaces(t *testing.T, draw func(seed uint64) plan, count uint64) {
	name := t.Name()
	for _, seed := range seeds(count) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := simulate(t, draw(seed), logs(), func(w *world) {
				w.open()
				w.deploy(sketched("payee", "paid: receiveTask; message paid =box\nstart -> paid"))
				for _, c := range races {
					w.deploy(sketched(c.process, racesBegin+strings.TrimSpace(c.model)))
				}
				injectors := taskGroup{scheduler: &w.scheduler}
				injectors.spawn(func() { w.keepSpawning(&injectors, w.faultGap, func() { oneOf(w.rand, w.deck...).strike(w) }) })
				w.keepSpawning(&w.storyTasks, w.storyGap, func() { w.runRace(oneOf(w.rand, races...)) })
				w.must(w.eventually(time.Hour, injectors.idle), "a fault never ended")
				w.must(w.eventually(time.Hour, w.storyTasks.idle), "a race never ended")
				w.close()
			})
			require.Empty(t, w.failures, "%s\nreplay: go test ./internal/testing/sim -run %s$ -seed %d -log -v", w.plan, name, seed)
		})
	}
}
