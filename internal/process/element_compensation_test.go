package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

const trips = `trip: subProcess; each hotel =["fjord", "harbour"]; input guest ="nobody"
  room: subProcess; each guest =["Ada", "Bo"]
    greet: task; undo ungreet
    ungreet: serviceTask; job ungreet; handler
    room_start -> greet
  book: task; undo unbook
  unbook: serviceTask; job unbook; handler
  trip_start -> book -> room
car: subProcess; input plate ="X1"
  rent: task; undo return
  return: serviceTask; job return; handler
  car_start -> rent
think: serviceTask; job think
back: intermediateThrowEvent; compensate%s
start -> trip -> car -> think -> back`

func (h *harness) handlers() (seen []string) {
	for _, w := range h.jobs() {
		seen = append(seen, w.Name+string(w.token.fetch([]string{"guest", "hotel", "plate"}).JSON()))
	}
	return seen
}

func TestHandlersSeeTheVariablesOfTheirCompletedSubprocesses(t *testing.T) {
	ofTrip := []string{
		`unbook{"guest":"nobody","hotel":"fjord"}`, `ungreet{"guest":"Ada","hotel":"fjord"}`, `ungreet{"guest":"Bo","hotel":"fjord"}`,
		`unbook{"guest":"nobody","hotel":"harbour"}`, `ungreet{"guest":"Ada","hotel":"harbour"}`, `ungreet{"guest":"Bo","hotel":"harbour"}`,
	}
	ofCar := []string{`return{"hotel":"later","plate":"X1"}`}
	for activity, want := range map[string][]string{"": append(ofCar, ofTrip...), " trip": ofTrip, " car": ofCar} {
		for _, migrates := range []bool{false, true} {
			model := fmt.Sprintf(trips, activity)
			h, _ := started(t, model, `{"hotel":"other"}`)
			if migrates {
				h.targets = []*bpmn.Process{sketch(t, "new: task\nstart -> new\n"+model)}
				migration := &api.Migrate{DefinitionKey: 1}
				for _, id := range []string{"think", "trip", "room", "car", "greet", "book", "rent"} {
					migration.Mappings = append(migration.Mappings, &api.ElementMapping{SourceId: id, TargetId: id})
				}
				h.must(request((*Runner).Migrate, migration))
			}
			h.must(end(h.jobs()[0], []byte(`{"hotel":"later"}`)))
			require.ElementsMatch(t, want, h.handlers())
			for range want {
				h.must(end(h.jobs()[0], nil))
			}
			require.Equal(t, api.State_COMPLETED, h.live.State)
		}
	}
}

func TestKeptVariablesOfManyItemsStayOutOfTheCoreAndAreReleased(t *testing.T) {
	const items = 3000
	h := startedWith(t, `all: subProcess; each item =items
  book: task; undo unbook
  unbook: task; handler
  all_start -> book
think: serviceTask; job think
back: intermediateThrowEvent; compensate
rest: serviceTask; job rest
start -> all -> think -> back -> rest`, items)
	require.Greater(t, h.live.localBytes, items*len(`{"item":1,"loopCounter":1}`))
	core := h.restore(h.live.Snapshot()).Save(&memoryPages{rows: map[PageKey]string{}}, PageLimits{Children: 16, Bytes: 4096})
	require.Less(t, len(core), 8192)

	h.must(end(h.jobs()[0], nil))
	h.hurry(func() {})
	require.Equal(t, "rest", h.jobs()[0].Name)
	require.Zero(t, h.live.localBytes)
}

func TestARunOfAnEventSubProcessCompensatesNoEarlierRun(t *testing.T) {
	for _, test := range []struct{ input, throw, jobs string }{
		{"", "compensate", "unbook refund"}, {"; input local =1", "compensate", "unbook refund"}, {"", "compensate book", "unbook"},
	} {
		h, _ := started(t, "pay: task; undo refund\nrefund: serviceTask; job refund; handler\nwork: userTask; with userTask\nall: endEvent; compensate\nstart -> pay -> work -> all\n"+
			"runs: eventSubProcess"+test.input+"\n  on: startEvent; message m k; non-interrupting\n  book: task; undo unbook\n  unbook: serviceTask; job unbook; handler\n"+
			"  check: exclusiveGateway\n  undo: endEvent; "+test.throw+"\n  fine: endEvent\n  on -> book -> check\n  check -> undo if =bad\n  check -> fine by default", "")
		for _, bad := range []string{"false", "false", "true"} {
			h.must(send("m", `{"bad":`+bad+`}`))
		}
		require.ElementsMatch(t, strings.Fields(test.jobs), h.jobTypes(), test)
		h.must(end(h.waitAt("work"), nil))
		require.ElementsMatch(t, strings.Fields("unbook unbook unbook refund"), h.jobTypes(), test)
	}
}
