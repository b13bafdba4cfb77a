package consumer

import (
	"cmp"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// leeway is room for an attempt, for the clocks of two connectors and a shard to differ, and for a new setting to reach the shards.
const leeway = 10 * time.Minute

// trustedWindow returns for how long the cluster surely knows the id of a record that was first sent at some time.
func (c *Config) trustedWindow(sent time.Time) time.Duration {
	windows := c.DedupWindows()
	window := windows.Present
	if sent.Before(windows.ChangedAt.Add(leeway)) {
		window = windows.Shortest
	}
	window = cmp.Or(window, c.DedupWindow, api.DedupWindow.Default) // A node that is not upgraded yet names none.
	window = min(window, cmp.Or(c.DedupWindow, window))
	return window - min(window/2, leeway)
}
