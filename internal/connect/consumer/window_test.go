package consumer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
)

func TestARecordIsTrustedForTheWindowOfItsTime(t *testing.T) {
	changed := time.Unix(1e9, 0)
	c := Config{DedupWindows: func() client.DedupWindows {
		return client.DedupWindows{Present: 48 * time.Hour, Shortest: time.Hour, ChangedAt: changed}
	}}
	require.Equal(t, time.Hour-leeway, c.trustedWindow(changed.Add(-time.Minute)))
	require.Equal(t, time.Hour-leeway, c.trustedWindow(changed.Add(time.Minute)), "its shard may not have had the change")
	require.Equal(t, 48*time.Hour-leeway, c.trustedWindow(changed.Add(time.Hour)))
	for flag, want := range map[time.Duration]time.Duration{2 * time.Hour: 2 * time.Hour, 100 * time.Hour: 48 * time.Hour} {
		c.DedupWindow = flag
		require.Equal(t, want-leeway, c.trustedWindow(changed.Add(time.Hour)))
	}
}
