package frontend

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/dispatch"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// StoreActivation is dispatch.Config.StoreActivation. The token is not the id of the write, since a worker may use it as the id of its result.
func (f *Frontend) StoreActivation(a dispatch.Activation, deadline time.Duration, done func(token string, stored bool)) {
	id := f.makeUpID()
	token := ""
	if a.Fenced {
		token = f.makeUpID()
	}
	update := &api.UpdateJob{JobKey: a.Job.Key, LeaseToken: a.Job.LeaseToken, NextLeaseToken: &token}
	if a.Counted {
		update.StoredLease = &api.StoredLease{FormerEnd: a.Job.StoredLeaseEnd, End: a.Job.Deadline, NotAfter: a.NotAfter}
	}
	f.write(context.Background(), &api.Request{RequestId: id, Op: &api.Request_UpdateJob{UpdateJob: update}}, false, deadline, func(response *api.Response) {
		stored := response.Code == api.Code_OK
		f.Loop.Post(func() { done(token, stored) })
	})
}
