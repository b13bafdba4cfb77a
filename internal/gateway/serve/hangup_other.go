//go:build !linux

package serve

// hasHungUp cannot tell on this system.
func (c *countedConn) hasHungUp() bool { return false }
