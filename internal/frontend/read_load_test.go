package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

func TestReadsThatWaitLeaveRoomForStarts(t *testing.T) {
	// The loop never runs, so every call that is not refused stays under way.
	clock := new(looptest.Manual)
	calls := newCaller(&core{Config: Config{Runtime: clock}}, new(bounds), Lane{Loop: clock})
	body := make([]byte, 1<<20)
	refused := map[wire.Call_Kind]int{}
	send := func(kind wire.Call_Kind) {
		calls.send(router.Slot(0), kind, body, router.Timeout, func(*api.Response) { refused[kind]++ })
	}
	for range 200 {
		send(wire.Call_READ)
	}
	send(wire.Call_START)
	require.NotZero(t, refused[wire.Call_READ])
	require.Zero(t, refused[wire.Call_START])
}
