package erasure

import (
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The problem: an instance's variables are also in the messages that it has received, which are kept for the dedup window
// after they expire, and in the signals that it has thrown, which are retained for late waits.
//
// The rule: those lose their variables, and keep all else. So their ids are still recognized, and a wait that comes late
// for one still gets it, once. Taking them out twice is harmless, and so is any order.
//
// The erasure's reply does not wait for those shards.

// eraseReceived tells the shards of the messages in some steps of a journal.
func (e *Eraser) eraseReceived(instance uint64, steps []byte) {
	for _, key := range slices.Collect(process.ReceivedMessages(instance, steps)) {
		e.Outbox.Send(&record.Envelope{Slot: keys.Slot(key), Erasure: &record.Erasure{Parent: instance, Copies: &record.ErasedCopies{Message: key}}})
	}
}

// eraseCopiesIn is given each auxiliary row of an erased instance.
func (e *Eraser) eraseCopiesIn(instance uint64, key rows.Key) {
	e.eraseReceived(instance, e.Instances.StepsIn(key))
	if key[rows.KindOfAuxAt] == rows.AuxThrownSignal {
		e.EraseThrown(instance, rows.TextAt(key, rows.KindOfAuxAt+1))
	}
}

// NoteThrown is told of each signal that is thrown with variables. A journal leaves out the names that its model has.
func (e *Eraser) NoteThrown(thrower uint64, name string) {
	e.Rows.Put(rows.Aux(thrower, rows.AuxThrownSignal).Text(name), []byte{})
}

// EraseThrown tells the shard of a signal's name, if the thrower has been erased.
func (e *Eraser) EraseThrown(thrower uint64, name string) {
	if e.Erased(thrower) {
		copies := &record.ErasedCopies{Signal: name, Thrower: thrower}
		e.Outbox.Send(&record.Envelope{Slot: keys.SlotOf(e.Salt, name), Erasure: &record.Erasure{Parent: thrower, Copies: copies}})
	}
}

func (e *Eraser) onErasedCopies(copies *record.ErasedCopies) {
	if copies.Message != 0 {
		e.EraseMessage(copies.Message)
	} else {
		e.EraseSignals(copies)
	}
}
