package messages

import (
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// This file owns the auxiliary rows of the kinds rows.AuxAlternative and rows.AuxTakenInput.

// A note is what an instance has stored under the mark of a message or a record. Senders choose
// the marks, so any of them can meet any row, and all rows are read as this one type. At most one field is set.
type note struct {
	// isTaken says that the instance has taken the message, and isReplaced that it has taken an alternative
	// of it, which may be older and not name it.
	isTaken, isReplaced bool
	// declinedIn is the definition in which the instance has declined another process's copy under cluster version 3.
	declinedIn uint64
	// input is what cluster version 4 has stored here instead of under rows.AuxTakenInput.
	input *record.TakenInput
}

// These are the stored forms of the first two.
const wasTaken, wasReplaced = "\x01", "\x02"

func alternativeKey(instance, mark uint64) rows.Key {
	return rows.Aux(instance, rows.AuxAlternative).Number(mark)
}

// noteOn returns the zero value if a wait's instance has stored nothing under a mark.
func (mw *Waits) noteOn(w *messageWait, mark uint64) note {
	row := mw.Rows.Get(alternativeKey(w.inst.Key, mark))
	if len(row) <= len(wasTaken) {
		return note{isTaken: string(row) == wasTaken, isReplaced: string(row) == wasReplaced}
	}
	// The other two forms have no tag, but each names a definition that the shard has.
	if len(row) == 8 && mw.Instances.Models.Head(rows.Number(row)).GetDefinition() != nil {
		return note{declinedIn: rows.Number(row)}
	}
	return note{input: rows.Parse[record.TakenInput](row)}
}

func takenInputKey(instance, mark uint64) rows.Key {
	return rows.Aux(instance, rows.AuxTakenInput).Number(mark)
}

// takenInput returns how a wait's instance has taken the input with some mark, or nil.
func (mw *Waits) takenInput(w *messageWait, mark uint64) *record.TakenInput {
	if taken := rows.Load[record.TakenInput](mw.Rows, takenInputKey(w.inst.Key, mark)); taken != nil {
		return taken
	}
	return mw.noteOn(w, mark).input
}
