package process

import (
	"bytes"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A replay offset shortens the loading of an instance from its journal.
//
// Most instances often pass a resume point: a moment at which the whole state is one token on a
// top-level sequence flow. Only two things from the past matter then: how the instance started, and
// its variables, whose bytes are in the journal already. A replay offset records the last such point, so
// a load folds the first events, restores the point, and folds only what follows it.
//
// The encoding is these varints: the version, the last key xor the instance key, the flow's index
// together with Instance.notes and Instance.stickyFlags, the step's offset in the journal, the event's offset in the step, and then for each document of
// variables the gap before it and its length.

const (
	// headEvents is how many events at the head of a journal say how the instance started.
	headEvents = 2
	// minReplayOffsetVersion is the version below which a replay offset saves less than it costs.
	minReplayOffsetVersion = 6
	// MaxReplayOffset is the most bytes that a replay offset has, in a journal of under 2 MiB.
	MaxReplayOffset = 5*binary.MaxVarintLen64 + maxLayers*2*3
)

// A resumePoint is a moment that a replay offset can record. The zero value means that there is none.
type resumePoint struct {
	version, lastKey, notes uint64
	flow                    *bpmn.Flow
	// event is the offset of the next event in its step. layers is the number of documents of
	// variables that the instance had then.
	event, layers int
}

// AppendReplayOffset appends a replay offset for the last resume point of the latest step, given the whole
// journal and the step's offset. It reports false if the step has no usable resume point; an
// earlier replay offset is still valid then.
func (inst *Instance) AppendReplayOffset(dst, journal []byte, stepAt int) (_ []byte, ok bool) {
	s := inst.resumePoint
	variables := &inst.root.variables
	inst.resumePoint = resumePoint{}
	if s.flow == nil || variables.index != nil {
		return dst, false
	}
	notesAndFlow := s.notes*uint64(len(inst.Model.Flows)) + uint64(s.flow.Index)
	b := appendNumbers(dst, s.version, s.lastKey^inst.Key, stickyFlagValues*notesAndFlow+inst.stickyFlags(), uint64(stepAt), uint64(s.event))
	for _, layer := range variables.layers[:s.layers] {
		doc := layer.Bytes()
		gap := bytes.Index(journal, doc)
		if gap < 0 || layer.Saved() > 0 {
			return dst, false // The document is packed or was applied out of journal order, which a replay offset cannot express.
		}
		b = appendNumbers(b, uint64(gap), uint64(len(doc)))
		journal = journal[gap+len(doc):]
	}
	return b, true
}

// Resume loads a whole journal like Replay, but skips the part that the replay offset covers. The
// replay offset may be empty.
func (inst *Instance) Resume(journal, replayOffset []byte) error {
	if len(replayOffset) == 0 {
		return inst.Replay(journal)
	}
	if err := inst.ReplayUntil(journal, headEvents); err != nil {
		return err
	}
	inst.execution = execution{spare: inst.spare}
	inst.root = token{variables: store{layers: inst.arena.layers}}
	inst.init(inst.Key, inst.Model)

	b := reader{data: replayOffset}
	documents := reader{data: journal}
	inst.Version = b.uint()
	inst.lastKey = b.uint() ^ inst.Key
	packed := b.uint()
	inst.setStickyFlags(packed % stickyFlagValues)
	c := inst.cursor(journal, inst.Version+1)
	c.journal.at = b.below(len(journal))
	sound := c.step.read(&c.journal, inst.Key)
	c.step.events.at = b.below(len(c.step.events.data))
	for b.more() {
		documents.take(b.uint())
		inst.root.variables.set(documents.take(b.uint()))
	}
	flows := uint64(len(inst.Model.Flows))
	if !sound || flows == 0 || b.failed || documents.failed {
		return c.corrupt()
	}
	inst.notes = packed / stickyFlagValues / flows
	inst.addArrival(&inst.root, inst.Model.Flows[packed/stickyFlagValues%flows])
	return inst.fold(&c, allVersions)
}
