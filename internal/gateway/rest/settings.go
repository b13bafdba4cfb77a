package rest

import "github.com/millrace-io/millrace/internal/schema/api"

const settingsPath = "/api/v1/settings"

// Settings say how long the cluster keeps things. A change leaves out those that are to stay as they are.
type Settings struct {
	Retention   *int64 `json:"retention,omitempty" doc:"Milliseconds for which ended instances are kept."`
	DedupWindow *int64 `json:"dedupWindow,omitempty" doc:"Milliseconds for which request ids are remembered, at least 1000."`
	BackupKeep  *int64 `json:"backupKeep,omitempty" doc:"Milliseconds that the points of the continuous backup reach back. Zero means for ever."`
}

// SettingsOf returns the document for some settings, which may be nil.
func SettingsOf(s *api.Settings) Settings {
	if s == nil {
		return Settings{}
	}
	return Settings{s.Retention, s.DedupWindow, s.BackupKeep}
}

// API is the inverse of SettingsOf.
func (s Settings) API() *api.Settings {
	return &api.Settings{Retention: s.Retention, DedupWindow: s.DedupWindow, BackupKeep: s.BackupKeep}
}

func clusterSettingsOf(resp *api.Response) Settings {
	return SettingsOf(resp.GetCluster().GetSettings())
}

func changeSettings(_ *call, b *Settings) *api.Request {
	return &api.Request{Op: &api.Request_ChangeSettings{ChangeSettings: b.API()}}
}
