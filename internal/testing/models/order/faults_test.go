package order

import "slices"

// disturb has some things happen that the protocol does not control.
func (w *world) disturb() {
	id := w.IntN(nodes)
	n := &w.nodes[id]
	switch dice := w.IntN(1000); {
	case dice < 100:
		n.drift = drift * w.sign()
		n.pull = w.sign()
	case dice < 200:
		n.side = w.IntN(2)
	case dice < 250:
		w.reboot(id)
	case dice < 253 && w.next == nil:
		w.blackout()
	case dice < 263 && w.next == nil:
		w.chooseVoters()
	}
	w.changeVoters(id)
	w.requests = append(w.requests, &request{at: w.IntN(nodes), commitsLeft: 1 + w.IntN(3), after: w.replied})
	w.requests = w.requests[max(0, len(w.requests)-20):]
}

func (w *world) sign() int { return 1 - 2*w.IntN(2) }

// reboot loses the frames to the node too, since each names the boot that it answers.
func (w *world) reboot(id int) {
	n := &w.nodes[id]
	*n = node{held: map[int]vote{}, term: n.term, stopped: n.stopped, logged: n.logged, drift: n.drift, pull: n.pull, side: n.side, abstainsUntil: w.now + voteLife}
	w.frames = slices.DeleteFunc(w.frames, func(f frame) bool { return f.to == id })
}

func (w *world) blackout() {
	for id := range w.nodes {
		w.reboot(id)
		w.nodes[id].mayGuess = true
	}
}

func (w *world) chooseVoters() {
	chosen := w.Perm(nodes)[:voters]
	if !slices.ContainsFunc(chosen, func(id int) bool { return w.nodes[id].interval == nil }) {
		w.next = chosen
	}
}

// changeVoters is rule 5. It lets one node hear from the catalog, which is on side zero.
func (w *world) changeVoters(id int) {
	term := len(w.terms) - 1
	if n := &w.nodes[id]; n.side == 0 {
		if n.term < term {
			n.term = term
			n.vote = nil
		}
		if w.next != nil {
			n.stopped = term
			n.vote = nil
		}
	}
	stopped := 0
	for _, voter := range w.terms[term] {
		if w.nodes[voter].stopped == term {
			stopped++
		}
	}
	if stopped < majority {
		w.closedAt = w.now
	}
	if w.next != nil && (w.now-w.closedAt >= voteLife || w.mistake == changesVotersAtOnce) {
		w.terms = append(w.terms, w.next)
		w.next = nil
	}
}
