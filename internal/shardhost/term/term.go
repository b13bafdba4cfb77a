// Package term has what all the duties of a shard's leader share: the replica and the node that they run on, and the
// means to propose commands and to set timers that lapse when the Raft term ends.
//
// Everything here belongs to the replica's apply loop, unless its comment says otherwise.
package term

import (
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/view"
)

// Tick is how often a leader looks for work that no commit has prompted, and for waits that have timed out.
const Tick = 250 * time.Millisecond

// A Replica is one copy of a shard, with its surroundings. It outlives a term.
type Replica struct {
	ID      uint64
	Node    Node
	Runtime loop.Runtime
	Env     replica.Env
	Loop    loop.Loop
	Shard   *shard.Shard
	View    *view.View
	// ViewPaused says that an operator or its own panics have stopped the view, and inView that it is being updated.
	ViewPaused, inView bool
	// OnWork, if set, is told what the replica's work has cost.
	OnWork func(flow.Work)
}

// A Term is the time for which a Replica leads without a break.
type Term struct {
	*Replica
	ended bool
}

// End ends the term, and with it all its timers and the callbacks of its proposals.
func (t *Term) End() { t.ended = true }

// Ended reports whether End has been called.
func (t *Term) Ended() bool { return t.ended }

// After runs f on the apply loop, unless the term has ended by then. It is safe on any loop.
func (t *Term) After(d time.Duration, f func()) {
	t.Loop.After(d, func() {
		if !t.ended {
			f()
		}
	})
}

// Propose logs a command. done is told whether it was applied, but is not called once the term has ended.
func (t *Term) Propose(cmd *record.Command, done func(ok bool)) {
	t.ProposeAs(flow.Ticket{Flow: flow.Own}, cmd, done)
}

// ProposeAs is Propose for a command of any flow.
func (t *Term) ProposeAs(ticket flow.Ticket, cmd *record.Command, done func(ok bool)) {
	t.ProposeEncoded(ticket, wire.Marshal(cmd), done)
}

// ProposeEncoded is ProposeAs for a command that is encoded already.
func (t *Term) ProposeEncoded(ticket flow.Ticket, command []byte, done func(ok bool)) {
	t.Env.Propose(ticket, command, func(r *wire.Reply) {
		if !t.ended {
			done(r.Status == wire.Reply_DONE)
		}
	})
}

// UpdateView calls a method by which the view takes in steps, unless it is paused.
func (r *Replica) UpdateView(update func(*view.View)) {
	if !r.ViewPaused {
		r.inView = true
		update(r.View)
		r.inView = false
	}
}

// ViewPanicked is called after a panic, and reports whether that was in UpdateView.
func (r *Replica) ViewPanicked() bool { return r.inView }
