package shard

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// UpcomingSweeps returns the rows that the next sweeps before a time will read first. It looks at about limit
// items after a cursor, and returns the new cursor, or nil if there were none.
func (s *Shard) UpcomingSweeps(cursor []byte, before int64, limit int) (first [][]byte, next []byte) {
	next = s.Sweeps.Visit(cursor, before, limit, func(kind byte, argument []byte) {
		switch kind {
		case state.SweepJournal:
			first = append(first, instances.LocatorKey(rows.Number(argument)), instances.BitmapKey(rows.Number(argument)))
		case state.SweepIDs:
			first = append(first, s.starts.LikelyRow(argument[8:]))
		case state.SweepMessage:
			first = append(first, messages.RowKey(rows.Number(argument)))
		case state.SweepKeptID, state.SweepCall, state.SweepReferral, state.SweepEvaluation:
			first = append(first, append([]byte(nil), argument...))
		}
	})
	return first, next
}

// SweptWith returns the row that a sweep will read after another, or nil. It has to read that one to tell. origin is
// the row of UpcomingSweeps that has led there. The way is from a message to its correlation buffer, and from a locator
// through the journal to the start.
func (s *Shard) SweptWith(origin, row []byte) []byte {
	switch {
	case row[0] == messages.RowKey(0)[0]:
		return s.correlationBuffers.BufferRow(keys.FromAge(row[1:]))
	case origin[0] != instances.LocatorKey(0)[0]:
	case row[0] == origin[0]:
		return s.instances.Segments.HomeOf(keys.FromAge(origin[1:]))
	case instances.IsHome(row):
		defer s.instances.Release()
		read := &api.GetInstance{InstanceKey: keys.FromAge(origin[1:])}
		if s.instances.IsSmallRead(&api.Request{Op: &api.Request_GetInstance{GetInstance: read}}) {
			if i := s.instances.Get(read.InstanceKey); i != nil && !i.WasMigrated() {
				return s.starts.LikelyRow(s.starts.StartRow(i))
			}
		}
	}
	return nil
}

// IsSwept reports whether the sweeps have reached a cursor of UpcomingSweeps.
func (s *Shard) IsSwept(cursor []byte) bool {
	return int64(rows.Number(cursor[1:])) <= s.Meta.Passed && s.Rows.Get(cursor) == nil
}
