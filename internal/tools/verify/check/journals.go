package check

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// reads calls judge for each answered read that matches.
func (h *history) reads(match func(*record.Read) bool, judge func(*instance, *record.Read)) {
	for _, in := range h.instances {
		for _, read := range in.reads {
			if match(read) {
				judge(in, read)
			}
		}
	}
}

func isLinearizable(read *record.Read) bool { return read.Source.Linearizable() }

func versionsAreContiguous(h *history, t *tally) {
	for _, in := range where(h.instances, func(in *instance) bool { return len(in.steps) > 0 }) {
		odd := in.first(func(s *step) bool {
			return in.at(s.Version) != s || (s.Version == 1) != (s.Type == record.InstanceStarted) || s.ends() && s.Version < len(in.steps)
		})
		t.expect(odd == nil, in.steps[0].Time, "%s is out of place among %d events", odd, len(in.steps))
	}
}

func entriesNeverChange(h *history, t *tally) {
	h.reads(func(read *record.Read) bool { return read.Count > 0 }, func(in *instance, read *record.Read) {
		last := read.From + read.Count - 1
		digest := read.Digest
		for _, s := range in.steps[min(read.From-1, len(in.steps)):min(last, len(in.steps))] {
			digest -= s.Digest
		}
		t.expect(digest == 0 && last <= len(in.steps), read.Done,
			"versions %d to %d of instance %d, read %s, are not those of its final journal of %d", read.From, last, in.Key, &read.Exchange, len(in.steps))
	})
}

// judgeFreshness is linearizability for a journal. Its versions are in one known
// order, so no search is needed: a read must include all that was known to be
// committed when it was sent, and nothing whose cause had not been sent.
func judgeFreshness(t *tally, in *instance, read *record.Read) {
	missed := in.at(read.Version + 1)
	last := in.at(read.Version)
	ok := (missed == nil || missed.by >= read.Sent) && (read.Version == 0 || last != nil && last.caused <= read.Done)
	t.expect(ok, read.Sent, "the %s read %s of instance %d gave version %d, which is %v; the next is %v", read.Source, &read.Exchange, in.Key, read.Version, last, missed)
}

func readsAreLinearizable(h *history, t *tally) {
	h.reads(isLinearizable, func(in *instance, read *record.Read) { judgeFreshness(t, in, read) })
}

func foldingGivesTheState(h *history, t *tally) {
	h.reads(func(read *record.Read) bool { return read.Source == record.FromInstance && read.OK() }, func(in *instance, read *record.Read) {
		state := in.stateAt(read.Version)
		variables := in.variablesAt(read.Version)
		waits := in.waitsAt(read.Version)
		sameVariables := record.DigestVariables(variables) == read.Digest
		t.expect(state == read.State && sameVariables && slices.Equal(waits, read.Waits), read.Done,
			"instance %d at v%d folds to %s, waiting at %v, with %s; the read %s gave %s, waiting at %v, with the same variables: %t",
			in.Key, read.Version, state, waits, variables, &read.Exchange, read.State, read.Waits, sameVariables)
	})
}

func (in *instance) variablesAt(version int) map[string]json.RawMessage {
	all := map[string]json.RawMessage{}
	for _, s := range in.steps[:min(version, len(in.steps))] {
		if !s.Local {
			maps.Copy(all, s.arrival().variables())
		}
	}
	return all
}

func (in *instance) waitsAt(version int) (elements []string) {
	for _, w := range in.waits {
		if w.opened.Version <= version && (w.closed == nil || w.closed.Version > version) {
			elements = append(elements, w.opened.Element)
		}
	}
	slices.Sort(elements)
	return elements
}
