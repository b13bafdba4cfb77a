package loop

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A waker makes Go's timers punctual. An idle Go program sleeps in epoll for whole milliseconds, so a shorter wait
// would take one. The waker has a timer of the kernel's among the files that Go polls. Nobody reads it, but its
// expiry ends that sleep, and Go then runs whichever of its own timers are due.
type waker struct {
	mu   sync.Mutex
	file *os.File
	// due has the times to wake at, in order.
	due []time.Duration
}

// open may fail, and timers are then merely late.
func (w *waker) open() {
	if fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err == nil {
		w.file = os.NewFile(uintptr(fd), "timer")
	}
}

// add is called after a timer of Go's has been set to wait for d.
func (w *waker) add(now, d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at, _ := slices.BinarySearch(w.due, now+d)
	w.due = slices.Insert(w.due, at, now+d)
	if at == 0 || w.due[0] <= now {
		w.setNext(now)
	}
}

// onTimer is called when such a timer has run.
func (w *waker) onTimer(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.setNext(now)
}

func (w *waker) setNext(now time.Duration) {
	w.due = slices.DeleteFunc(w.due, func(at time.Duration) bool { return at <= now })
	if raw, err := w.file.SyscallConn(); err == nil && len(w.due) > 0 {
		next := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(w.due[0] - now))}
		_ = raw.Control(func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &next, nil) })
	}
}

func (w *waker) close() { _ = w.file.Close() }
