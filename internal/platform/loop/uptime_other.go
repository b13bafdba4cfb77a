//go:build !linux && !darwin

package loop

import "time"

// Uptime implements Runtime. It begins with the process here.
func (s *System) Uptime() time.Duration { return s.Now() }
