package process

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// TestOrderOfInputs runs the scripts in testdata/order; -rewrite updates them. Each list of inputs must have
// the same outcome whether its runs take one step or many, and whether an element "@" is a plain task or a decision.
//
//	model     a sketch of a model
//	inputs    starts an instance with an empty route and n = 0, and gives it one input for each line:
//	            send NAME [VARIABLES]     without variables, the depot is the name in capitals
//	            end ELEMENT [VARIABLES]   ends the element's job, or else its oldest wait
//	            throw ELEMENT [VARIABLES] its job throws the error E
func TestOrderOfInputs(t *testing.T) {
	short.Skip(t)
	datadriven.Walk(t, "testdata/order", func(t *testing.T, path string) {
		var model string
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "model" {
				model = d.Input
				return ""
			}
			plain := takeInOrder(t, strings.ReplaceAll(model, "@", "task"), d.Input, StepWork)
			for _, budget := range []int{1, StepWork} {
				require.Equal(t, plain, takeInOrder(t, strings.ReplaceAll(model, "@", decideDepot), d.Input, budget), d.Pos)
			}
			return plain
		})
	})
}

func takeInOrder(t *testing.T, model, inputs string, budget int) (out string) {
	h := newHarness(t, sketch(t, model))
	h.runner.Limits = Limits{Step: budget, Run: 200 * elementWork}
	h.start([]byte(`{"route":[],"n":0}`))
	h.catchUp()
	for line := range strings.SplitSeq(inputs, "\n") {
		if in := h.parseInput(line); in == nil {
			out += "lapses: " + line + "\n"
		} else {
			h.must(in)
			h.catchUp()
		}
	}
	h.checkHistory()
	out += fmt.Sprintln(h.live.State, string(h.live.root.lookup("route")))
	for _, w := range h.live.Describe().Waits {
		out += showLine(w.Kind, "", w.ElementId, "", w.Name)
	}
	return out
}

// parseInput returns nil if the input's wait has gone.
func (h *harness) parseInput(line string) input {
	verb, rest, _ := strings.Cut(line, " ")
	name, doc, _ := strings.Cut(rest, " ")
	if verb == "send" {
		return send(name, cmp.Or(doc, fmt.Sprintf(`{"depot":%q}`, strings.ToUpper(name))))
	}
	waits := slices.Concat(h.jobs(), h.live.waits)
	switch i := slices.IndexFunc(waits, func(w *Wait) bool { return w.element.ID == name }); {
	case i < 0:
		return nil
	case verb == "throw":
		return request((*Runner).ThrowError, &api.ThrowError{JobKey: waits[i].Key, ErrorCode: "E", Variables: []byte(doc)})
	default:
		require.Equal(h.t, "end", verb)
		return end(waits[i], []byte(doc))
	}
}

// It tries every sequence of up to five messages of four names.
func TestADecisionChangesNoOutcomeOfAnySequenceInTheInbox(t *testing.T) {
	short.Skip(t)
	const model = `
gate: serviceTask; job gate
trip: subProcess
  leg: subProcess
    a: receiveTask; message a k
    price: @
    note: scriptTask; script route =append(route, depot)
    leg-start: startEvent
    leg-start -> a -> price -> note -> a
  c: boundaryEvent; on leg; message c k
  turned: scriptTask; script route =append(route, depot)
  rest: serviceTask; job rest
  inner-start -> leg
  c -> turned -> rest
b: boundaryEvent; on trip; message b k; non-interrupting
weigh: @
d: boundaryEvent; on trip; message d k
stopped: scriptTask; script route =append(route, depot)
log: scriptTask; script route =append(route, depot)
start -> gate -> trip
b -> weigh -> log
d -> stopped`
	route := func(task, messages string) string {
		h, _ := started(t, strings.ReplaceAll(model, "@", task), `{"route":[]}`)
		for _, name := range messages {
			h.quickly(h.parseInput("send " + string(name)))
		}
		h.quickly(h.parseInput("end gate"))
		h.hurry(func() {})
		return string(h.live.root.lookup("route"))
	}
	sequences := []string{""}
	for i := 0; len(sequences[i]) < 5; i++ {
		for _, name := range "abcd" {
			sequences = append(sequences, sequences[i]+string(name))
		}
	}
	var differing []string
	for _, messages := range sequences {
		plain := route("task", messages)
		if decided := route(decideDepot, messages); plain != decided {
			differing = append(differing, messages+": "+plain+" "+decided)
		}
	}
	require.Empty(t, differing, len(differing))
}
