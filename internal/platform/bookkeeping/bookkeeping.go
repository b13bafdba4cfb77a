// Package bookkeeping reports counts and estimates that have gone wrong.
//
// A panic is for a state from which going on could lose data or give a wrong answer. A count that only paces,
// bounds or describes work is no such state: stopping a replica or a node for it does more harm than the fault.
// Its check calls Broken, corrects the count, and goes on. A check in a state machine must do that alike on all replicas.
package bookkeeping

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// Message is in each line of the log that Broken writes. The checkers fail on it.
const Message = "an internal count or estimate has gone wrong, and the node goes on; please report this"

var (
	logger    atomic.Pointer[slog.Logger]
	sometimes = rate.Sometimes{Interval: time.Second}
)

// LogTo sets where Broken reports. Until then it panics in a test, and uses the default logger otherwise.
func LogTo(l *slog.Logger) { logger.Store(l) }

// Broken reports a wrong count, with the stack. It writes at most one line a second.
func Broken(format string, args ...any) {
	l := logger.Load()
	if l == nil && testing.Testing() {
		panic(fmt.Sprintf(format, args...))
	} else if l == nil {
		l = slog.Default()
	}
	sometimes.Do(func() { l.Error(Message, "cause", fmt.Sprintf(format, args...), "stack", string(debug.Stack())) })
}

// Survive is deferred by a function that only estimates. It reports that function's panic, and ends it.
func Survive(what string) {
	if cause := recover(); cause != nil {
		Broken("%s has met a panic: %v", what, cause)
	}
}
