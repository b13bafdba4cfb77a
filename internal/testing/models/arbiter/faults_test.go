package arbiter

// A party that is dead, paused or cut off needs no step of its own, because the search also tries the orders in which it takes none.

// reboot loses a party's memory.
func (w *world) reboot(i int) bool {
	p := &w.party[i]
	*p = party{disk: p.disk, phase: rebooted, lost: p.lost, older: p.older}
	for j := range w.party {
		if r := &w.party[j].round; r.purpose != 0 && int(r.first) == i {
			r.outdated |= setOf(i)
		}
	}
	return true
}

// replaceDisk reboots a party on another disk, which knows of nobody's later incarnations.
func (w *world) replaceDisk(i int, d disk) {
	for j := range w.party {
		w.party[j].round.outdated &^= setOf(i)
	}
	w.party[i].disk = d
	w.reboot(i)
}

// wipe empties a disk. The arbiter cannot tell that from a group of which it has no record.
func (w *world) wipe(i int) bool {
	if i == arbiter && w.mistake == unknownGroupIsNew {
		w.party[i] = party{disk: w.firstDisk(i)}
		return true
	}
	w.replaceDisk(i, disk{})
	w.party[i].lost = true
	w.party[i].older = false
	return true
}

func (w *world) takeCopy(i int) bool {
	w.copied = w.party[i].disk
	w.copyOf = setOf(i)
	return w.party[i].phase == verified
}

// restore puts back the copy of a disk, or its first state if no copy was taken.
func (w *world) restore(i int) bool {
	d := w.firstDisk(i)
	if w.copyOf.has(i) {
		d = w.copied
	}
	w.replaceDisk(i, d)
	w.party[i].lost = false
	w.party[i].older = true
	if i == arbiter && w.mistake == arbiterTrustsItsDisk {
		w.party[i].phase = verified
		w.party[i].older = false
	}
	return true
}

// beyondFaultModel reports whether two of a recovery's three parties have rebooted on older copies. That looks like
// a loss of power, from which a group must return unaided. It is the one loss that the guarantees admit.
func (w *world) beyondFaultModel(asker, second *party) bool {
	copies := 0
	for _, older := range [...]bool{asker.older, asker.round.older, second.older && !second.runs()} {
		if older {
			copies++
		}
	}
	return copies > 1 && w.mistake != twoOlderCopies
}
