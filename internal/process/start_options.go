package process

import (
	"encoding/json"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// startOptions is what a start can ask for beside its variables. Few do, so they have an event of their own.
// It is always the second, which a load reads even if it has a bookmark.
type startOptions struct {
	Tags           []string `json:"tags,omitempty"`
	TerminateAfter []string `json:"terminateAfter,omitempty"`
}

func (o *startOptions) encode() []byte {
	if o == nil {
		return nil
	}
	doc, _ := json.Marshal(o) // It has only strings.
	return doc
}

func checkStartOptions(model *bpmn.Process, req *api.Start) *Refusal {
	for _, id := range req.TerminateAfter {
		if model.Element(id) == nil {
			return refuse(api.Code_INVALID_ARGUMENT, "the instance cannot be terminated after %q: process %q has no activity, event or gateway with that id", id, model.ID)
		}
	}
	return nil
}

// setStartOptions must follow the event that starts the instance.
func (r *Runner) setStartOptions(req *api.Start) {
	if len(req.Tags)+len(req.TerminateAfter) > 0 {
		options := startOptions{req.Tags, req.TerminateAfter}
		r.emitAbout(&r.inst.root, &event{kind: startOptionsSet, variables: options.encode(), destination: nowhere})
	}
}

// Tags returns the tags of the instance's start. The caller must not change them.
func (inst *Instance) Tags() []string { return inst.options.tags() }

func (o *startOptions) tags() []string {
	if o == nil {
		return nil
	}
	return o.Tags
}

// terminatesAfter reports whether the instance is to be terminated once an element has ended. Of a
// multi-instance activity, only the body counts. o may be nil.
func (o *startOptions) terminatesAfter(e *bpmn.Element) bool {
	return o != nil && slices.Contains(o.TerminateAfter, e.ID) && e.Scope.Kind != bpmn.MultiInstance
}
