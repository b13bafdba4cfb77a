//go:build !linux

package serve

import (
	"errors"
	"syscall"
	"time"
)

// Only Linux has a poller. Elsewhere each connection keeps its goroutine.
type poller struct{}

func newPoller() (*poller, error)                  { return nil, errors.ErrUnsupported }
func (*poller) watch(syscall.RawConn, int32) error { return errors.ErrUnsupported }
func (*poller) unwatch(syscall.RawConn)            {}
func (*poller) await() ([]int32, error)            { return nil, errors.ErrUnsupported }
func (*poller) setDeadline(time.Time)              {}
func (*poller) close()                             {}
func receiveNow(uintptr, []byte) (int, error)      { return 0, errors.ErrUnsupported }
func sendNow(uintptr, []byte) (int, error)         { return 0, errors.ErrUnsupported }
