package frontend

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/dispatch"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// StoreActivation is dispatch.Config.StoreActivation. The token is not the id of the write, since a worker may use it as the id of its result.
func (f *Frontend) StoreActivation(a dispatch.Activation, deadline time.Duration, done func(dispatch.Storing)) {
	id := f.makeUpID()
	token := ""
	if a.Fenced {
		token = f.makeUpID()
	}
	update := &api.UpdateJob{JobKey: a.Job.Key, LeaseToken: a.Job.LeaseToken, NextLeaseToken: &token}
	if a.Counted {
		update.StoredLease = &api.StoredLease{FormerEnd: a.Job.StoredLeaseEnd, End: a.Job.Deadline, NotAfter: a.NotAfter}
	}
	leaseEnds := f.Runtime.Now() + time.Duration(a.Job.Deadline-a.At)*time.Millisecond
	revoke := func() {
		// The new end lies in the past by any leader's clock.
		ended := &api.StoredLease{FormerEnd: a.Job.Deadline, End: a.At - time.Second.Milliseconds()}
		f.insistOnUpdate(f.makeUpID(), &api.UpdateJob{JobKey: a.Job.Key, LeaseToken: token, NextLeaseToken: &token, StoredLease: ended}, leaseEnds, func() {})
	}
	f.updateJob(id, update, deadline, func(code api.Code) {
		s := dispatch.Storing{Stored: code == api.Code_OK, Token: token}
		switch {
		case !a.Counted:
		case s.Stored:
			s.Revoke = revoke
		case code == api.Code_UNKNOWN: // The write must not take effect after its revocation.
			s.Revoke = func() { f.insistOnUpdate(id, update, leaseEnds, revoke) }
		}
		done(s)
	})
}

// updateJob calls done on Loop.
func (f *Frontend) updateJob(id string, update *api.UpdateJob, deadline time.Duration, done func(api.Code)) {
	f.write(context.Background(), &api.Request{RequestId: id, Op: &api.Request_UpdateJob{UpdateJob: update}}, false, deadline, func(response *api.Response) {
		f.Loop.Post(func() { done(response.Code) })
	})
}

// insistOnUpdate repeats an update until its shard has taken or refused it, and then calls done. It gives up at a deadline.
func (f *Frontend) insistOnUpdate(id string, update *api.UpdateJob, deadline time.Duration, done func()) {
	const pause = 250 * time.Millisecond
	if f.Runtime.Now() >= deadline {
		return
	}
	f.updateJob(id, update, f.Runtime.Now()+router.Timeout, func(code api.Code) {
		switch code {
		case api.Code_UNKNOWN, api.Code_UNAVAILABLE, api.Code_RESOURCE_EXHAUSTED:
			f.Loop.After(pause, func() { f.insistOnUpdate(id, update, deadline, done) })
		default:
			done()
		}
	})
}
