package check

import (
	"net/http"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func isView(read *record.Read) bool { return !read.Source.Linearizable() }

func viewsMatchTheirVersion(h *history, t *tally) {
	h.reads(func(read *record.Read) bool { return isView(read) && (read.Version > 0 || read.State != "") }, func(in *instance, read *record.Read) {
		s := in.at(read.Version)
		t.expect(s != nil && s.caused <= read.Done && in.stateAt(read.Version) == read.State, read.Done,
			"the %s %s shows instance %d as %s at version %d, which is %v", read.Source, &read.Exchange, in.Key, read.State, read.Version, s)
	})
}

// neverGoesBack is the rule that an answer from a source shows no less of an
// instance than any view or search that had been answered before.
func neverGoesBack(source record.Source) func(*history, *tally) {
	return func(h *history, t *tally) {
		h.reads(func(read *record.Read) bool { return read.Source == source }, func(in *instance, later *record.Read) {
			var best *record.Read
			for _, earlier := range in.reads {
				if isView(earlier) && earlier.Done < later.Sent && earlier.Version > 0 && (best == nil || earlier.Version > best.Version) {
					best = earlier
				}
			}
			if best != nil {
				t.expect(later.Version >= best.Version, later.Sent, "instance %d was at version %d in the %s %s, and at %d in the %s %s",
					in.Key, best.Version, best.Source, &best.Exchange, later.Version, later.Source, &later.Exchange)
			}
		})
	}
}

// viewsWaitWhenAsked allows any failure but 404, since the workload only asks
// for versions that it has seen.
func viewsWaitWhenAsked(h *history, t *tally) {
	h.reads(func(read *record.Read) bool { return read.MinVersion > 0 }, func(in *instance, read *record.Read) {
		t.expect(read.Status != http.StatusNotFound && read.Version >= read.MinVersion, read.Sent,
			"the view %s of instance %d was asked for version %d and gave %d", &read.Exchange, in.Key, read.MinVersion, read.Version)
	})
}

func viewsCatchUp(h *history, t *tally) {
	for _, in := range where(h.instances, func(in *instance) bool { return len(in.steps) > 0 }) {
		final := where(in.reads, func(read *record.Read) bool { return isView(read) && read.Sent >= h.Audit.Began && read.OK() })
		t.expect(len(final) > 0, in.Done, "no view of instance %d could be read once all faults were over", in.Key)
	}
}
