package replica

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/platform/buffers"
)

// Raft's types have no generated codec, and the library's reflection allocates each number by itself. So the fields
// of every round are written and read here, in the same format. The library still does the rare ones.

// The numbers of the fields in raft.proto.
const (
	fieldType, fieldTo, fieldFrom, fieldTerm, fieldLogTerm, fieldIndex = 1, 2, 3, 4, 5, 6
	fieldEntries, fieldCommit, fieldReject, fieldRejectHint            = 7, 8, 10, 11
	fieldContext, fieldVote                                            = 12, 13

	entryType, entryTerm, entryIndex, entryData = 1, 2, 3, 4
)

// appendMessage appends what proto.Marshal would give.
func appendMessage(frame []byte, m *raftpb.Message) []byte {
	if m.Snapshot != nil || len(m.Responses) > 0 {
		frame, _ = proto.MarshalOptions{}.MarshalAppend(frame, m) // It has no required fields and no texts.
		return frame
	}
	const mostBesideData = 128
	size := mostBesideData + len(m.Context)
	for _, e := range m.Entries {
		size += mostBesideData + len(e.Data)
	}
	frame = appendNumber(buffers.Grow(frame, size), fieldType, m.Type)
	frame = appendNumber(frame, fieldTo, m.To)
	frame = appendNumber(frame, fieldFrom, m.From)
	frame = appendNumber(frame, fieldTerm, m.Term)
	frame = appendNumber(frame, fieldLogTerm, m.LogTerm)
	frame = appendNumber(frame, fieldIndex, m.Index)
	for _, e := range m.Entries {
		frame = appendRaftEntry(frame, e)
	}
	frame = appendNumber(frame, fieldCommit, m.Commit)
	if m.Reject != nil {
		frame = appendNumber(frame, fieldReject, new(protowire.EncodeBool(*m.Reject)))
	}
	frame = appendNumber(frame, fieldRejectHint, m.RejectHint)
	frame = append(appendBytesHead(frame, fieldContext, m.Context), m.Context...)
	return appendNumber(frame, fieldVote, m.Vote)
}

func appendRaftEntry(frame []byte, e *raftpb.Entry) []byte {
	head := make([]byte, 0, 4*(1+binary.MaxVarintLen64))
	head = appendNumber(head, entryType, e.Type)
	head = appendNumber(head, entryTerm, e.Term)
	head = appendNumber(head, entryIndex, e.Index)
	head = appendBytesHead(head, entryData, e.Data)
	frame = protowire.AppendTag(frame, fieldEntries, protowire.BytesType)
	frame = binary.AppendUvarint(frame, uint64(len(head)+len(e.Data)))
	return append(append(frame, head...), e.Data...)
}

func appendNumber[N ~uint64 | ~int32](frame []byte, field byte, n *N) []byte {
	if n == nil {
		return frame
	}
	return binary.AppendUvarint(append(frame, field<<3|byte(protowire.VarintType)), uint64(*n))
}

func appendBytesHead(frame []byte, field byte, value []byte) []byte {
	if value == nil {
		return frame
	}
	return binary.AppendUvarint(append(frame, field<<3|byte(protowire.BytesType)), uint64(len(value)))
}

// A decodedMessage has room for the values to which its message points.
type decodedMessage struct {
	message raftpb.Message
	numbers [fieldVote + 1]uint64
	kind    raftpb.MessageType
	reject  bool
}

// decode does what proto.Unmarshal would, and reports whether the message was well-formed. It keeps no part of encoded.
func (d *decodedMessage) decode(encoded []byte) bool {
	return d.decodeUsual(encoded) || proto.Unmarshal(encoded, &d.message) == nil
}

func (d *decodedMessage) decodeUsual(encoded []byte) bool {
	m := &d.message
	numbers := [...]**uint64{
		fieldTo: &m.To, fieldFrom: &m.From, fieldTerm: &m.Term, fieldLogTerm: &m.LogTerm, fieldIndex: &m.Index,
		fieldCommit: &m.Commit, fieldRejectHint: &m.RejectHint, fieldVote: &m.Vote,
	}
	for len(encoded) > 0 {
		field, number, value, length := nextField(encoded)
		encoded = encoded[length:]
		switch isNumber := value == nil; {
		case isNumber && field < len(numbers) && numbers[field] != nil:
			d.numbers[field] = number
			*numbers[field] = &d.numbers[field]
		case isNumber && field == fieldType:
			d.kind = raftpb.MessageType(number)
			m.Type = &d.kind
		case isNumber && field == fieldReject:
			d.reject = number != 0
			m.Reject = &d.reject
		case !isNumber && field == fieldContext:
			m.Context = bytes.Clone(value)
		case !isNumber && field == fieldEntries:
			e := decodeRaftEntry(value)
			if e == nil {
				return false
			}
			m.Entries = append(m.Entries, e)
		default:
			return false
		}
	}
	return true
}

// decodeRaftEntry returns nil for anything unusual. An entry outlives its message, so it points to no part of that.
func decodeRaftEntry(encoded []byte) *raftpb.Entry {
	d := new(struct {
		entry       raftpb.Entry
		term, index uint64
		kind        raftpb.EntryType
	})
	for len(encoded) > 0 {
		field, number, value, length := nextField(encoded)
		encoded = encoded[length:]
		switch isNumber := value == nil; {
		case isNumber && field == entryType:
			d.kind = raftpb.EntryType(number)
			d.entry.Type = &d.kind
		case isNumber && field == entryTerm:
			d.term = number
			d.entry.Term = &d.term
		case isNumber && field == entryIndex:
			d.index = number
			d.entry.Index = &d.index
		case !isNumber && field == entryData:
			d.entry.Data = bytes.Clone(value)
		default:
			return nil
		}
	}
	return &d.entry
}

// nextField reads a number, or a value that is not nil. The field is zero if it is neither, or is malformed.
func nextField(encoded []byte) (field int, number uint64, value []byte, length int) {
	const longTag = 0x80
	tag := encoded[0]
	switch protowire.Type(tag & (longTag | 7)) {
	case protowire.VarintType:
		number, length = protowire.ConsumeVarint(encoded[1:])
	case protowire.BytesType:
		value, length = protowire.ConsumeBytes(encoded[1:])
	}
	if length <= 0 {
		return 0, 0, nil, 0
	}
	return int(tag >> 3), number, value, 1 + length
}
