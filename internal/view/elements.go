package view

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view/index"
)

// The index names an element by its number, so a count or a search needs the models of all the definitions that have
// active elements. Parsing those in one go could take the apply loop for many seconds, and they may not all fit in the
// cache. So the view remembers the little that it needs of each element, and learns that over several steps.

// elementCacheBytes is enough for tens of thousands of elements, each of which takes elementOverhead beyond its texts.
const elementCacheBytes, elementOverhead = 8 << 20, 200

// An element is what the view needs of a bpmn.Element. Unlike that, it does not keep the whole model in memory.
type element struct {
	id, name, typeName                       string
	isBody, isJoin, mayHaveJob, hasListeners bool
	// processName and versionTag are set for the process itself.
	processName, versionTag string
}

func summarize(e *bpmn.Element) element {
	return element{
		id: e.ID, name: e.Name, typeName: e.Type,
		isBody: e.Kind == bpmn.MultiInstance, isJoin: e.IsJoin(), mayHaveJob: e.MayHaveJob(), hasListeners: e.Listeners != nil,
	}
}

// withElements runs f, which may call element and affordableModel. If it reports false, some elements were not known and the slice has
// parsed enough. The caller must then discard what f has made, and try again in a later slice.
func (v *View) withElements(f func()) (complete bool) {
	v.parseUntil = v.shard.ParseWork() + shard.SliceParseWork
	v.lackedElement = false
	f()
	return !v.lackedElement
}

// affordableModel returns nil if the model is not cached, and the slice has parsed enough.
func (v *View) affordableModel(definition uint64) *bpmn.Process {
	if v.shard.ParseWork() >= v.parseUntil {
		return v.shard.CachedModel(definition)
	}
	return v.shard.Model(definition)
}

// element returns the element of a term.
func (v *View) element(term index.Term) element {
	if known := v.elements.Get(term); known != nil {
		return *known
	}
	model := v.affordableModel(term.Definition())
	if model == nil {
		v.lackedElement = true
		return element{}
	}
	e := summarize(model.Elements[term.Value()])
	if term.Value() == 0 {
		e.processName = model.Name
		e.versionTag = model.VersionTag
	}
	v.elements.Put(term, &e, elementOverhead+len(e.id)+len(e.name)+len(e.processName)+len(e.versionTag))
	return e
}

// processOf returns the element that stands for the process of a term's definition.
func (v *View) processOf(term index.Term) element {
	return v.element(index.NewTerm(index.Element, term.Definition(), 0))
}
