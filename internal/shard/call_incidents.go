package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A caller shows that it has an incident while any instance below it has one. A child reports each change of
// its HasIncident, and the parent journals a note, which may change its own. A report is no input: nothing
// waits for it, and it waits for nothing. The parent keeps the serial of each call's latest, and ignores older ones.

func (ct *callTable) reportIncidents(child *instance) {
	child.reportedIncident = child.HasIncident()
	ct.outbox.send(toParent(&record.ChildUpdate{Caller: ct.callOf(child), Child: child.Key, Report: ct.nextSerial(), HasIncident: child.HasIncident()}))
}

func (ct *callTable) onIncidentReport(u *record.ChildUpdate) {
	c := u.Caller
	key := annex(c.Instance, annexReport).Number(c.Wait)
	if latest := ct.rows.Get(key); latest != nil && rows.Number(latest) >= u.Report || ct.isForgotten(c, u.Child) {
		return
	}
	if parent := ct.openCaller(c, u.Child); parent != nil {
		ct.rows.Put(key, rows.NumberValue(u.Report))
		if parent.Wait(c.Wait).ChildHasIncident != u.HasIncident {
			ct.instances.record(parent, ct.runner.NoteChildIncident(parent.Instance, process.Cause{Time: ct.meta.Now}, c.Wait, u.HasIncident))
		}
	}
}

// reportOldIncidents walks on through the calls from a row, and reports the incidents that format 2 has left.
func (ct *callTable) reportOldIncidents(from rows.Key) (visited int) {
	found := ct.rows.FirstKeys(from, rows.In(tableCall).End(), rowsPerItem)
	for n, key := range found {
		if child := ct.instances.get(rows.Number(ct.rows.Get(key))); child != nil && child.HasIncident() {
			ct.reportIncidents(child)
		}
		ct.instances.release()
		if n+1 == rowsPerItem || ct.meter.Exhausted() {
			ct.sweeps.soon(sweepOldIncidents, rows.After(key))
			return n + 1
		}
	}
	return len(found)
}
