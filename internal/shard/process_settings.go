package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The shard's ProcessSettings say which definitions are suspended, and which variables operators have had
// indexed. They are one row of bounded size, or none if they are empty. They come from the catalog in a rollout,
// together with the start events, and so are in force on every shard once their change has been acknowledged.

// ProcessSettings returns nil if there have never been any. The caller must not change them.
func (s *state) ProcessSettings() *record.ProcessSettings {
	if s.processSettings == nil && s.meta.ProcessSettingsVersion != 0 {
		// This is not metered, because a replica that has them in memory does not read them.
		stored := rows.Parse[record.ProcessSettings](s.rows.Unmetered.Get(rows.In(tableProcessSettings)))
		s.processSettings = cmp.Or(stored, &record.ProcessSettings{Version: s.meta.ProcessSettingsVersion})
	}
	return s.processSettings
}

// ProcessSettingsVersion returns their version without reading them.
func (s *state) ProcessSettingsVersion() uint64 { return s.meta.ProcessSettingsVersion }

// updateProcessSettings ignores settings that are no newer than the shard's, and nil.
func (s *state) updateProcessSettings(settings *record.ProcessSettings) {
	if settings.GetVersion() > s.meta.ProcessSettingsVersion {
		if key := rows.In(tableProcessSettings); len(settings.Suspended) > 0 || len(settings.Indexes) > 0 {
			s.rows.Put(key, s.encode(settings))
		} else {
			s.rows.Delete(key)
		}
		s.meta.ProcessSettingsVersion = settings.Version
		s.processSettings = nil
	}
}
