package shardhost

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// expiring returns a rig with so many messages that expire at one instant, once it has come.
func expiring(t *testing.T, messages int) *rig {
	r := newRig(t)
	r.latency = 8 * time.Millisecond
	r.log(&record.Command{Settings: &record.Settings{Retention: time.Hour.Milliseconds(), DedupWindow: time.Minute.Milliseconds()}})
	for i := range messages {
		message := &api.Publish{Name: "scanned", CorrelationKey: fmt.Sprint(i), Variables: []byte("{}")}
		r.log(&record.Command{Request: &api.Request{RequestId: fmt.Sprint(i), Op: &api.Request_Publish{Publish: message}}, Fingerprint: 1})
	}
	r.clock.Advance(time.Second)
	r.clock.Advance(time.Duration(r.host.Shard.Pending().NextExpiry-r.Now()-1) * time.Millisecond)
	require.Len(t, r.keysIn(rows.TableMessage), messages)
	return r
}

func TestExpiryIsSpreadOverItsSecond(t *testing.T) {
	const messages = 10_000
	r := expiring(t, messages)
	r.clock.Advance(100 * time.Millisecond)
	require.Greater(t, len(r.keysIn(rows.TableMessage)), messages*3/4)
	r.clock.Advance(900 * time.Millisecond)
	require.Empty(t, r.keysIn(rows.TableMessage))
}

func TestExpiryGivesWayOnACrowdedNodeUntilTheDiskIsLow(t *testing.T) {
	r := expiring(t, 10_000)
	r.crowded = true
	r.latency = 100 * time.Millisecond
	r.clock.Advance(5 * time.Second)
	require.Greater(t, len(r.keysIn(rows.TableMessage)), 4000)
	require.Greater(t, r.host.config.Counters.ExpiryLag(0), 4*time.Second)

	r.lowOnDisk = true
	r.clock.Advance(2 * time.Second)
	require.Empty(t, r.keysIn(rows.TableMessage))
	require.Zero(t, r.host.config.Counters.ExpiryLag(0))
}
