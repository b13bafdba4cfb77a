package shard

import (
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// A business rule task mails its own slot. On the way the leader's node looks up the
// decision's version, and has the shard log the DMN file if it has not yet. So every
// replica evaluates the same file, whatever its own node has heard of the catalog.
// The wait ends with the first copy of the mail, and any other finds nothing to do.

// A dmnFile is a DMN file that the shard has logged.
type dmnFile struct {
	*dmn.Graph
	keys map[string]uint64
}

// dmnFile returns nil if the key is not that of a logged DMN file.
func (s *Shard) dmnFile(key uint64) *dmnFile {
	if f := s.dmnFiles[key]; f != nil {
		return f
	}
	row := parse[record.Model](s.rows.unmetered.Get(in(tableModel).number(key)))
	if row.GetRequirements() == nil {
		return nil
	}
	graph, err := dmn.Parse(row.Requirements.ResourceName, row.Xml)
	check(err)
	f := &dmnFile{graph, map[string]uint64{}}
	for _, d := range row.Decisions {
		f.keys[d.Id] = d.Key
	}
	s.dmnFiles[key] = f
	return f
}

func (s *Shard) askForDecision(inst *process.Instance, w *process.Wait) {
	s.post(&record.Envelope{
		Slot: keys.Slot(inst.Key), Decide: &record.Decide{Instance: inst.Key, Wait: w.ID},
		Binding: bindingOf(inst, record.Binding_DECISION, w.Name, w.Binding()),
	})
}

// decide is given the decision's file, unless there is none. A multi-instance can ask
// for thousands of decisions at once, so those beyond a batch are put off to a later commit.
func (s *Shard) decide(m *record.Decide, files []uint64) (postponed bool) {
	if s.decisionWork >= process.BatchWork {
		return true
	}
	i := s.awake(m.Instance)
	if i == nil || i.Wait(m.Wait) == nil {
		return false
	}
	var key uint64
	var decision *dmn.Decision
	if id := i.Wait(m.Wait).Name; len(files) > 0 {
		f := s.dmnFile(files[0])
		key = f.keys[id]
		decision = f.Decision(id)
	}
	since := s.runner.Work()
	s.record(i, s.runner.Decide(i.Instance, process.Cause{Time: s.meta.Now}, m.Wait, key, decision))
	s.decisionWork += s.runner.Work() - since
	return false
}
