package messages

import (
	"bytes"
	"os"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// An experiment: a mailbox's first message is in the mailbox's row. It is found by its key through the last mailbox
// that was loaded, then through a list of recent ones, and else by a search of its slot.
var oneRow = os.Getenv("EXPERIMENT") == "one-row"

const bodyField = 15

// splitRow returns the key and the message at the beginning of a mailbox's row, if any, and the rest.
func splitRow(row []byte) (body, rest []byte) {
	if len(row) == 0 || row[0] != bodyField<<3|2 {
		return nil, row
	}
	body, n := protowire.ConsumeBytes(row[1:])
	return body, row[1+n:]
}

func has(body []byte, key uint64) bool { return len(body) > 0 && rows.Number(body) == key }

func (mb *Mailboxes) withBody(body, rest []byte) []byte {
	if len(body) == 0 {
		return rest
	}
	mb.whole = append(protowire.AppendBytes(append(mb.whole[:0], bodyField<<3|2), body), rest...)
	return mb.whole
}

func (mb *Mailboxes) messageRow(key uint64) (found []byte) {
	if !oneRow {
		return mb.Rows.Get(RowKey(key))
	}
	if has(mb.body, key) {
		return mb.body[8:]
	}
	if mb.recent == nil {
		mb.recent = new([4096][]byte)
	}
	if at := mb.recent[keys.Block(key)%uint64(len(mb.recent))]; at != nil {
		if body, _ := splitRow(mb.Rows.Unmetered.Get(at)); has(body, key) {
			return body[8:]
		}
	}
	if row := mb.Rows.Unmetered.Get(RowKey(key)); row != nil {
		return row
	}
	all := rows.In(rows.TableMailbox).Slot(keys.Slot(key))
	mb.Rows.Unmetered.Scan(all, all.End(), func(_, row []byte) bool {
		if body, _ := splitRow(row); has(body, key) {
			found = bytes.Clone(body[8:])
		}
		return found == nil
	})
	return found
}

// putMessage changes a message whose mailbox has just been loaded, and is going to be saved.
func (mb *Mailboxes) putMessage(key uint64, row []byte) {
	if has(mb.body, key) {
		mb.body = append(mb.body[:8], row...)
	} else {
		mb.Rows.Put(RowKey(key), row)
	}
}

// insertMessage returns the argument of the message's sweep.
func (mb *Mailboxes) insertMessage(b *mailbox, key uint64, row []byte) []byte {
	mb.whole = append(mb.whole[:0], rows.NumberValue(key)...)
	if !oneRow || b.Last > 0 {
		mb.Rows.Insert(RowKey(key), row)
		return mb.whole
	}
	mb.body = append(append(mb.body[:0], mb.whole...), row...)
	if mb.recent == nil {
		mb.recent = new([4096][]byte)
	}
	at := &mb.recent[keys.Block(key)%uint64(len(mb.recent))]
	*at = append((*at)[:0], b.key...)
	mb.whole = append(mb.whole, b.key...)
	return mb.whole
}

func (mb *Mailboxes) deleteMessage(key uint64) {
	if has(mb.body, key) {
		mb.body = mb.body[:0]
	} else {
		mb.Rows.Delete(RowKey(key))
	}
}
