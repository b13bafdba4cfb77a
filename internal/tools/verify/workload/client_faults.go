package workload

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	usualLossRate = 0.02
	spellLossRate = 0.3
	// floodStarts are all sent at once, through one node.
	floodStarts = 2000
	// A cluster absorbs those, so each sender goes on with up to floodWaves costly
	// starts, one at a time, until enoughShed have been refused. That bounds the
	// work in hand, and so how late it can make a timer.
	floodWaves = 4
	enoughShed = 100
)

func (w *Workload) lossRate() float64 {
	switch {
	case w.draining.Load():
		return 0
	case w.lostReplies.Load() || w.lateReplies.Load():
		return spellLossRate
	}
	return usualLossRate
}

// injectClientFaults injects the faults that need no access to the nodes, until ctx ends.
func (a *actor) injectClientFaults(ctx context.Context) {
	for turn := 0; nap.For(ctx, a.between(2*time.Second, 8*time.Second)); turn++ {
		fault := record.Fault{From: record.Now().UTC()}
		switch turn % 3 {
		case 0:
			fault.Kind = record.Flood
			fault.Effect = a.flood()
		case 1:
			fault.Kind = record.LostReplies
			a.spell(ctx, &a.lostReplies)
		case 2:
			fault.Kind = record.LateReplies
			a.spell(ctx, &a.lateReplies)
		}
		fault.Until = record.Now().UTC()
		a.log.Write(record.Entry{Fault: &fault})
		if turn%3 == 2 {
			nap.For(ctx, time.Minute)
		}
	}
}

func (a *actor) spell(ctx context.Context, on *atomic.Bool) {
	on.Store(true)
	defer on.Store(false)
	nap.For(ctx, a.between(3*time.Second, 6*time.Second))
}

// flood describes its effect, if it had one.
func (a *actor) flood() string {
	to := a.anyNode()
	var shed atomic.Int64
	a.together(slices.Repeat([]func(*actor){func(a *actor) {
		offer := func(process string) bool {
			call := a.call(to, a.identify(record.Request{Op: record.Start, Process: a.prefix + process}))
			if call.Title == "RESOURCE_EXHAUSTED" {
				shed.Add(1)
			}
			return call.OK()
		}
		accepted := offer(blip)
		for wave := 0; accepted && wave < floodWaves && shed.Load() < enoughShed; wave++ {
			accepted = offer(slog)
		}
	}}, floodStarts)...)
	if shed.Load() == 0 {
		return ""
	}
	return fmt.Sprintf("%d starts were shed", shed.Load())
}
