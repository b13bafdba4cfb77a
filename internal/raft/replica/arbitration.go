package replica

import (
	"slices"

	"github.com/millrace-io/millrace/internal/raft/recovery"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// This file has the messages between a replica and its group's arbiter.

// consultAfterTicks is how long a replica that has started waits for both its peers. A third disk may have evidence that the arbiter lacks.
const consultAfterTicks = 3

// hasArbiter is false for a group that an operator has left to one survivor.
func (r *Replica) hasArbiter() bool { return r.Arbiter != 0 && len(r.Replicas) == 3 && !r.isObserver() }

// lacksThirdParty reports whether the replica can reach neither its arbiter nor one of its peers.
func (r *Replica) lacksThirdParty() bool {
	return r.hasArbiter() && slices.ContainsFunc(r.others(), r.host.Mesh.Dead) && r.host.Mesh.Dead(r.Arbiter)
}

func (h *Host) sendArbitration(to uint64, m *wire.Arbitration) {
	h.Mesh.Send(to, mesh.Arbitration, mesh.Immediate, m)
}

func (h *Host) receiveArbitration(from uint64, m *wire.Arbitration) {
	if a := h.arbiterOf(m.Group); a != nil && slices.Contains(a.Replicas, from) {
		a.receive(from, m)
	} else if r := h.byID[m.Group]; r != nil && r.hasArbiter() && from == r.Arbiter && r.lifecycle.logReconciled() {
		r.receiveFromArbiter(m)
	}
}

func (a *arbiter) poll() {
	for _, id := range a.Replicas {
		if !a.machine.Verified() {
			a.host.sendArbitration(id, &wire.Arbitration{Group: a.ID, Nonce: a.nonce, Purpose: wire.Arbitration_POLL})
		}
	}
}

func (a *arbiter) receive(from uint64, m *wire.Arbitration) {
	if m.Purpose == wire.Arbitration_POLL {
		if m.Nonce == a.nonce {
			a.machine.OnTestimony(recovery.Rank(a.Replicas, from), decodeTestimony(m.Answer))
			a.save()
		}
		return
	}
	note := decodeNote(m.Note)
	answer := &wire.Arbitration{Group: a.ID, Nonce: m.Nonce, Purpose: m.Purpose, Note: encodeNote(note), Pipelined: m.Pipelined}
	answer.Accepted = m.Purpose == wire.Arbitration_NOTE && a.machine.Accept(note)
	if !answer.Accepted {
		answer.Answer = encodeTestimony(a.machine.Testify(note.Incarnations))
	}
	a.save()
	a.host.afterSync(func() { a.host.sendArbitration(from, answer) })
}

func (r *Replica) receiveFromArbiter(m *wire.Arbitration) {
	switch {
	case m.Purpose == wire.Arbitration_POLL:
		r.answerPoll(m.Nonce)
	case !m.Accepted:
		r.takeArbitersTestimony(m)
	case r.node != nil:
		r.node.gate.onAnswer(m)
	}
}

// answerPoll waits for the log, as answerProbe does.
func (r *Replica) answerPoll(nonce uint64) {
	if r.node != nil {
		r.node.drain()
	}
	r.afterDurable(func() {
		testimony := encodeTestimony(r.recovery.Testify(r.recoveryLog()))
		r.host.sendArbitration(r.Arbiter, &wire.Arbitration{Group: r.ID, Nonce: nonce, Purpose: wire.Arbitration_POLL, Answer: testimony})
	})
}

func (r *Replica) takeArbitersTestimony(m *wire.Arbitration) {
	testimony := decodeTestimony(m.Answer)
	if r.recovery.MayRun() && r.recovery.HearOf(testimony.Note.Incarnations) {
		r.onSuperseded()
		return
	}
	before := r.recovery.Durable().Own
	if m.Purpose == wire.Arbitration_CONSULT {
		question := recovery.Question{Nonce: m.Nonce, Incarnations: decodeNote(m.Note).Incarnations, Beside: m.Pipelined}
		r.recovery.OnTestimony(question, testimony, r.recoveryLog())
	}
	r.saveRecovery()
	if r.recovery.Durable().Own != before {
		r.sendProbes(r.recovery.Probes(true))
	}
}

func (r *Replica) tickConsultation() {
	switch {
	case r.recovery.Phase() == recovery.Verified:
		r.ticksUnverified = 0
	case r.hasArbiter():
		r.ticksUnverified++
	}
}

// consultArbiter follows each answer of a peer, which is asked at each tick.
func (r *Replica) consultArbiter() {
	if !r.hasArbiter() || r.ticksUnverified < consultAfterTicks {
		return
	}
	if q, ask := r.recovery.Question(r.node != nil && r.node.leader != 0); ask {
		question := &wire.Arbitration{Group: r.ID, Nonce: q.Nonce, Purpose: wire.Arbitration_CONSULT, Pipelined: q.Beside}
		question.Note = encodeNote(recovery.Note{Incarnations: q.Incarnations})
		r.afterDurable(func() { r.host.sendArbitration(r.Arbiter, question) })
	}
}

func encodeNote(n recovery.Note) *wire.Arbitration_Note {
	encoded := &wire.Arbitration_Note{Term: n.Term, CommittedTerm: n.Committed.Term, CommittedIndex: n.Committed.Index}
	for _, incarnation := range n.Incarnations {
		encoded.Incarnations = append(encoded.Incarnations, uint64(incarnation))
	}
	return encoded
}

func decodeNote(encoded *wire.Arbitration_Note) recovery.Note {
	n := recovery.Note{Term: encoded.GetTerm(), Committed: recovery.Position{Index: encoded.GetCommittedIndex(), Term: encoded.GetCommittedTerm()}}
	for i := range min(len(n.Incarnations), len(encoded.GetIncarnations())) {
		n.Incarnations[i] = recovery.Incarnation(encoded.Incarnations[i])
	}
	return n
}

func encodeTestimony(t recovery.Testimony) *wire.Arbitration_Testimony {
	return &wire.Arbitration_Testimony{Note: encodeNote(t.Note), FloorTerm: t.Floor.Term, FloorIndex: t.Floor.Index, Witness: t.Witness, Intact: t.Intact}
}

func decodeTestimony(t *wire.Arbitration_Testimony) recovery.Testimony {
	floor := recovery.Position{Index: t.GetFloorIndex(), Term: t.GetFloorTerm()}
	return recovery.Testimony{Note: decodeNote(t.GetNote()), Floor: floor, Witness: t.GetWitness(), Intact: t.GetIntact()}
}
