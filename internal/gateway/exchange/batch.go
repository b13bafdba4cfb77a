package exchange

import (
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

const (
	// RequestBatch and ResponseBatch keep their items in the same field, and the
	// items their tags.
	itemField = 1
	tagField  = 1
	// These are in ResponseBatch alone.
	lingerField, unreadyField, loadField = 2, 3, 4

	// batchBytes is the size at which a batch is sent. Its last item may exceed it.
	batchBytes = 256 << 10
	// MaxItem is the largest item that is sure to fit a message.
	MaxItem = MaxMessage - 2*batchBytes
)

// Raw is a message that stays encoded.
type Raw []byte

// SizeVT implements Message.
func (r Raw) SizeVT() int { return len(r) }

// MarshalToSizedBufferVT implements Message.
func (r Raw) MarshalToSizedBufferVT(dst []byte) (int, error) { return copy(dst, r), nil }

// UnmarshalVT overwrites r, reusing its memory.
func (r *Raw) UnmarshalVT(data []byte) error {
	*r = append((*r)[:0], data...)
	return nil
}

// Items calls visit with each encoded item of the batch r. Decoding them one at
// a time keeps a batch of millions of empty items from claiming memory for all.
func (r Raw) Items(visit func(item []byte) error) error {
	for len(r) > 0 {
		field, kind, size := protowire.ConsumeField(r)
		if size < 0 {
			return ErrMalformed
		}
		if field == itemField && kind == protowire.BytesType {
			_, _, head := protowire.ConsumeTag(r)
			item, _ := protowire.ConsumeBytes(r[head:])
			if err := visit(item); err != nil {
				return err
			}
		}
		r = r[size:]
	}
	return nil
}

// ErrMalformed reports a batch that is not protobuf.
var ErrMalformed = errors.New("the batch is not valid protobuf")

// A Writer packs items into batches and sends them on a stream.
type Writer struct {
	Stream interface{ SendMsg(any) error }
	// Linger, if set, is what each batch asks of the other end.
	Linger time.Duration
	// Unready and LoadPercent are what each batch says of a node.
	Unready     bool
	LoadPercent uint32
	batch       Raw
}

// Add appends item under tag, and sends the batch if that fills it. The item is
// not changed, so it may be shared.
func (w *Writer) Add(tag uint64, item Message) error {
	size := item.SizeVT()
	b := protowire.AppendTag(w.room(size), itemField, protowire.BytesType)
	b = protowire.AppendVarint(b, uint64(size+protowire.SizeTag(tagField)+protowire.SizeVarint(tag)))
	b = b[:len(b)+size]
	if _, err := item.MarshalToSizedBufferVT(b[len(b)-size:]); err != nil {
		return err
	}
	// The last occurrence of a field wins over any tag that the item carries.
	w.batch = protowire.AppendVarint(protowire.AppendTag(b, tagField, protowire.VarintType), tag)
	if len(w.batch) < batchBytes {
		return nil
	}
	return w.Flush()
}

// room returns the batch, with room for an item of some size.
func (w *Writer) room(size int) []byte {
	const leastBytes, framingBytes = 16 << 10, 64
	size += framingBytes
	if len(w.batch)+size <= cap(w.batch) {
		return w.batch
	}
	defer buffers.Put(w.batch)
	return buffers.Grow(w.batch, max(size, leastBytes))
}

// Flush sends what has been added.
func (w *Writer) Flush() error {
	if len(w.batch) == 0 {
		return nil
	}
	w.addNumber(lingerField, uint64(w.Linger.Microseconds()))
	w.addNumber(unreadyField, protowire.EncodeBool(w.Unready))
	w.addNumber(loadField, uint64(w.LoadPercent))
	err := w.Stream.SendMsg(w.batch)
	buffers.Put(w.batch)
	w.batch = nil
	return err
}

func (w *Writer) addNumber(field protowire.Number, value uint64) {
	if value != 0 {
		w.batch = protowire.AppendVarint(protowire.AppendTag(w.batch, field, protowire.VarintType), value)
	}
}
