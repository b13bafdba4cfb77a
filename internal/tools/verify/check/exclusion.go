package check

import (
	"fmt"
	"net/http"

	"github.com/anishathalye/porcupine"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A move is an operation on something that one active instance holds at a time.
type move struct {
	verb string
	key  record.Key
}

const (
	takes    = "is taken by"
	releases = "is released by"
	isHeld   = "is said to be held by"
)

// exclusive is that thing as a sequential object, whose state is its holder.
var exclusive = porcupine.Model{
	Init: func() any { return record.Key(0) },
	Step: func(state, input, _ any) (bool, any) {
		holder := state.(record.Key)
		m := input.(move)
		switch m.verb {
		case takes:
			return holder == 0, m.key
		case releases:
			return holder == m.key, record.Key(0)
		}
		return holder == m.key && holder != 0, holder
	},
}

// moves is a concurrent history of one exclusive thing.
type moves []porcupine.Operation

func (ms *moves) add(verb string, key record.Key, from, until record.Time) {
	// Bounds that cross are a stale read, which P4 reports.
	*ms = append(*ms, porcupine.Operation{Input: move{verb, key}, Call: int64(min(from, until)), Return: int64(until)})
}

func (ms *moves) addLife(in *instance) {
	ms.add(takes, in.Key, in.steps[0].after, in.steps[0].by)
	if end := in.end(); end != nil {
		ms.add(releases, in.Key, end.after, end.by)
	}
}

func (ms moves) String() (text string) {
	for _, op := range ms {
		m := op.Input.(move)
		text += fmt.Sprintf("; it %s %d between %s and %s", m.verb, m.key, record.Time(op.Call), record.Time(op.Return))
	}
	return text
}

// exclusion is the rule that the instances which the requests started, and the
// conflicts that they met, can be put in an order that agrees with real time.
func exclusion(t *tally, what string, requests []*request) {
	var ms moves
	for _, r := range requests {
		for _, s := range r.effects {
			if s.in.started() == r {
				ms.addLife(s.in)
			}
		}
		for _, c := range r.calls {
			if c.Status == http.StatusConflict {
				// A repeat may be given the conflict that the first call met.
				ms.add(isHeld, c.Key, r.sent, c.Done)
			}
		}
	}
	if len(requests) > 1 {
		t.expect(porcupine.CheckOperations(exclusive, ms), requests[0].sent, "no order explains %s%s", what, ms)
	}
}

// businessIDs groups the starts that have the same process and business id.
func (h *history) businessIDs() [][]*request {
	starts := where(h.requestsOf(record.Start), func(r *request) bool { return r.BusinessID != "" })
	return groupBy(starts, func(r *request) pair { return pair{r.Process, r.BusinessID} })
}

func businessIDsAreExclusive(h *history, t *tally) {
	for _, rivals := range h.businessIDs() {
		exclusion(t, "business id "+rivals[0].BusinessID, rivals)
	}
}

// messageStartsAreExclusive is Camunda's rule that a correlation key starts no
// instance while one that it started is active.
func messageStartsAreExclusive(h *history, t *tally) {
	for _, box := range h.correlationBuffers() {
		if box.starts() {
			exclusion(t, "the starts by correlation key "+box.messages[0].Box, box.messages)
		}
	}
}
