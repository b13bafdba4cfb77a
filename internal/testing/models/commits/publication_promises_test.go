package commits

import "cmp"

// broken returns the first promise that a state breaks.
func (p publication) broken(s world) promise {
	found := p.brokenByJournals(&s)
	for c := range p.sends {
		found = cmp.Or(found, p.brokenByCall(&s, c))
	}
	for w := range s.waits {
		found = cmp.Or(found, p.brokenByWait(&s, w))
	}
	return found
}

// processTook reports whether the journals of a wait's process have a message.
func (p publication) processTook(s *world, w int, m message) bool {
	return s.waits[w].took == m || !p.twoProcesses && s.waits[1-w].took == m
}

func (p publication) brokenByJournals(s *world) promise {
	switch a := s.waits[0].took; {
	case a.id == 0 || a.id != s.waits[1].took.id:
		return kept
	case !p.twoProcesses:
		return doubled
	case a != s.waits[1].took:
		return twoContents
	default:
		return kept
	}
}

func (p publication) brokenByWait(s *world, w int) promise {
	it := s.waits[w]
	b := &s.box
	var r row
	if it.took.id != 0 {
		r = *b.rowOf(it.took.id)
	}
	switch {
	case it.heard && it.took.id != 0 && (r.message != it.took || !r.delivered[p.processOf(w)]):
		return disagreement
	case p.also == takenBeforeLogged && it.took.id != 0 && r.message != it.took:
		return takenBeforeLogged
	case p.also == needsAnotherShard && p.twoProcesses && b.subscribed[w] && !it.closed && !it.confirmed && p.owed(b, w).id != 0 && b.offered[w].id == 0:
		return needsAnotherShard
	default:
		return kept
	}
}

func (p publication) brokenByCall(s *world, c int) promise {
	m := p.sends[c]
	switch s.calls[c].stage {
	case refused:
		if (s.waits[0].took == m || s.waits[1].took == m) && !p.mayTakeEffect(s, m) {
			return refusedTookEffect
		}
	case acknowledged:
		if s.box.rowOf(m.id).message != m {
			return lost
		}
		for w, it := range s.waits {
			if it.confirmed && !p.processTook(s, w, m) {
				return missed
			}
		}
		for d, other := range p.sends {
			if s.calls[d].stage == acknowledged && (other.id == m.id) != (s.calls[d].key == s.calls[c].key) {
				return wrongKey
			}
		}
	}
	return kept
}

// mayTakeEffect reports whether some call with a message is sent and not refused. A refusal speaks only for its own call.
func (p publication) mayTakeEffect(s *world, m message) bool {
	for c, sent := range p.sends {
		if sent == m && s.calls[c].stage != unsent && s.calls[c].stage != refused {
			return true
		}
	}
	return false
}
