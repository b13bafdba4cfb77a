package shard

import (
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The shard's ProcessSettings say which definitions are suspended, and which variables operators have had
// indexed. They are one row of bounded size. They come from the catalog in a rollout, together with the start
// events, and so are in force on every shard once their change has been acknowledged.

// ProcessSettings returns nil if there are none. The caller must not change them.
func (s *state) ProcessSettings() *record.ProcessSettings {
	if s.processSettings == nil && s.meta.ProcessSettingsVersion != 0 {
		// This is not metered, because a replica that has them in memory does not read them.
		s.processSettings = rows.Parse[record.ProcessSettings](s.rows.Unmetered.Get(rows.In(tableProcessSettings)))
	}
	return s.processSettings
}

// ProcessSettingsVersion returns their version without reading them.
func (s *state) ProcessSettingsVersion() uint64 { return s.meta.ProcessSettingsVersion }

// updateProcessSettings ignores settings that are no newer than the shard's, and nil.
func (s *state) updateProcessSettings(settings *record.ProcessSettings) {
	if settings.GetVersion() > s.meta.ProcessSettingsVersion {
		s.rows.Put(rows.In(tableProcessSettings), s.encode(settings))
		s.meta.ProcessSettingsVersion = settings.Version
		s.processSettings = nil
	}
}
