//go:build !linux

package loop

import "time"

// A waker is needed only on Linux.
type waker struct{}

func (*waker) open()                  {}
func (*waker) add(_, _ time.Duration) {}
func (*waker) onTimer(time.Duration)  {}
func (*waker) close()                 {}
