// Package loop runs a node's work as functions on serial loops.
//
// Engine code never starts a goroutine, sleeps or reads the system's clock. It
// is handed a Runtime, and each piece of state belongs to one Loop. In a real
// node a loop is a goroutine; in the simulation one seeded scheduler steps all
// the loops of a whole cluster.
package loop

import "time"

// A Runtime supplies a node's clocks and loops. It is safe on any goroutine.
type Runtime interface {
	// Now is a monotonic clock: the time since the node started.
	Now() time.Duration
	// Uptime is the machine's raw monotonic clock, whose rate no time daemon changes. It costs a system call.
	Uptime() time.Duration
	// Wall is the machine's clock, which may be wrong and may jump.
	Wall() time.Time
	// BatchInterval is how long work should gather before it is sent or proposed. It grows with the
	// load.
	BatchInterval() time.Duration
	// Load is the share of the node's cores that has been busy in the last few tenths of a second.
	Load() float64
	// Cores is how many cores the node has.
	Cores() int
	// CoreShare is the part of a core that a loop gets if it is always busy.
	CoreShare() float64
	// Yield is for a long function to call every millisecond or so, to let other loops and threads run.
	Yield()
	// RunHigh runs f at high priority. It is for work that a client is waiting for.
	RunHigh(f func())
	// RunLow runs f at low priority. It is for work that no client is waiting for. f calls the
	// yield that it is given in place of Yield, and that blocks for a short while if every core is
	// taken by calls of RunHigh or RunLow.
	RunLow(f func(yield func()))
	// NewLoop starts a loop.
	NewLoop(kind Kind) Loop
}

// Kind says what a loop's functions do with their time.
type Kind int

const (
	// Control loops handle messages and timers, and a node has one for each lane. They keep the node's deadlines, so they never use the disk.
	Control Kind = iota
	// Apply loops run a state machine, and may wait for reads.
	Apply
	// Sync loops write and fsync while callers wait.
	Sync
	// Background loops do bulk disk work that nobody waits for.
	Background
	// Read loops fetch from the disk what another loop needs.
	Read
	// Parse loops work out what another loop needs, and never use the disk.
	Parse
)

func (k Kind) String() string {
	return [...]string{"control", "apply", "sync", "background", "read", "parse"}[k]
}

// A Loop runs functions one at a time, in the order they were posted. Its
// methods are safe on any goroutine.
type Loop interface {
	Post(f func())
	// After posts f once d has passed, in no particular order with others.
	After(d time.Duration, f func())
}

// Every runs f on l again and again, with a pause of d before each run.
func Every(l Loop, d time.Duration, f func()) {
	var run func()
	run = func() {
		f()
		l.After(d, run)
	}
	l.After(d, run)
}
