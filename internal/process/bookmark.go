package process

import (
	"bytes"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// Most instances keep passing moments at which they are one token on a flow of the
// process itself. All that is left of their past then is how they started, and their
// variables, which lie in the journal. A bookmark names the last such moment, so that a
// load folds only what came after it. It is, in varints:
//
//	version | last key xor instance key | flow | offset of the step | offset of the event in it |
//	(gap before a document of variables | its length)...

const (
	// originEvents say how an instance started.
	originEvents = 2
	// minBookmarked is the version below which a bookmark saves less than it costs.
	minBookmarked = 6
	// MaxBookmark is the most bytes that a bookmark has, in a journal of under 2 MiB.
	MaxBookmark = 5*binary.MaxVarintLen64 + maxLayers*2*3
)

// A strait is such a moment. Its zero value is none.
type strait struct {
	version, lastKey uint64
	flow             *bpmn.Flow
	// event is the offset of the next in its step, and layers counts the variables' documents.
	event, layers int
}

// noteStrait is called before an arrival is taken.
func (r *Runner) noteStrait() {
	inst := r.inst
	root := &r.inst.root
	alone := root.children == 1 && root.arrivals == 1 && len(inst.waits) == 0 && len(inst.inbox) == 0
	plain := !root.interrupted && root.incident == nil && len(root.undo) == 0 && len(inst.migrations) == 0
	if alone && plain && inst.Version >= minBookmarked {
		inst.strait = strait{inst.Version, inst.lastKey, inst.arrivals[0].flow, len(r.step) - lengthRoom, len(root.variables.layers)}
	}
}

// AppendBookmark appends a bookmark into the latest step, given the whole journal and where
// that step begins. If the step has no place for one, earlier bookmarks stay good.
func (inst *Instance) AppendBookmark(dst, journal []byte, stepAt int) (_ []byte, ok bool) {
	s := inst.strait
	variables := &inst.root.variables
	inst.strait = strait{}
	if s.flow == nil || variables.index != nil {
		return dst, false
	}
	b := appendNumbers(dst, s.version, s.lastKey^inst.Key, uint64(s.flow.Index), uint64(stepAt), uint64(s.event))
	for _, doc := range variables.layers[:s.layers] {
		gap := bytes.Index(journal, doc)
		if gap < 0 {
			return dst, false // It was held back, and written after a later one.
		}
		b = appendNumbers(b, uint64(gap), uint64(len(doc)))
		journal = journal[gap+len(doc):]
	}
	return b, true
}

// Resume is Replay for a whole journal, by way of a bookmark that may be empty.
func (inst *Instance) Resume(journal, bookmark []byte) error {
	if len(bookmark) == 0 {
		return inst.Replay(journal)
	}
	if err := inst.ReplayUntil(journal, originEvents); err != nil {
		return err
	}
	inst.execution = execution{spare: inst.spare}
	inst.root = token{variables: store{layers: inst.room.layers}}
	inst.init(inst.Key, inst.Model)

	b := reader{data: bookmark}
	documents := reader{data: journal}
	inst.Version = b.uint()
	inst.lastKey = b.uint() ^ inst.Key
	flow := b.below(len(inst.Model.Flows))
	c := inst.cursor(journal, inst.Version+1)
	c.journal.at = b.below(len(journal))
	sound := c.step.read(&c.journal, inst.Key)
	c.step.events.at = b.below(len(c.step.events.data))
	for b.more() {
		documents.take(b.uint())
		inst.root.variables.set(documents.take(b.uint()))
	}
	if !sound || b.failed || documents.failed {
		return c.corrupt()
	}
	inst.addArrival(&inst.root, inst.Model.Flows[flow])
	return inst.fold(&c, allVersions)
}
