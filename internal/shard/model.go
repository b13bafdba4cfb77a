package shard

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"weak"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/platform/lru"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// modelTable holds the process definitions and DMN files that the shard has logged. It owns
// tableModel.
//
// A shard never reads the catalog, because its replicas' nodes may each have a different version of
// it. A command that needs a model is refused with Result.NeedsModel until the leader has logged that
// model. Rows never change, so the parsed models can be cached. Their reads are not
// metered, because replicas differ in what they have cached.
type modelTable struct {
	*state

	parsed *modelCache
	// processOf is given to every instance as its Models. It is made once, to save an allocation for each.
	processOf func(definition uint64) *bpmn.Process
}

// These estimate how many times the size of its file a parsed model takes.
const parsedBPMNFactor, parsedDMNFactor = 3, 8

// A modelCache holds the models that were used last.
type modelCache struct {
	recent *lru.Cache[uint64, parsedModel]
	// inUse finds a process that has left the cache while a cached instance still refers to it. Without
	// it, each such instance could come to hold a copy of its own.
	inUse map[uint64]weak.Pointer[bpmn.Process]
}

// A parsedModel has one of its fields set.
type parsedModel struct {
	process *model
	dmnFile *dmnFile
}

func newModelCache(bytes int) *modelCache {
	return &modelCache{lru.New[uint64, parsedModel](cmp.Or(bytes, math.MaxInt)), map[uint64]weak.Pointer[bpmn.Process]{}}
}

// ForgetModels drops from memory the models for which unwanted reports true. One that is needed again
// is parsed again, so this never changes a result.
func (s *Shard) ForgetModels(unwanted func(key uint64) bool) {
	cache := s.models.parsed
	cache.recent.DeleteFunc(unwanted)
	maps.DeleteFunc(cache.inUse, func(_ uint64, p weak.Pointer[bpmn.Process]) bool { return p.Value() == nil })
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
	return mt.parsed.recent.Get(key) != parsedModel{} || mt.rows.Unmetered.Get(rows.In(tableModel).Number(key)) != nil
}

// process returns a definition that the shard has logged, or nil.
func (mt *modelTable) process(key uint64) *model {
	if m := mt.parsed.recent.Get(key).process; m != nil {
		return m
	}
	row := rows.Parse[record.Model](mt.rows.Unmetered.Get(rows.In(tableModel).Number(key)))
	if row == nil {
		return nil
	}
	m := &model{mt.parsed.inUse[key].Value(), row.Definition}
	if m.Process == nil {
		processes, err := bpmn.Parse(row.Definition.ResourceName, row.Xml)
		rows.Check(err)
		at := slices.IndexFunc(processes, func(p *bpmn.Process) bool { return p.ID == row.Definition.ProcessId })
		if at < 0 {
			return nil
		}
		m.Process = processes[at]
		mt.parsed.inUse[key] = weak.Make(m.Process)
	}
	mt.parsed.recent.Put(key, parsedModel{process: m}, parsedBPMNFactor*len(row.Xml))
	return m
}

// A dmnFile is a DMN file that the shard has logged.
type dmnFile struct {
	*dmn.Graph
	// deployed has the versions of its decisions by id.
	deployed map[string]*api.Decision
}

// dmnFile returns nil if the key is not that of a logged DMN file.
func (mt *modelTable) dmnFile(key uint64) *dmnFile {
	if f := mt.parsed.recent.Get(key).dmnFile; f != nil {
		return f
	}
	row := rows.Parse[record.Model](mt.rows.Unmetered.Get(rows.In(tableModel).Number(key)))
	if row.GetRequirements() == nil {
		return nil
	}
	graph, err := dmn.Parse(row.Requirements.ResourceName, row.Xml)
	rows.Check(err)
	f := &dmnFile{graph, map[string]*api.Decision{}}
	for _, d := range row.Decisions {
		f.deployed[d.Id] = d
	}
	mt.parsed.recent.Put(key, parsedModel{dmnFile: f}, parsedDMNFactor*len(row.Xml))
	return f
}

// lookUpProcess returns the process of a definition that the shard has logged, or nil.
func (mt *modelTable) lookUpProcess(key uint64) *bpmn.Process {
	if m := mt.process(key); m != nil {
		return m.Process
	}
	return nil
}
