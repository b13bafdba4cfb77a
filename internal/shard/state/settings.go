package state

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// The problem: many deletions are decided long after the thing was stored, such as that of an instance's request ids when its
// journal goes. By the settings of that moment, a shorter value would reach back to what was acknowledged under a longer one.
//
// The invariant: whatever was stored under a value is kept for at least that long. So the shard remembers each value that it
// has lowered for as long as anything is owed it, and the end of anything older than the running command comes from
// DedupEnd, IDsEnd or RetentionEnd.

// maxFormerSettings bounds what every commit writes. Beyond it, the oldest two count as one with the longer values.
const maxFormerSettings = 8

// UpdateSettings ignores nil, and settings that are older than the shard's, as from a leader whose node is behind the catalog.
func (s *State) UpdateSettings(settings *record.Settings) {
	old := s.Meta.Settings
	if settings == nil || settings.Version < old.Version {
		return
	}
	former := slices.DeleteFunc(slices.Clone(s.Meta.FormerSettings), func(f *record.FormerSettings) bool {
		return f.Until+max(f.DedupWindow, f.Retention) < s.Meta.Passed
	})
	if hasStored := s.Meta.Block > 0; hasStored && (settings.DedupWindow < old.DedupWindow || settings.Retention < old.Retention) {
		former = append(former, &record.FormerSettings{DedupWindow: old.DedupWindow, Retention: old.Retention, Until: s.Meta.Now})
	}
	if len(former) > maxFormerSettings {
		a := former[0]
		b := former[1]
		former[1] = &record.FormerSettings{DedupWindow: max(a.DedupWindow, b.DedupWindow), Retention: max(a.Retention, b.Retention), Until: b.Until}
		former = former[1:]
	}
	s.Meta.FormerSettings = former
	s.Meta.Settings = settings
}

// DedupEnd returns when the dedup window is over for all the requests that were taken between two times.
func (s *State) DedupEnd(first, last int64) int64 {
	end := last + s.Meta.Settings.DedupWindow
	for _, f := range s.Meta.FormerSettings {
		if first <= f.Until {
			end = max(end, min(last, f.Until)+f.DedupWindow)
		}
	}
	return end
}

// IDsEnd returns until when the ids of those requests are remembered.
func (s *State) IDsEnd(first, last int64) int64 { return max(s.DedupEnd(first, last), last+MinIDLife) }

// RetentionEnd returns when the retention is over for something that ended at a time.
func (s *State) RetentionEnd(endedAt int64) int64 {
	retention := s.Meta.Settings.Retention
	for _, f := range s.Meta.FormerSettings {
		if endedAt <= f.Until {
			retention = max(retention, f.Retention)
		}
	}
	return endedAt + retention
}

// IdLife returns for how long the id of a request that is taken now is remembered.
func (s *State) IdLife() int64 { return max(s.Meta.Settings.DedupWindow, MinIDLife) }

// MinIDLife is far longer than a node goes on repeating one call. However short the dedup window is, those repeats must be recognized.
const MinIDLife = 60 * Second
