package frontend

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// A countingLoop runs its timers, and only counts what is posted to it.
type countingLoop struct {
	looptest.Manual
	posted, timers int
}

func (l *countingLoop) Post(func()) { l.posted++ }

func (l *countingLoop) After(d time.Duration, f func()) {
	l.timers++
	l.Manual.After(d, f)
}

func stalledFrontend(t *testing.T) (*Frontend, *countingLoop) {
	l := new(countingLoop)
	disk := new(looptest.Manual)
	cache, err := catalog.OpenLocalCache(vfs.NewMem(), "catalog", 1<<20, disk, disk, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	cache.Add(0, []*record.Change{catalog.Found(1, []*record.Member{{PeerAddress: "node", Cores: 1}})})
	disk.Advance(time.Second)
	return New(Config{Runtime: l, Loop: l, Lanes: []Lane{{Loop: l}}, LaneOf: func(router.Address) lane.ID { return 0 }, Background: disk, Catalog: cache, Logger: slog.New(slog.DiscardHandler)}), l
}

func awaitRequest() *api.Request {
	return &api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: 1, Await: &api.Await{Timeout: time.Hour.Milliseconds()}}}}
}

func TestAFloodIsRefusedBeforeItReachesTheControlLoop(t *testing.T) {
	const flood = 50_000
	for name, req := range map[string]*api.Request{
		"awaits":   awaitRequest(),
		"searches": {Op: &api.Request_Search{Search: new(api.Search)}},
		"counts":   {Op: &api.Request_Count{Count: new(api.Count)}},
		"batches":  {Op: &api.Request_GetBatches{GetBatches: &api.GetBatches{BatchKey: 1}}},
		"orders":   {Op: &api.Request_SteerBatch{SteerBatch: &api.SteerBatch{BatchKey: 1}}},
		"polls":    {Op: &api.Request_ActivateJobs{ActivateJobs: new(api.ActivateJobs)}},
		"surveys":  {Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}},
		"backups":  {Op: &api.Request_GetBackup{GetBackup: new(api.GetBackup)}},
	} {
		t.Run(name, func(t *testing.T) {
			f, l := stalledFrontend(t)
			refused := 0
			for range flood {
				f.Submit(context.Background(), req, 0, func(response *api.Response) {
					require.Equal(t, api.Code_RESOURCE_EXHAUSTED, response.Code)
					refused++
				})
			}
			require.Less(t, l.posted, maxReadLoad)
			require.Equal(t, flood-l.posted, refused)

			f.Submit(context.Background(), &api.Request{Op: &api.Request_GetView{GetView: new(api.GetView)}}, 0, func(response *api.Response) {
				t.Errorf("an ordinary read got %s", response.Code)
			})
		})
	}
}

func TestAWaitThatFindsNoRoomIsTriedEverMoreSlowly(t *testing.T) {
	f, l := stalledFrontend(t)
	f.calls.readLoad.Store(maxReadLoad)
	f.Submit(context.Background(), awaitRequest(), 0, func(*api.Response) { t.Error("the wait was given up") })
	l.Advance(time.Minute)
	require.Less(t, l.timers, 30)
}

func TestReadersLeaveRoomForStartsThatAwaitTheirResult(t *testing.T) {
	f, _ := stalledFrontend(t)
	for range maxAwaitLoad {
		f.Submit(context.Background(), awaitRequest(), 0, func(*api.Response) {})
	}
	start := &api.Start{ProcessId: "order", Await: &api.Await{Timeout: time.Hour.Milliseconds()}}
	f.Submit(context.Background(), &api.Request{Op: &api.Request_Start{Start: start}}, 0, func(response *api.Response) {
		t.Errorf("the start got %s", response.Code)
	})
}

func TestAWaitOutlastsTheTimeInWhichItsInstanceIsTooWideToRead(t *testing.T) {
	f, l := stalledFrontend(t)
	answer := api.Failure(api.Code_TOO_LARGE, "the answer fits no frame")
	var result *api.Response
	f.awaitEnd(context.Background(), awaitRequest().GetGetInstance().Await, hasEnded,
		func(answered func(*api.Response)) { answered(answer) }, func(response *api.Response) { result = response })
	l.Advance(time.Minute)
	require.Nil(t, result)

	answer = &api.Response{Result: &api.Response_Instance{Instance: &api.Instance{Summary: &api.View{State: api.State_COMPLETED}}}}
	l.Advance(maxAwaitPause)
	require.Same(t, answer, result)
}
