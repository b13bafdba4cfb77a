package catalog

import (
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// The nodes of a standby stay blank until it is promoted. The one that would found their cluster tells the others who the
// founders would be, so that each can prepare its replicas. It also tells them why a promotion has failed.

const (
	askForFoundersEvery = 5 * time.Second
	// A founding that has failed is not tried again until the order for it has lapsed, on any node that has passed it on.
	failureStandsFor = orderStandsFor + blankFor
)

type waiting struct {
	// roster has the founders as they were last heard of.
	roster   []*record.Member
	rosterAt time.Duration
	// failure is why this node's own founding has failed, and counts up to failedUntil.
	failure     string
	failedUntil time.Duration
	// refusal is the same of any node, and counts up to refusedUntil.
	refusal      string
	refusedUntil time.Duration
}

// Roster returns the nodes that would found the cluster, or nil if they have not all been up yet. It must not be changed.
func (b *Bootstrap) Roster() []*record.Member { return b.roster }

// Refusal says why the founding has just failed, or is empty.
func (b *Bootstrap) Refusal() string {
	if b.Runtime.Now() < b.refusedUntil {
		return b.refusal
	}
	return ""
}

// WhyNotFoundable says which nodes an order would now have to wait for, or is empty.
func (b *Bootstrap) WhyNotFoundable() string {
	switch silent := b.silent(); {
	case b.founding:
	case len(silent) > 0:
		return fmt.Sprintf("it waits for an answer from %v", silent)
	case b.roster == nil || b.Runtime.Now() > b.rosterAt+askForFoundersEvery+blankFor:
		return fmt.Sprintf("fewer than the %d nodes of --expect are up", b.Expect)
	}
	return ""
}

func (b *Bootstrap) wantsFounders() bool {
	return b.IsStandby && (b.roster == nil || b.Runtime.Now() >= b.rosterAt+askForFoundersEvery)
}

func (b *Bootstrap) blankAnswer(hello *wire.Greeting) *wire.Greeting {
	answer := &wire.Greeting{Kind: wire.Greeting_BLANK, Dialed: hello.Dialed}
	if hello.WantsFounders {
		answer.Founders = b.founders()
	}
	if b.Runtime.Now() < b.failedUntil {
		answer.Refusal = b.failure
	}
	return answer
}

func (b *Bootstrap) hearFounder(answer *wire.Greeting) {
	now := b.Runtime.Now()
	if len(answer.Founders) > 0 {
		b.roster = answer.Founders
		b.rosterAt = now
	}
	if answer.Refusal != "" {
		b.refusal = answer.Refusal
		b.refusedUntil = now + 2*helloEvery
		b.orderedUntil = 0
	}
}

// ErrFounderSilent ends a founding without refusing its order, which then waits for all the founders as at first.
var ErrFounderSilent = errors.New("one of the founders does not answer")

func (b *Bootstrap) onFoundingFailed(err error) {
	b.Logger.Error("cannot found the cluster", "error", err)
	b.founding = false
	if errors.Is(err, ErrFounderSilent) {
		return
	}
	b.failure = err.Error()
	b.failedUntil = b.Runtime.Now() + failureStandsFor
}
