package process

// The host can stop an instance that is filling a nearly full disk. The step's input is recorded
// as usual, so nothing that was acknowledged is lost. But each token stops at the next element with
// an incident, and resolving that enters the element.
//
// A spawner can have any number of children, so only its next child gets an incident. The others are
// deferred until that incident is resolved, or until an earlier child completes.

func stoppedForDisk() *failure {
	return fail(diskNearlyFull, "the disk is nearly full, and this instance's journal has been growing quickly: "+
		"make room and resolve this, or cancel the instance and erase it")
}

// isStopped reports whether t, which may be nil, has the incident of a nearly full disk.
func (t *token) isStopped() bool {
	return t != nil && t.incident != nil && t.incident.kind == diskNearlyFull
}

// stop is arrive for an instance that must stop.
func (r *Runner) stop(a arrival) {
	target := a.flow.Target
	if a.scope.spawns() {
		r.inst.loadChildren(a.scope)
	}
	switch {
	case a.mustJoin():
		r.arrive(a)
	case a.scope.spawns() && a.scope.newestChild.isStopped():
		r.emit(&event{kind: activationDeferred, element: target})
	default:
		r.work += elementWork
		r.emit(&event{kind: elementActivated, element: target, key: r.scopeKey(target)})
		r.raise(r.inst.newestToken(), stoppedForDisk())
	}
}

// applyResolution folds the resolution of t's incident.
func (inst *Instance) applyResolution(t *token) {
	if t.isStopped() && t.parent.spawns() {
		inst.queueChild(t.parent)
	}
	inst.setIncident(t, nil)
}
