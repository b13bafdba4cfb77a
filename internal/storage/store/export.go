package store

import "errors"

// An Export streams the durable rows of all tables to an Import. It may be used
// from one other goroutine, and keeps its files on the disk until it is closed.
type Export struct {
	// snapshot is nil for a merge of other exports.
	snapshot *diskSnapshot
	rows     sequence
	at       Position
	chunks   uint32
	ended    bool
	// lastBytes is the room that the last chunk had.
	lastBytes int
}

// A sequence yields rows in order, and then a nil key.
type sequence interface {
	row() (key, value []byte, err error)
	next()
}

type wholeDisk struct{ *diskSnapshot }

func (d wholeDisk) row() (key, value []byte, err error) { return d.diskSnapshot.row(lastTable) }

// Export captures what is on the disk. That is ahead of Durable if a checkpoint has been written
// but not yet finished.
func (s *Store) Export() (*Export, error) {
	s.disk.ingesting.Lock()
	v, err := s.disk.snapshot()
	s.disk.ingesting.Unlock()
	if err != nil {
		return nil, err
	}
	at, err := v.position()
	if err != nil {
		v.close()
		return nil, err
	}
	v.it.First()
	return &Export{snapshot: v, rows: wholeDisk{v}, at: at}, nil
}

// Position returns the position whose state the export holds.
func (e *Export) Position() Position { return e.at }

// Next returns the next chunk, which exceeds maxBytes only to fit a single row.
func (e *Export) Next(maxBytes int) (chunk []byte, last bool, err error) {
	if e.ended {
		return nil, false, errors.New("the export has ended; begin another")
	}
	if e.snapshot == nil {
		chunk, last, err = e.gather(maxBytes)
	} else {
		err = e.snapshot.disk.use(func() error {
			chunk, last, err = e.gather(maxBytes)
			return err
		})
	}
	if err != nil {
		return nil, false, err
	}
	chunkHeader{last: last, number: e.chunks, at: e.at}.put(chunk)
	e.chunks++
	e.lastBytes = len(chunk) + len(chunk)/8
	e.ended = last
	return chunk, last, nil
}

func (e *Export) gather(maxBytes int) (chunk []byte, last bool, err error) {
	for chunk = make([]byte, chunkHeaderBytes, e.lastBytes+chunkHeaderBytes); ; e.rows.next() {
		key, value, err := e.rows.row()
		if key == nil || err != nil {
			return chunk, true, err
		}
		longer := appendField(appendField(chunk, key), value)
		if len(longer) > maxBytes && len(chunk) > chunkHeaderBytes {
			return chunk, false, nil
		}
		chunk = longer
	}
}

// Close releases the export's files.
func (e *Export) Close() {
	e.ended = true
	e.snapshot.close()
}
