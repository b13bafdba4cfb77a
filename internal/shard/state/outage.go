package state

import "strings"

// The problem: a client can repeat a request only while the shard is up. If the dedup window ran on during an outage, or
// between a backup and its restore, the shard would forget the ids just before the repeats arrive.
//
// The invariant: an id whose time ends during an outage is kept afterwards for as long as the outage has lasted, up to one dedup window.
// One whose time ends just after an outage leaves its client MinIDLife for a repeat, or as long as the outage has lasted if that is less.
//
// Such an outage shows as a silence in the log before a term, during which a sweep has fallen due. The leader of a shard
// that was merely idle would have run that. Any other silence may be either, so it gets only the short grace. If all replicas
// stand still, no term may begin, so a leader that notices its own standstill says so with its sweeps.

// forgettingSweeps has the kinds of sweep that can delete a request id.
const forgettingSweeps = string(SweepJournal) + string(SweepIDs) + string(SweepMessage) + string(SweepBroadcast) + string(SweepSeenSignal) +
	string(SweepBatch) + string(SweepCall) + string(SweepReferral) + string(SweepEvaluation) + string(SweepKeptID) + string(SweepDocumentAck)

// BeginTerm is given the time of the entry before the term's first.
func (s *State) BeginTerm(previous int64) {
	silence := s.Meta.Now - previous
	if mayBeIdle := min(s.Meta.SweepFloor, s.Meta.TaskFloor) > s.Meta.Passed; mayBeIdle {
		silence = min(silence, MinIDLife)
	}
	if until := s.EndOfGrace(s.Meta.Now, silence); until != 0 {
		s.forgetNothingUntil(until)
	}
}

// EndOfGrace returns until when ids are kept after a silence that ended at a time, or zero if it was too short for an outage.
func (s *State) EndOfGrace(endedAt, silence int64) int64 {
	if silence <= shortestOutage {
		return 0
	}
	return endedAt + min(silence, s.IdLife())
}

func (s *State) forgetNothingUntil(until int64) {
	s.Meta.ForgetsAfter = max(s.Meta.ForgetsAfter, until)
	s.Meta.OutageSerial = s.Meta.Serial
}

// shortestOutage is longer than a change of leader, and well within the time for which every id is remembered.
const shortestOutage = MinIDLife / 2

// outlastsOutage reports whether an item that was scheduled under a serial must wait until Meta.ForgetsAfter.
func (sq *SweepQueue) outlastsOutage(kind byte, serial uint64) bool {
	return sq.Meta.Passed < sq.Meta.ForgetsAfter && serial <= sq.Meta.OutageSerial && strings.IndexByte(forgettingSweeps, kind) >= 0
}
