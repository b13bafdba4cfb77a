package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// A segment file is a header and then one record for each batch. What follows the
// last record is arbitrary: a torn write, or the file's earlier life. Integers are
// little-endian, with their sizes in bytes:
//
//	segment  magic:8 version:4 crc:4 salt:8 record...
//	record   magic:4 length:4 oldest:8 previous:8 chain:8 bodySum:8 headerSum:8 change...
//	change   group:8 term:8 vote:8 commit:8 afterIndex:8 afterTerm:8 recovery:32 common:8 count:4 reset:1 entry...
//	entry    crc:4 length:4 term:8 type:1 data
//
// Every version must keep the first 16 bytes as they are, so that a newer format
// can be told from damage.
const (
	formatVersion = 4
	segmentMagic  = "millrlog"
	recordMagic   = "\xf7rec"

	segmentHeaderBytes = 24
	recordHeaderBytes  = 48
	changeHeaderBytes  = 93
	entryHeaderBytes   = 17
)

var (
	errDamaged = errors.New("damaged")

	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func appendWords(data []byte, words ...uint64) []byte {
	for _, word := range words {
		data = le.AppendUint64(data, word)
	}
	return data
}

func hashWords(words ...uint64) uint64 {
	return xxhash.Sum64(appendWords(make([]byte, 0, 64), words...))
}

func appendSegmentHeader(data []byte, salt uint64) []byte {
	at := len(data)
	data = le.AppendUint32(append(data, segmentMagic...), formatVersion)
	data = le.AppendUint32(data, crc32.Checksum(data[at:], castagnoli))
	return le.AppendUint64(data, salt)
}

func parseSegmentHeader(data []byte) (salt uint64, err error) {
	if len(data) < segmentHeaderBytes || string(data[:8]) != segmentMagic ||
		le.Uint32(data[12:]) != crc32.Checksum(data[:12], castagnoli) {
		return 0, fmt.Errorf("%w: the file does not begin like a segment", errDamaged)
	}
	if version := le.Uint32(data[8:]); version != formatVersion {
		return 0, fmt.Errorf("its format is %d and this release reads %d; run the release that wrote it",
			version, formatVersion)
	}
	return le.Uint64(data[16:]), nil
}

// A record is a batch as stored.
type record struct {
	// oldest is the first segment that the log needs, so that a missing segment is detected.
	oldest uint64
	// chain is a hash of the log's whole history up to this record, and previous is that of the
	// record before. It includes the nonce, so two copies of a log differ from their next batch on,
	// even if they write the same bytes. It is never zero.
	previous, chain uint64
	length, bodySum uint64
}

func newRecord(body []byte, oldest, previous, nonce uint64) record {
	r := record{oldest: oldest, previous: previous, length: uint64(len(body)), bodySum: xxhash.Sum64(body)}
	r.chain = max(1, hashWords(previous, r.bodySum, nonce))
	return r
}

// headerSum ties a header to its file and offset. Neither an old record in a recycled file nor
// bytes that a client put in an entry can then be taken for a record.
func (s *segment) headerSum(offset int64, r record) uint64 {
	return hashWords(s.salt, s.number, uint64(offset), r.length, r.oldest, r.previous, r.chain, r.bodySum)
}

func (s *segment) putHeader(header []byte, offset int64, r record) {
	header = le.AppendUint32(append(header[:0], recordMagic...), uint32(r.length))
	appendWords(header, r.oldest, r.previous, r.chain, r.bodySum, s.headerSum(offset, r))
}

func (s *segment) headerAt(file []byte, offset int) (r record, ok bool) {
	header := file[offset:]
	if len(header) < recordHeaderBytes || string(header[:4]) != recordMagic {
		return r, false
	}
	r = record{
		length:   uint64(le.Uint32(header[4:])),
		oldest:   le.Uint64(header[8:]),
		previous: le.Uint64(header[16:]),
		chain:    le.Uint64(header[24:]),
		bodySum:  le.Uint64(header[32:]),
	}
	return r, le.Uint64(header[40:]) == s.headerSum(int64(offset), r)
}

func (s *segment) hasHeaderAfter(file []byte, offset int) bool {
	for offset < len(file) {
		skip := bytes.Index(file[offset+1:], []byte(recordMagic))
		if skip < 0 {
			break
		}
		offset += 1 + skip
		if _, ok := s.headerAt(file, offset); ok {
			return true
		}
	}
	return false
}

// A storedRecord is a record found whole in a segment's file.
type storedRecord struct {
	record
	offset int
	body   []byte
}

func (r storedRecord) end() int { return r.offset + recordHeaderBytes + len(r.body) }

// parse returns the file's records up to the first bad one. There is at least one,
// since a segment gets its name only after its first record is durable.
func (s *segment) parse(file []byte) (records []storedRecord, err error) {
	s.salt, err = parseSegmentHeader(file)
	if err != nil {
		return nil, err
	}
	for offset := segmentHeaderBytes; ; offset = records[len(records)-1].end() {
		r, ok := s.headerAt(file, offset)
		if !ok || r.length > uint64(len(file)-offset-recordHeaderBytes) {
			break
		}
		body := file[offset+recordHeaderBytes:][:r.length]
		if xxhash.Sum64(body) != r.bodySum {
			break
		}
		records = append(records, storedRecord{r, offset, body})
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("%w: the first record is bad", errDamaged)
	}
	return records, nil
}

// A change is one group's part of a batch: its hard state, and the entries that follow the entry
// named by after. A change without entries only restates the group.
type change struct {
	group uint64
	hard  hardState
	after entryID
	// recovery is what Group.SetRecovery stores.
	recovery Recovery
	// common is what Group.RaiseCommon stores.
	common uint64
	// reset also drops the entries up to after.
	reset bool
	slots []slot
	// promises says that the change has entries, a reset, or a term or a vote from Raft, on which a peer
	// may come to rely because the replica takes part in Raft. It is not stored.
	promises bool
	// entries is nil during replay, which leaves them on disk.
	entries []*raftpb.Entry
	// owner is nil unless a lane has made the change.
	owner *Group
}

func changeBytes(entries []*raftpb.Entry) int64 {
	size := changeHeaderBytes
	for _, entry := range entries {
		size += entryHeaderBytes + len(entry.GetData())
	}
	return int64(size)
}

// appendTo encodes the change and fills in its slots, given the position of data[0].
func (c *change) appendTo(data []byte, position int64) []byte {
	data = appendWords(data, c.group, c.hard.term, c.hard.vote, c.hard.commit, c.after.index, c.after.term)
	data = appendWords(appendWords(data, c.recovery[:]...), c.common)
	data = append(le.AppendUint32(data, uint32(len(c.entries))), 0)
	if c.reset {
		data[len(data)-1] = 1
	}
	c.slots = make([]slot, len(c.entries))
	for i, entry := range c.entries {
		at := len(data)
		data = appendEntry(data, entry)
		c.slots[i] = slot{term: entry.GetTerm(), position: position + int64(at), size: uint32(len(data) - at)}
	}
	return data
}

// decode reads the change at the start of data, which lies at the given position,
// and returns its size.
func (c *change) decode(data []byte, position int64) (size int, ok bool) {
	if len(data) < changeHeaderBytes {
		return 0, false
	}
	*c = change{
		group:    le.Uint64(data),
		hard:     hardState{le.Uint64(data[8:]), le.Uint64(data[16:]), le.Uint64(data[24:])},
		after:    entryID{le.Uint64(data[32:]), le.Uint64(data[40:])},
		recovery: Recovery{le.Uint64(data[48:]), le.Uint64(data[56:]), le.Uint64(data[64:]), le.Uint64(data[72:])},
		common:   le.Uint64(data[80:]),
		reset:    data[92] != 0,
		slots:    c.slots[:0],
	}
	size = changeHeaderBytes
	for range le.Uint32(data[88:]) {
		entry := data[size:]
		if len(entry) < entryHeaderBytes || int64(le.Uint32(entry[4:])) > int64(len(entry)-entryHeaderBytes) {
			return 0, false
		}
		at := slot{term: le.Uint64(entry[8:]), position: position + int64(size), size: entryHeaderBytes + le.Uint32(entry[4:])}
		c.slots = append(c.slots, at)
		size += int(at.size)
	}
	return size, c.after.index <= math.MaxInt64
}

// entrySum is seeded with the index, so that an intact entry in the wrong place fails the check.
func entrySum(encoded []byte, index uint64) uint32 {
	return crc32.Update(uint32(index), castagnoli, encoded[4:])
}

func appendEntry(data []byte, entry *raftpb.Entry) []byte {
	at := len(data)
	data = le.AppendUint32(append(data, 0, 0, 0, 0), uint32(len(entry.GetData())))
	data = append(le.AppendUint64(data, entry.GetTerm()), byte(entry.GetType()))
	data = append(data, entry.GetData()...)
	le.PutUint32(data[at:], entrySum(data[at:], entry.GetIndex()))
	return data
}

func decodeEntry(encoded []byte, index uint64) (*raftpb.Entry, error) {
	if le.Uint32(encoded) != entrySum(encoded, index) {
		return nil, fmt.Errorf("%w: the entry's checksum is wrong", errDamaged)
	}
	entry := &raftpb.Entry{Index: new(index), Term: new(le.Uint64(encoded[8:])), Type: new(raftpb.EntryType(encoded[16]))}
	if len(encoded) > entryHeaderBytes {
		entry.Data = encoded[entryHeaderBytes:]
	}
	return entry, nil
}
