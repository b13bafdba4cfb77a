package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

type processHost struct {
	*state
	instances    *instanceTable
	timers       *timerQueue
	jobs         *jobQueues
	decisions    *decisionTasks
	calls        *callTable
	messageWaits *messageWaits
	signalWaits  *signalWaits
	fallback     *fallbackBroadcasts
	outbox       *outbox
}

func (ph *processHost) NextKey(instance, last uint64) uint64 {
	if next, ok := keys.Next(last); ok {
		return next
	}
	block := ph.newKey(keys.Slot(instance))
	ph.rows.Insert(rows.In(tableAlias).Key(block), rows.NumberValue(instance))
	ph.rows.Insert(annex(instance, annexAlias).Key(block), []byte{})
	return block
}

func (ph *processHost) Listening(signal string) bool {
	return ph.signalWaits.interest(signal).GetListening()
}

func (ph *processHost) WaitOpened(inst *process.Instance, w *process.Wait) {
	switch w.Kind {
	case process.JobWait:
		ph.jobs.enqueue(inst, w)
	case process.TimerWait:
		ph.timers.set(inst, w)
	case process.MessageWait:
		ph.messageWaits.open(inst, w)
	case process.SignalWait:
		ph.signalWaits.open(inst, w)
	case process.DecisionWait:
		ph.decisions.open(inst, w)
	case process.ChildWait:
		ph.calls.open(inst, w)
	}
}

func (ph *processHost) WaitClosed(inst *process.Instance, w *process.Wait) {
	switch w.Kind {
	case process.JobWait:
		ph.jobs.dequeue(w)
	case process.TimerWait:
		ph.rows.Delete(timerKey(inst, w))
	case process.MessageWait:
		ph.messageWaits.close(inst, w)
	case process.SignalWait:
		ph.signalWaits.close(inst, w)
	case process.ChildWait:
		ph.calls.cancel(inst, w)
	}
}
