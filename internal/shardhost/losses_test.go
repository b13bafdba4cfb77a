package shardhost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

func TestTheFeedWaitsUntilAnAcceptedLossIsLogged(t *testing.T) {
	r := newRig(t)
	r.losses = &record.Losses{Accepted: []*record.Loss{{Version: 1, LastSlot: keys.Slots - 1}}}
	cursor := &api.FeedCursor{Progress: &api.Progress{LastSlot: keys.Slots - 1, Change: 100}, Cluster: 1}
	var response *api.Response
	read := &api.Request{Op: &api.Request_ReadFeed{ReadFeed: &api.ReadFeed{Cursor: cursor, Limit: 1, AcceptLoss: true}}}
	r.host.Query(&wire.Call{Body: wire.Marshal(read)}, func(reply *wire.Reply) { response = reply.Response })
	r.clock.Advance(time.Second)
	require.True(t, response.GetFeed().GetLost(), response.GetDetail())
}
