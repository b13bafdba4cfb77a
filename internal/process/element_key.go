package process

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// shownKey returns the key by which clients know a token, which must not have been removed. Unless an event has
// given it one, that is computed, and so costs the journal nothing.
func (t *token) shownKey() uint64 {
	if t.key != 0 || t.parent == nil {
		return t.key
	}
	root := t
	for root.parent != nil {
		root = root.parent
	}
	return keys.OfElement(root.key, t.id)
}

// tokenShownAs undoes shownKey. It returns nil unless the token is active.
func (inst *Instance) tokenShownAs(key uint64) *token {
	if key == inst.Key {
		return &inst.root
	}
	if id, ok := keys.VersionOfElement(inst.Key, key); ok {
		return inst.token(id)
	}
	if t := inst.tokenWith(key); t != nil && t.key == key {
		return t
	}
	return nil
}

// waitsWithoutKey reports whether an element waits although no event of its waits gives it a key.
func waitsWithoutKey(e *bpmn.Element) bool {
	return e.Kind == bpmn.ReceiveTask || e.Kind == bpmn.CatchEvent || e.Kind == bpmn.EventGateway
}

// needsKeyAtActivation reports whether the next event, which activates an element, has to give it a key.
// A write that names only an element must find its instance without a scan.
func (inst *Instance) needsKeyAtActivation(e *bpmn.Element) bool {
	return e.IsScope() || waitsWithoutKey(e) && keys.PackedElement(inst.Key, inst.Version+1) == 0
}

// keepsComputedKey reports whether t has waited under its computed key, which an incident must then not replace.
func (r *Runner) keepsComputedKey(t *token) bool {
	return (t.finished || t.waits != nil) && waitsWithoutKey(t.element) && keys.PackedElement(r.inst.Key, t.id) != 0
}

// replacesComputedKey does for a catch event what scopeKey does for other elements after a setback. Only folding e shows whether
// it begins such a token, so this follows that, and reports whether it has changed e.
func (r *Runner) replacesComputedKey(e *event) bool {
	inst := r.inst
	if len(inst.tokens) == 0 {
		return false
	}
	t := inst.newestToken()
	if t.id != inst.Version || t.key != 0 || !r.host.PredatesRollback(inst.Key) {
		return false
	}
	inst.takeOwnKey(t, r.withOwnKey(t, e))
	return true
}

// ownKey returns a new key for the message subscription or the evaluation that an event records, if the instance has been set back.
// Otherwise it returns zero, and clients get a key that is computed from the event's version.
func (r *Runner) ownKey(kind eventKind) uint64 {
	if kind != messageWaitOpened && kind != decisionEvaluated && kind != decisionFailed || !r.host.PredatesRollback(r.inst.Key) {
		return 0
	}
	return r.host.NewKey(keys.Slot(r.inst.Key))
}
