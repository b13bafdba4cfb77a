package rest

import "github.com/millrace-io/millrace/internal/schema/api"

const backupPath = "/api/v1/backups/{id}"

// The states of a Backup.
const (
	BackupRunning  = "RUNNING"
	BackupComplete = "COMPLETE"
	BackupFailed   = "FAILED"
)

// A Backup says how far one has got.
type Backup struct {
	ID         uint64 `json:"id"`
	Name       string `json:"name" doc:"Its folder under each node's --backup-dir."`
	State      string `json:"state" doc:"RUNNING, COMPLETE or FAILED."`
	Shards     uint32 `json:"shards"`
	ShardsDone uint32 `json:"shardsDone"`
	Failure    string `json:"failure,omitempty"`
}

type backupOrder struct{}

func beginBackup(*call, *backupOrder) *api.Request {
	return &api.Request{Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}}
}

func getBackup(c *call) *api.Request {
	return &api.Request{Op: &api.Request_GetBackup{GetBackup: &api.GetBackup{Id: c.path("id")}}}
}

func backupOf(resp *api.Response) Backup {
	b := resp.GetBackup()
	state := BackupRunning
	if b.GetFailure() != "" {
		state = BackupFailed
	} else if b.GetShardsDone() == b.GetShards() {
		state = BackupComplete
	}
	return Backup{b.GetId(), b.GetName(), state, b.GetShards(), b.GetShardsDone(), b.GetFailure()}
}
