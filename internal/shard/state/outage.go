package state

import "strings"

// The problem: a client can repeat a request only while the shard is up. If the dedup window ran on during an outage, or
// between a backup and its restore, the shard would forget the ids just before the repeats arrive.
//
// The invariant: an id whose time ends during an outage is kept afterwards for as long as the outage has lasted, up to one dedup window.
//
// Such an outage shows as a silence in the log before a term, during which a sweep has fallen due. The leader of a shard
// that was merely idle would have run that.

// forgettingSweeps has the kinds of sweep that can delete a request id.
const forgettingSweeps = string(SweepJournal) + string(SweepIDs) + string(SweepMessage) + string(SweepBroadcast) + string(SweepSeenSignal) +
	string(SweepBatch) + string(SweepCall) + string(SweepReferral) + string(SweepEvaluation) + string(SweepKeptID) + string(SweepDocumentAck)

// BeginTerm is given the time of the entry before the term's first.
func (s *State) BeginTerm(previous int64) {
	if silence := s.Meta.Now - previous; silence > shortestOutage && min(s.Meta.SweepFloor, s.Meta.TaskFloor) <= s.Meta.Passed {
		s.Meta.ForgetsAfter = max(s.Meta.ForgetsAfter, s.Meta.Now+min(silence, s.IdLife()))
		s.Meta.OutageSerial = s.Meta.Serial
	}
}

// shortestOutage is longer than a change of leader, and well within the time for which every id is remembered.
const shortestOutage = MinIDLife / 2

// outlastsOutage reports whether an item that was scheduled under a serial must wait until Meta.ForgetsAfter.
func (sq *SweepQueue) outlastsOutage(kind byte, serial uint64) bool {
	return sq.Meta.Passed < sq.Meta.ForgetsAfter && serial <= sq.Meta.OutageSerial && strings.IndexByte(forgettingSweeps, kind) >= 0
}
