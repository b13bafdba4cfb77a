package replay

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const notReproduced = "replay does not reproduce its journal with the recorded models"

// runBaseline replays a record with its own models, and checks the result against the journals. A candidate is only
// compared with a baseline that has passed, so whatever replay gets wrong about a record ends as undecided, not as a difference.
func runBaseline(rec *record, files map[uint64]*file) (*run, *Finding) {
	rec.sortInputs(childrenFirst) // An input of a parent may have ended its child.
	r, f := tryBaseline(rec, files)
	if f != nil && len(rec.root.Children) > 0 {
		rec.sortInputs(parentsFirst)
		return tryBaseline(rec, files)
	}
	return r, f
}

func tryBaseline(rec *record, files map[uint64]*file) (*run, *Finding) {
	r := newRun(rec, files)
	if !r.start() {
		return nil, undecided(rec.root.ProcessID, "", notReproduced)
	}
	for i := 0; i < len(rec.inputs) && r.stop == nil; i++ {
		r.taken = i + 1
		if rest := rec.inputs[i:]; !r.giveFirst(rest) {
			return nil, undecided(rest[0].instance.ProcessID, rest[0].ElementId, notReproduced)
		}
	}
	if r.stop != nil {
		return nil, r.stop
	}
	return r, r.check(rec.root)
}

// giveFirst takes the first input that applies, and moves it to the front. Journals do not say how the inputs
// of different instances were ordered within a millisecond.
func (r *run) giveFirst(inputs []input) bool {
	var passed []*Instance
	for i := 0; i < len(inputs) && inputs[i].Time == inputs[0].Time; i++ {
		if slices.Contains(passed, inputs[i].instance) {
			continue
		}
		if r.give(&inputs[i]) {
			given := inputs[i]
			copy(inputs[1:], inputs[:i])
			inputs[0] = given
			return true
		}
		passed = append(passed, inputs[i].instance)
	}
	return false
}

// check compares an instance and those below it with their journals.
func (r *run) check(recorded *Instance) *Finding {
	m := r.byKey[recorded.Key]
	if m == nil {
		return undecided(recorded.ProcessID, "", notReproduced)
	}
	if e := firstMismatch(checked(recorded.Events), checked(m.events)); e != nil {
		return undecided(recorded.ProcessID, e.ElementId, notReproduced)
	}
	for _, child := range recorded.Children {
		if f := r.check(child); f != nil {
			return f
		}
	}
	return nil
}

func checked(events []*api.Event) []*api.Event {
	return slices.DeleteFunc(slices.Clone(events), func(e *api.Event) bool { return !isOnPath(e) && !isComputed(e) })
}

// firstMismatch returns an event that only one list has, or nil. The order is free, since spread children return in any.
func firstMismatch(a, b []*api.Event) *api.Event {
	if slices.EqualFunc(a, b, func(a, b *api.Event) bool {
		return a.Type == b.Type && a.ElementId == b.ElementId && bytes.Equal(a.Variables, b.Variables)
	}) {
		return nil
	}
	content := func(e *api.Event) [3]string { return [3]string{e.Type, e.ElementId, string(e.Variables)} }
	surplus := map[[3]string]int{}
	for _, e := range a {
		surplus[content(e)]++
	}
	for _, e := range b {
		surplus[content(e)]--
	}
	for _, e := range slices.Concat(a, b) {
		if surplus[content(e)] != 0 {
			return e
		}
	}
	return nil
}
