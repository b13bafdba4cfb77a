package shard

import (
	"bytes"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The rows of the kind annexOverdue keep the timers of one instance in the order of their due times.
//
// The problem: a timer whose time has passed when it is set or resumed joins the end of its process's queue,
// so that one instance's overdue timers do not hold up the others. There it may stand behind a later timer
// of its own instance, which could cancel it.
//
// The invariant: each timer that is queued for a later time than its due time has a row in its instance's
// annex, in the order of due times. Whenever the instance has a turn, the first of those is considered too.

func isOverdue(inst *process.Instance, w *process.Wait) bool { return queuedFor(inst, w) > w.DueAt }

// overdueKey sorts a timer as if it were due at rank.
func overdueKey(instance uint64, w *process.Wait, rank int64) rows.Key {
	return annex(instance, annexOverdue).Time(rank).Time(w.DueAt).Number(w.ID)
}

func (tq *timerQueue) addOverdue(inst *process.Instance, w *process.Wait) {
	if !isOverdue(inst, w) {
		return
	}
	rank := w.DueAt
	if w.DueAt <= tq.firing {
		// A loop over one date in the past would otherwise keep the instance's other timers waiting for ever.
		rank = w.OpenedAt
	}
	tq.rows.Insert(overdueKey(inst.Key, w, rank), []byte{})
	tq.meta.OverdueThrough = max(tq.meta.OverdueThrough, queuedFor(inst, w))
	tq.overdueAdded++
	usage := tq.usageOf(inst.FirstDefinition())
	usage.CycleLag = max(usage.CycleLag, time.Duration(tq.meta.Now-owedSince(inst, w))*time.Millisecond)
}

func (tq *timerQueue) removeOverdue(inst *process.Instance, w *process.Wait) {
	if !isOverdue(inst, w) {
		return
	}
	tq.rows.Delete(overdueKey(inst.Key, w, w.DueAt))
	if !w.Repeats() {
		tq.rows.Delete(overdueKey(inst.Key, w, w.OpenedAt))
	}
}

// firstToFire returns the timer that an instance fires next in the turn for which one of its waits was queued, or nil.
// The ID of that wait is zero once it has fired.
func (tq *timerQueue) firstToFire(i *instance, waitID uint64, turn int64) *process.Wait {
	var own *process.Wait
	if waitID != 0 {
		own = i.Wait(waitID)
	}
	// Timers that were queued for an earlier time than this turn have had theirs.
	if tq.meta.OverdueThrough < turn || !i.Awaits(process.TimerWait) || own != nil && i.Count(process.TimerWait) == 1 {
		return own
	}
	all := annex(i.Key, annexOverdue)
	end := annex(i.Key, annexOverdue).Time(turn)
	if own != nil {
		end = overdueKey(i.Key, own, turn)
	}
	var found rows.Key
	tq.rows.Scan(all, end, func(key, _ []byte) bool {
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
