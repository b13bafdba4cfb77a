package replay

import (
	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
)

// takes reports whether a binding can lead to a version that has some tag.
func takes(b bpmn.Binding, tag string) bool { return b.Type != bpmn.ByVersionTag || b.Tag == tag }

// reachesCandidate reports whether a member's binding can lead to the candidate's files. Those are another deployment than a recorded caller's.
func (r *run) reachesCandidate(caller *member, b bpmn.Binding) bool {
	return r.candidate != nil && (b.Type != bpmn.SameDeployment || caller.file.isCandidate)
}

func (r *run) decide(m *member, waitID uint64) {
	w := m.Wait(waitID)
	if w == nil {
		return
	}
	var f *file
	if !w.IsDecided() {
		f = r.fileOfDecision(m, w)
	}
	if r.stop != nil {
		return
	}
	r.use(f)
	r.note(m, r.runner.Decide(m.Instance, r.cause(), waitID, 1, 1, f.decision(w.Name)))
}

// bindForm finds a form missing as often as the record did, and otherwise takes it to be deployed.
func (r *run) bindForm(m *member, waitID uint64) {
	w := m.Wait(waitID)
	if w == nil {
		return
	}
	key := uint64(1)
	if missing := (occurrence{instance: m.Key, event: "USER_TASK_NOT_CREATED", element: w.ElementID(), name: w.Name}); r.count[missing] < r.record.count[missing] {
		key = 0
	}
	r.note(m, r.runner.BindForm(m.Instance, r.cause(), waitID, key))
}

// fileOfDecision returns nil if the record says that none was deployed, or if the run has to stop.
func (r *run) fileOfDecision(m *member, w *process.Wait) *file {
	fits := func(f *file) bool {
		return f.decision(w.Name) != nil && takes(w.Binding(), f.decision(w.Name).VersionTag)
	}
	if r.reachesCandidate(m, w.Binding()) && fits(r.candidate.decisions[w.Name]) {
		return r.candidate.decisions[w.Name]
	}
	at := decisionAt(m.Key, w.ElementID(), w.Name)
	at.number = r.count[at]
	if key, isRecorded := r.record.decisions[at]; isRecorded && (key == 0 || fits(r.files[key])) {
		return r.files[key]
	}
	r.giveUp(m.Instance, w.ElementID(), "neither the record nor the candidate has that version of decision %s", w.Name)
	return nil
}
