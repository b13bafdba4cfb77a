package check

import (
	"slices"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// forgetful returns the faults from which a node returns unsure of its disk.
func (h *history) forgetful() []*record.Fault {
	return where(h.Faults, func(f *record.Fault) bool { return f.Kind.BadDisk() || f.Kind == record.Reboot })
}

// nodesRecoverUnaided counts the waits for readiness that followed a node's return.
func nodesRecoverUnaided(h *history, t *tally) {
	faults := h.forgetful()
	for _, r := range h.Recoveries {
		returned := slices.ContainsFunc(faults, func(f *record.Fault) bool { return record.At(f.Until) <= r.Since && slices.Contains(f.Nodes, r.Node) })
		if returned || !r.OK() {
			t.expect(r.OK(), r.Since, "with no fault in force since %s, /readyz still answered %s", r.Since, &r.Exchange)
		}
	}
}

func nodesKeepRunning(h *history, t *tally) {
	for _, f := range h.Faults {
		if f.Kind == record.Exit || f.Kind.BadDisk() {
			t.expect(f.Kind != record.Exit, record.At(f.From), "%v stopped, and needed an operator to start it: %s", f.Nodes, f.Effect)
		}
	}
}

// writesOutliveDisks is P1's durability, for the writes that a bad disk had a copy of.
func writesOutliveDisks(h *history, t *tally) {
	faults := h.forgetful()
	for _, r := range h.requestsOf(record.Start, record.Send, record.Cancel) {
		if r.ack == nil {
			continue
		}
		key := max(r.Target, r.ack.Key)
		if i := slices.IndexFunc(faults, func(f *record.Fault) bool {
			return r.acked < record.At(f.Until) && h.live.holds(f.Nodes, key, record.At(f.From), record.At(f.Until))
		}); i >= 0 {
			t.expect(r.survives(), r.acked, "%s is in no journal after %s", r, faults[i])
		}
	}
}

// returnedNodesAnswerTruly is P4's linearizability, for nodes that may not have caught up.
func returnedNodesAnswerTruly(h *history, t *tally) {
	faults := h.forgetful()
	h.reads(isLinearizable, func(in *instance, read *record.Read) {
		if slices.ContainsFunc(faults, func(f *record.Fault) bool {
			since := read.Done.Sub(record.At(f.Until))
			return since > 0 && since < badDiskGrace && slices.Contains(f.Nodes, read.Node)
		}) {
			judgeFreshness(t, in, read)
		}
	})
}
