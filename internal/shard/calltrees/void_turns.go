package calltrees

// dismissVoidTurns removes queued batch cancellations that would cancel nothing. A cancellation is a preempting input,
// so even one without effect would stop the runs ahead of it and pass unconfirmed waits. Only those at the head of the
// lane are removed, since one behind another preempting input does no further harm.
func (ft *Table) dismissVoidTurns(f *callTree) {
	for {
		q := ft.firstOf(f, lanePreempting)
		if q.GetBatch() == nil || !ft.Taker.IsVoid(q.Input) {
			return
		}
		ft.take(f, q, false)
		if f.Preempting == 0 {
			f.WorkAhead = 0
		}
	}
}
