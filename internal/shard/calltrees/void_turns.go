package calltrees

// dismissVoidTurns takes the turns of batch cancellations that would cancel nothing out of the queue. As impatient inputs,
// they would stop the runs ahead of them and pass unconfirmed waits. One behind another impatient input does no further harm.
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
