package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// A backlog refuses starts while it is told to, and keeps all other requests waiting.
type backlog struct {
	refusing, busy bool
	reason         api.Reason
	waiting        []func(*api.Response)
	loadShedder    api.Backend
}

func newBacklog() *backlog {
	b := &backlog{busy: true, reason: api.Reason_OVER_SHARE}
	b.loadShedder = WithLoadShedder(b, 1, func() bool { return b.busy })
	return b
}

func (b *backlog) Submit(_ context.Context, req *api.Request, done func(*api.Response)) {
	switch {
	case req.GetStart() == nil:
		b.waiting = append(b.waiting, done)
	case b.refusing:
		done(api.NoRoomForWrite(b.reason, "the shard is full"))
	default:
		done(new(api.Response))
	}
}

func (b *backlog) add(count int, req *api.Request) {
	for range count {
		b.loadShedder.Submit(context.Background(), req, func(*api.Response) {})
	}
}

func (b *backlog) answerAll() {
	for _, done := range b.waiting {
		done(new(api.Response))
	}
	b.waiting = nil
}

// turnsAway reports whether the load shedder itself refuses a start.
func (b *backlog) turnsAway(from source) (turned bool) {
	req := &api.Request{Tenant: from.tenant, Op: &api.Request_Start{Start: &api.Start{ProcessId: from.process}}}
	b.loadShedder.Submit(api.WithCaller(context.Background(), api.Caller{Name: from.caller}), req, func(r *api.Response) { turned = r == crowded })
	return turned
}

var (
	flooding = source{caller: "shop", process: "order"}
	message  = &api.Request{Op: &api.Request_Publish{Publish: new(api.Publish)}}
)

func TestOnlyStartsThatWereRefusedGiveWayToABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		b.add(mostRoom, message)
		require.False(t, b.turnsAway(flooding), "a stalled shard is no overload")
		b.refusing = true
		require.False(t, b.turnsAway(flooding))
		b.refusing = false
		require.True(t, b.turnsAway(flooding))
		for _, other := range []source{{caller: "shop", process: "refund"}, {caller: "app", process: "order"}, {caller: "shop", tenant: "acme", process: "order"}} {
			require.False(t, b.turnsAway(other), other)
		}
		b.add(1, message)
		require.Len(t, b.waiting, mostRoom+1)

		b.answerAll()
		b.add(mostRoom, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: new(api.ActivateJobs)}})
		require.False(t, b.turnsAway(flooding), "polls are no backlog")
	})
}

func TestARefusalThatSaysNothingOfTheLoadHoldsNoStartBack(t *testing.T) {
	for _, reason := range []api.Reason{api.Reason_OVER_QUOTA, api.Reason_QUOTA_UNKNOWN, api.Reason_TIMERS_CROWDED} {
		b := newBacklog()
		b.add(mostRoom, message)
		b.refusing = true
		b.reason = reason
		b.turnsAway(flooding)
		require.False(t, b.turnsAway(flooding), reason)
	}
}

func TestStartsAreHeldBackOnlyWhileTheNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		b.add(mostRoom, message)
		b.refusing = true
		b.turnsAway(flooding)
		b.refusing = false
		for range 10 {
			time.Sleep(heldBackFor / 2)
			require.True(t, b.turnsAway(flooding))
		}
		b.busy = false
		time.Sleep(heldBackFor / 2)
		require.True(t, b.turnsAway(flooding))
		time.Sleep(heldBackFor / 2)
		require.False(t, b.turnsAway(flooding))
	})
}

func TestSevenTimesWhatACoreCanStartIsRefusedWithoutAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 7 * 2800
		b := newBacklog()
		b.loadShedder = Paced(b.loadShedder, 1)
		b.add(mostRoom, message)
		b.refusing = true
		b.turnsAway(flooding)
		for range 3 * perSecond {
			time.Sleep(time.Second / perSecond)
			require.True(t, b.turnsAway(flooding))
		}
	})
}

func TestStartsAreRefusedWhileTheyTakeAllOfAClientsConnections(t *testing.T) {
	const connections = 2048
	refused := 0
	synctest.Test(t, func(t *testing.T) {
		loadShedder := WithLoadShedder(keepingUp{}, 1, func() bool { return true })
		answers := make(chan api.Code, connections)
		start := func() {
			loadShedder.Submit(context.Background(), &api.Request{Op: &api.Request_Start{Start: new(api.Start)}}, func(r *api.Response) { answers <- r.Code })
		}
		for range connections {
			start()
		}
		for queued := 100 * connections; queued > -connections; queued-- {
			if code := <-answers; code != api.Code_OK {
				require.Equal(t, api.Code_RESOURCE_EXHAUSTED, code)
				refused++
			}
			if queued > 0 {
				start()
			}
		}
	})
	knownissue.Expect(t, "client-queue-hides-overload", "a message behind these starts waits", func(t testing.TB) {
		require.Positive(t, refused, "a message behind these starts waits for 7 s in the client")
	})
}

// keepingUp is a full node that still answers all that it is sent within the limits.
type keepingUp struct{}

func (keepingUp) Submit(_ context.Context, _ *api.Request, done func(*api.Response)) {
	time.AfterFunc(70*time.Millisecond, func() { done(new(api.Response)) })
}
