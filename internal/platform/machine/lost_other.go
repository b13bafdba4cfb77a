//go:build !linux

package machine

import "context"

// WatchLostShare reports nothing on this system.
func WatchLostShare(context.Context, func(share float64)) {}
