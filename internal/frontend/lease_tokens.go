package frontend

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// ReplaceLeaseToken is dispatch.Config.ReplaceLeaseToken. The id of the write is the new token, since no other is like it.
func (f *Frontend) ReplaceLeaseToken(job *api.Job, withLease bool, deadline time.Duration, done func(token string, stored bool)) {
	id, token := f.makeUpID(), ""
	if withLease {
		token = id
	}
	update := &api.UpdateJob{JobKey: job.Key, LeaseToken: job.LeaseToken, NextLeaseToken: &token}
	f.write(&api.Request{RequestId: id, Op: &api.Request_UpdateJob{UpdateJob: update}}, false, deadline, func(response *api.Response) {
		stored := response.Code == api.Code_OK
		f.Loop.Post(func() { done(token, stored) })
	})
}
