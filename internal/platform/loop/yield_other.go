//go:build !linux

package loop

func yieldCore() {}
func awaitPoll() {}
