package process

import (
	"fmt"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// FromJournal folds a whole journal. models returns the process of a definition, or nil if there is none.
func FromJournal(key uint64, journal []byte, models func(definition uint64) *bpmn.Process) (*Instance, error) {
	var first step
	var started event
	sound := first.read(&reader{data: journal}, key)
	kind := eventKind(first.events.below(len(eventKinds)))
	first.events.uint() // This is the element, which means nothing without the model.
	started.readFields(&first.events, position{instanceKey: key, version: 1})
	if !sound || first.events.failed || kind != instanceStarted || models(started.definitionKey()) == nil {
		return nil, fmt.Errorf("journal of instance %d at version 1: %w", key, errCorrupt)
	}
	inst := New(key, models(started.definitionKey()))
	inst.Models = models
	return inst, inst.Replay(journal)
}
