package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// convertCalls brings what format 2 has left of calls, decisions and catchers to this one. Its calls all go on
// as spread calls, and a sweep marks the callers of those that have incidents.
func convertCalls(s *Shard) {
	s.sweeps.soon(sweepOldIncidents, rows.In(tableCall))
	var obsolete []rows.Key
	var deciding []uint64
	s.rows.Scan(rows.In(tableOutbox), rows.In(tableOutbox).End(), func(key, value []byte) bool {
		m := rows.Parse[record.Envelope](value)
		if m.Decide != nil {
			deciding = append(deciding, m.Decide.Instance)
		}
		if m.Decide != nil || m.Throw.GetEcho() {
			obsolete = append(obsolete, bytes.Clone(key))
		}
		return true
	})
	s.rows.Scan(rows.In(tableMessageStart), rows.In(tableMessageStart).End(), func(key, value []byte) bool {
		if len(rows.Parse[record.StartEvent](value).Definitions) == 0 {
			obsolete = append(obsolete, bytes.Clone(key))
		}
		return true
	})
	for _, key := range obsolete {
		s.rows.Delete(key)
	}
	for _, key := range deciding {
		if i := s.instances.get(key); i != nil {
			s.families.adoptWork(i)
		}
		s.instances.cache.release()
	}
}
