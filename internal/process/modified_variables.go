package process

// A ModifiedWrite is what a modification's request has set in a scope that was there before.
type ModifiedWrite struct {
	Write
	Time int64
}

// ModifiedWrites finds those in some steps of an instance's journal, in order. A modification makes its writes and places its
// tokens before it enters any, so what its elements compute follows the last placement or another kind of event.
func (inst *Instance) ModifiedWrites(steps []byte, firstVersion uint64) (found []ModifiedWrite, _ error) {
	var modifiedAt uint64
	var unconfirmed []ModifiedWrite
	for c := inst.cursor(steps, firstVersion); c.more(); {
		if !c.step.events.more() {
			modifiedAt = 0
		}
		if err := c.advance(); err != nil {
			return nil, err
		}
		switch e := &c.event; {
		case e.kind == instanceModified:
			modifiedAt = c.at.version
			unconfirmed = nil
		case modifiedAt == 0, e.kind == timerScheduled, e.kind == messageWaitOpened, e.kind == conditionWaitOpened, e.kind == signalWaitOpened, e.kind == signalWaitRequested:
		case e.kind == elementPlaced:
			found = append(found, unconfirmed...)
			unconfirmed = nil
		case e.kind != variablesSet:
			modifiedAt = 0
		case e.destination == toInstance:
			unconfirmed = append(unconfirmed, ModifiedWrite{Write{inst.root.id, e.variables}, c.at.time})
		case e.destination == toLocals && e.subject < modifiedAt:
			unconfirmed = append(unconfirmed, ModifiedWrite{Write{e.subject, e.variables}, c.at.time})
		}
	}
	return found, nil
}

// ValueIn returns that of a variable in one scope, which may have ended, or nil.
func (inst *Instance) ValueIn(scope uint64, name []byte) []byte {
	if t := inst.token(scope); t != nil {
		return t.variables.get(string(name))
	}
	return nil
}
