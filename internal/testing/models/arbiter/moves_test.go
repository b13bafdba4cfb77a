package arbiter

// A group never changes its members. To move or split, it logs a seal, and its successors begin from its last state.
// They are new groups, with records of their own at their arbiters. Groups share nothing after the seal, so the search watches
// one at a time: it either stays with the parent, or follows one successor. That covers a move and either half of a split.

// logSeal has a leader append the group's last entry.
func (w *world) logSeal(leader int) bool {
	if w.sealed || w.successor || !w.write(leader) {
		return false
	}
	w.sealed = true
	w.seal = w.party[leader].log
	return true
}

func (w *world) hasEnded() bool { return w.sealed && w.acknowledged.contains(&w.seal) }

// dropRecord has the arbiter delete its record of a parent. Replicas that missed the seal must not revive the group then.
func (w *world) dropRecord() bool {
	if !w.hasEnded() {
		return false
	}
	w.sealed = false
	w.seal = log{}
	return w.wipe(arbiter)
}

// followSuccessor turns to a successor. Its replicas were founded empty before the seal, and any fault that their machines have
// not got over is theirs too. Its arbiter has never heard of it. The first state, which stands for all that the parent
// acknowledged, counts as committed before any replica has it.
func (w *world) followSuccessor() bool {
	if !w.hasEnded() {
		return false
	}
	parent := *w
	*w = world{successor: true, acknowledged: firstState, mistake: w.mistake, left: w.left}
	for i, p := range parent.party[:arbiter] {
		w.party[i] = party{disk: w.firstDisk(i), lost: p.lost, older: p.older}
		if p.phase != verified {
			w.reboot(i)
		}
		if p.lost {
			w.wipe(i)
		}
	}
	return w.wipe(arbiter)
}

// fork gives an empty replica of a successor the first state. That can happen again after a fault, because an older copy brings the parent back.
func (w *world) fork(i int) bool {
	p := &w.party[i]
	if !w.successor || p.log.length != 0 {
		return false
	}
	p.log = firstState
	if w.mistake == forkProvesDisk {
		p.phase = catchingUp
	}
	p.verifyIfCaughtUp()
	return true
}

// siblingDeclares has the other half of a split tell the same arbiter that all its replicas are in sync. That must not touch this half's record.
func (w *world) siblingDeclares() bool {
	a := &w.party[arbiter]
	if w.mistake == siblingsShareRecord {
		a.note = note{term: a.term, serial: 9, inSync: allReplicas}
	}
	return w.successor
}
