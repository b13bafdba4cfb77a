package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// modelTable holds the process definitions and DMN files that the shard has logged. It owns
// tableModel.
//
// A shard never reads the catalog, because its replicas' nodes may each have a different version of
// it. A command that needs a model is refused with Result.NeedsModel until the leader has logged that
// model. Rows never change, so the parsed models are cached for good, and their reads are not
// metered.
type modelTable struct {
	*state

	processes map[uint64]*model
	dmnFiles  map[uint64]*dmnFile
	// processOf is given to every instance as its Models. It is made once, to save an allocation for each.
	processOf func(definition uint64) *bpmn.Process
}

// A model is a parsed process with the definition that it belongs to.
type model struct {
	*bpmn.Process
	definition *api.Definition
}

// install stores a model, unless the shard has it already.
func (mt *modelTable) install(m *record.Model) {
	if key := cmp.Or(m.Definition.GetKey(), m.Requirements.GetKey()); !mt.hasLogged(key) {
		mt.rows.Insert(rows.In(tableModel).Number(key), mt.encode(m))
	}
}

func (mt *modelTable) hasLogged(key uint64) bool {
	return mt.processes[key] != nil || mt.dmnFiles[key] != nil || mt.rows.Unmetered.Get(rows.In(tableModel).Number(key)) != nil
}

// process returns a definition that the shard has logged, or nil.
func (mt *modelTable) process(key uint64) *model {
	if m := mt.processes[key]; m != nil {
		return m
	}
	row := rows.Parse[record.Model](mt.rows.Unmetered.Get(rows.In(tableModel).Number(key)))
	if row == nil {
		return nil
	}
	processes, err := bpmn.Parse(row.Definition.ResourceName, row.Xml)
	rows.Check(err)
	for _, p := range processes {
		if p.ID == row.Definition.ProcessId {
			mt.processes[key] = &model{p, row.Definition}
		}
	}
	return mt.processes[key]
}

// A dmnFile is a DMN file that the shard has logged.
type dmnFile struct {
	*dmn.Graph
	keys map[string]uint64
}

// dmnFile returns nil if the key is not that of a logged DMN file.
func (mt *modelTable) dmnFile(key uint64) *dmnFile {
	if f := mt.dmnFiles[key]; f != nil {
		return f
	}
	row := rows.Parse[record.Model](mt.rows.Unmetered.Get(rows.In(tableModel).Number(key)))
	if row.GetRequirements() == nil {
		return nil
	}
	graph, err := dmn.Parse(row.Requirements.ResourceName, row.Xml)
	rows.Check(err)
	f := &dmnFile{graph, map[string]uint64{}}
	for _, d := range row.Decisions {
		f.keys[d.Id] = d.Key
	}
	mt.dmnFiles[key] = f
	return f
}

// lookUpProcess returns the process of a definition that the shard has logged, or nil.
func (mt *modelTable) lookUpProcess(key uint64) *bpmn.Process {
	if m := mt.process(key); m != nil {
		return m.Process
	}
	return nil
}
