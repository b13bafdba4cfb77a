package shard

import (
	"bytes"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// overdueTimers keeps the timers of one instance in the order of their due times. It owns the rows of the
// kind annexOverdue.
//
// The problem: a timer whose time has passed when it is set or resumed joins the end of its process's queue,
// so that one instance's backlog does not hold up the others. There it may stand behind a later timer
// of its own instance, which could cancel it.
//
// The invariant: each timer that is queued for a later time than its due time has a row in its instance's
// annex, in the order of due times. Whenever the instance has a turn, the first of those is considered too.
type overdueTimers struct {
	*state
	// firing is the due time of the timer whose step is running, or zero.
	firing int64
	// added counts the calls of add that wrote a row. Only differences within one command mean anything.
	added int
}

func isOverdue(inst *process.Instance, w *process.Wait) bool { return queuedFor(inst, w) > w.DueAt }

// overdueKey sorts a timer as if it were due at rank.
func overdueKey(instance uint64, w *process.Wait, rank int64) rows.Key {
	return annex(instance, annexOverdue).Time(rank).Time(w.DueAt).Number(w.ID)
}

func (o *overdueTimers) add(inst *process.Instance, w *process.Wait) {
	if !isOverdue(inst, w) {
		return
	}
	rank := w.DueAt
	if w.DueAt <= o.firing {
		// A loop over one date in the past would otherwise keep the instance's other timers waiting for ever.
		rank = w.OpenedAt
	}
	o.rows.Insert(overdueKey(inst.Key, w, rank), []byte{})
	o.meta.OverdueThrough = max(o.meta.OverdueThrough, queuedFor(inst, w))
	o.added++
	usage := o.usageOf(inst.FirstDefinition())
	usage.CycleLag = max(usage.CycleLag, time.Duration(o.meta.Now-owedSince(inst, w))*time.Millisecond)
}

func (o *overdueTimers) remove(inst *process.Instance, w *process.Wait) {
	if !isOverdue(inst, w) {
		return
	}
	o.rows.Delete(overdueKey(inst.Key, w, w.DueAt))
	if !w.Repeats() {
		o.rows.Delete(overdueKey(inst.Key, w, w.OpenedAt))
	}
}

// first returns the timer that an instance fires next in the turn for which one of its waits was queued, or nil.
// The ID of that wait is zero once it has fired.
func (o *overdueTimers) first(i *instance, waitID uint64, turn int64) *process.Wait {
	var own *process.Wait
	if waitID != 0 {
		own = i.Wait(waitID)
	}
	// Timers that were queued for an earlier time than this turn have had theirs.
	if o.meta.OverdueThrough < turn || !i.Awaits(process.TimerWait) || own != nil && i.Count(process.TimerWait) == 1 {
		return own
	}
	all := annex(i.Key, annexOverdue)
	end := annex(i.Key, annexOverdue).Time(turn)
	if own != nil {
		end = overdueKey(i.Key, own, turn)
	}
	var found rows.Key
	o.rows.Scan(all, end, func(key, _ []byte) bool {
		found = bytes.Clone(key)
		return false
	})
	if found == nil {
		return own
	}
	w := i.Wait(rows.Number(found[len(found)-8:]))
	if w == nil {
		panic(fmt.Sprintf("shard: instance %d lists an overdue timer that it does not have: %x", i.Key, found))
	}
	return w
}
