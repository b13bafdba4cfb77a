package check

import "github.com/millrace-io/millrace/internal/tools/verify/record"

// cohorts returns the instances that each batch operation selects, by its process and its box.
func (h *history) cohorts() map[pair][]*instance {
	all := map[pair][]*instance{}
	for _, in := range h.instances {
		selector := pair{in.Process, in.started().Box}
		all[selector] = append(all[selector], in)
	}
	return all
}

// modifications counts those that no client asked of this instance alone.
func (in *instance) modifications() int {
	return len(where(in.steps, func(s *step) bool { return s.Type == record.InstanceModified && s.cause == nil }))
}

// batchesChangeEachInstanceOnce holds every instance to the promises of docs/batch-operations.md. No two
// batch operations select the same one.
func batchesChangeEachInstanceOnce(h *history, t *tally) {
	batches := map[pair]*request{}
	for _, b := range h.requestsOf(record.Batch) {
		batches[pair{b.Process, b.Box}] = b
	}
	for _, in := range h.instances {
		start := in.started()
		changes := in.modifications()
		switch b := batches[pair{in.Process, start.Box}]; {
		case b == nil && changes == 0:
		case b == nil:
			t.expect(false, start.sent, "instance %d was modified, although no batch operation selected it", in.Key)
		case b.offered == record.Never || b.acked < start.sent:
			t.expect(changes == 0, b.sent, "%s was refused, or came before %s, yet it modified instance %d", b, start, in.Key)
		case b.ack != nil && start.acked < b.sent:
			t.expect(changes == 1, b.sent, "%s modified instance %d of %s %d times", b, in.Key, start, changes)
		default:
			t.expect(changes <= 1, b.sent, "%s modified instance %d %d times", b, in.Key, changes)
		}
	}
}

func batchesEndWithATrueCount(h *history, t *tally) {
	statuses := map[record.Key]*record.Status{}
	for _, s := range h.Statuses {
		if s.Op == record.Batch {
			statuses[s.Key] = s
		}
	}
	cohorts := h.cohorts()
	for _, b := range h.requestsOf(record.Batch) {
		// A client that took the acknowledgement for lost, and then gave up, has not followed the operation.
		if b.ack == nil || statuses[b.ack.Key] == nil {
			continue
		}
		changes := 0
		for _, in := range cohorts[pair{b.Process, b.Box}] {
			changes += in.modifications()
		}
		status := statuses[b.ack.Key]
		t.expect(status.Complete && status.Delivered == changes && status.Total <= changes, b.acked,
			"%s made %d changes, but its status %s says complete %t, changed %d of %d", b, changes, &status.Exchange, status.Complete, status.Delivered, status.Total)
	}
}
