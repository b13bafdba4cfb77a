//go:build !linux

package machine

import "context"

// WatchLostShare reports nothing on this system.
func WatchLostShare(context.Context, func(share float64)) {}

// tryCore is never called here, since no loss is reported.
func tryCore(int) float64 { return 1 }
