package catalog

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This file has what operators set for processes: which definitions are suspended, and which variables are
// indexed. Every change of these is rolled out to all shards.

// Every shard logs and stores all the settings in one piece, so their size is bounded.
const (
	maxSuspended = 1000
	maxIndexes   = 100
	// maxHeldBytes bounds the ids of the held elements of all definitions.
	maxHeldBytes = 256 << 10
)

func changesProcessSettings(c *record.Change) bool {
	return len(c.Suspended) > 0 || len(c.Resumed) > 0 || c.Index != nil || c.ClusterVariable != nil || len(c.NamedChildren) > 0
}

// applyProcessSettings replaces the settings, which earlier maps share.
func (m *Map) applyProcessSettings(c *record.Change, stamp uint64) {
	suspended := slices.Concat(m.processSettings.GetSuspended(), c.Suspended)
	suspended = slices.DeleteFunc(suspended, func(key uint64) bool { return slices.Contains(c.Resumed, key) })
	suspended = slices.Compact(slices.Sorted(slices.Values(suspended)))
	indexes := slices.Clone(m.processSettings.GetIndexes())
	if c.Index.GetDrop() {
		indexes = slices.DeleteFunc(indexes, isIndex(c.Index))
	} else if c.Index != nil {
		indexes = append(indexes, &record.VariableIndex{ProcessId: c.Index.ProcessId, Variable: c.Index.Variable, Since: stamp})
	}
	m.processSettings = &record.ProcessSettings{
		Version: stamp, Suspended: suspended, Indexes: indexes, Held: m.heldAfter(c, suspended), ClusterVariables: m.clusterVariablesAfter(c.ClusterVariable),
		NamedChildrenStamp: m.processSettings.GetNamedChildrenStamp(),
	}
	if len(c.NamedChildren) > 0 {
		m.addNamedChildren(c.NamedChildren)
		m.processSettings.NamedChildrenStamp = stamp
	}
	m.startEventsVersion = stamp
}

// heldAfter returns the held elements of some definitions, as they are after a change.
func (m *Map) heldAfter(c *record.Change, definitions []uint64) (held []*record.HeldElements) {
	for _, key := range definitions {
		ids := m.processSettings.HeldIn(key)
		if slices.Contains(c.Suspended, key) {
			ids = api.MergeHoldBefore(ids, c.HoldBefore)
		}
		if len(ids) > 0 {
			held = append(held, &record.HeldElements{Definition: key, ElementIds: ids})
		}
	}
	return held
}

func isIndex(op *api.IndexVariable) func(*record.VariableIndex) bool {
	return func(index *record.VariableIndex) bool {
		return index.ProcessId == op.ProcessId && index.Variable == op.Variable
	}
}

func (m *Map) suspended(key uint64) bool {
	_, found := slices.BinarySearch(m.processSettings.GetSuspended(), key)
	return found
}

// Status returns the settings of a definition, which must exist.
func (m *Map) Status(key uint64) *api.DefinitionStatus {
	d := m.Definition(key)
	indexed := slices.Clone(d.IndexedVariables)
	for _, index := range m.processSettings.GetIndexes() {
		if index.ProcessId == d.Definition.ProcessId {
			indexed = append(indexed, index.Variable)
		}
	}
	slices.Sort(indexed)
	return &api.DefinitionStatus{Suspended: m.suspended(key), Deleted: m.Deleted(key), IndexedVariables: slices.Compact(indexed), HoldBefore: m.processSettings.HeldIn(key)}
}

// Selected returns the definitions that a request names. Deleted ones count, because they may have instances.
func (m *Map) Selected(op *api.SuspendProcess) []*Definition {
	if op.ProcessId != "" && op.Version == 0 {
		return m.versions[op.ProcessId]
	}
	d := m.Definition(op.DefinitionKey)
	if op.ProcessId != "" {
		d = m.Process(op.ProcessId, op.Version)
	}
	if d == nil {
		return nil
	}
	return []*Definition{d}
}

// suspend suspends or resumes definitions, by adding to change.
func (m *StateMachine) suspend(op *api.SuspendProcess, change *record.Change) (*api.Deployment, *api.Response) {
	answer := new(api.Deployment)
	var changed []uint64
	for _, d := range m.current.Selected(op) {
		answer.Definitions = append(answer.Definitions, d.Definition)
		key := d.Definition.Key
		if held := m.current.processSettings.HeldIn(key); m.current.suspended(key) == op.Resume || len(api.MergeHoldBefore(held, op.HoldBefore)) > len(held) {
			changed = append(changed, key)
		} else {
			answer.UnchangedDefinitions = append(answer.UnchangedDefinitions, key)
		}
	}
	switch {
	case len(answer.Definitions) == 0:
		return nil, api.Failure(api.Code_NOT_FOUND, "there is no such process definition: a search of definitions lists them")
	case op.Resume:
		change.Resumed = changed
	default:
		change.Suspended = changed
		change.HoldBefore = op.HoldBefore
		return answer, m.current.checkSuspension(change)
	}
	return answer, nil
}

// checkSuspension refuses a change after which the settings would be too large.
func (m *Map) checkSuspension(c *record.Change) *api.Response {
	suspended := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.processSettings.GetSuspended(), c.Suspended))))
	if len(suspended) > maxSuspended {
		return api.Failure(api.Code_TOO_LARGE, "at most %d process definitions can be suspended at once: resume some, or name one version", maxSuspended)
	}
	size := 0
	for _, held := range m.heldAfter(c, suspended) {
		if len(held.ElementIds) > api.MaxHoldBefore {
			return api.Failure(api.Code_TOO_LARGE, "process definition %d would hold tokens before %d elements, and the limit is %d: name fewer", held.Definition, len(held.ElementIds), api.MaxHoldBefore)
		}
		size += held.SizeVT()
	}
	if size > maxHeldBytes {
		return api.Failure(api.Code_TOO_LARGE, "the ids of the held elements of all suspended definitions would take more than %d bytes: name fewer, or one version", maxHeldBytes)
	}
	return nil
}

// index declares or drops the index of a variable, by adding to change.
func (m *StateMachine) index(op *api.IndexVariable, change *record.Change) (*api.Deployment, *api.Response) {
	indexes := m.current.processSettings.GetIndexes()
	exists := slices.ContainsFunc(indexes, isIndex(op))
	switch {
	case len(m.current.versions[op.ProcessId]) == 0:
		return nil, api.Failure(api.Code_NOT_FOUND, "process %q is not deployed: deploy it first, or check the spelling", op.ProcessId)
	case op.Drop && !exists:
		return nil, api.Failure(api.Code_NOT_FOUND, "no operator has had variable %q of process %q indexed, and an index that a model declares cannot be dropped", op.Variable, op.ProcessId)
	case !op.Drop && !exists && len(indexes) >= maxIndexes:
		return nil, api.Failure(api.Code_TOO_LARGE, "operators can declare at most %d indexes: drop one, or declare this one in the model", maxIndexes)
	case op.Drop || !exists:
		change.Index = op
	}
	return new(api.Deployment), nil
}
