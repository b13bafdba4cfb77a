package sender

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// lookUpEvery spaces the reads of the instances whose calls are postponed. Such calls come again, so a sample finds their processes.
const lookUpEvery = 10 * time.Millisecond

// manyThrows is how many thrown signals must be waiting before their starts count like calls. Those starts are charged to their own
// process, so a few can be postponed for a flood in which the thrower has no part.
const manyThrows = 16

// owedCalls tells package flow which processes have spread calls that another shard is too busy for, so that this
// shard takes no more of their starts. That is the process at the root of the caller's call tree, since clients start no other.
type owedCalls struct {
	*term.Term
	unreported []flow.Usage
	nextLookUp time.Duration
}

func (o *owedCalls) postponed(instance uint64) {
	now := o.Runtime.Now()
	if now < o.nextLookUp {
		return
	}
	o.nextLookUp = now + lookUpEvery
	if root := (flow.Usage{Process: o.Shard.RootDefinition(instance), OwesCalls: true}); root.Process != 0 && !slices.Contains(o.unreported, root) {
		o.unreported = append(o.unreported, root)
	}
}

// AddOwedCalls adds those processes to the usage of an entry, unless they are old news.
func (s *Sender) AddOwedCalls(usage []flow.Usage) []flow.Usage {
	o := &s.owedCalls
	if o.unreported != nil && o.Runtime.Now() < o.nextLookUp+postponeFor {
		usage = append(usage, o.unreported...)
	}
	o.unreported = nil
	return usage
}
