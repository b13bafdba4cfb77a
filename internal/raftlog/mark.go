package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The mark's file is magic:8 chain:8 count:8 group:8... sum:8, and then whatever is
// left of a longer mark. The magic's last byte is the version.
const (
	markMagic       = "millmrk1"
	markHeaderBytes = 24
)

// A mark is the log's high-water mark: the chain value of the last durable batch,
// and the groups that were proven then.
//
// An older copy of a log looks valid from within, and a replica that voted from it
// could undo commits. So the mark is kept apart from the log, in memory that
// outlives the process. It is never synced. Losing it is safe, as it only ever
// vouches; a stale one is not, as it would vouch for an older copy.
type mark struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger

	file   vfs.File
	buffer []byte
	// exists is set once a valid mark has been read or written.
	exists    bool
	abandoned bool
}

// read returns a zero chain value if there is no valid mark.
func (m *mark) read() (chain uint64, proven []uint64) {
	file, err := m.fs.Open(m.path)
	if err != nil {
		return 0, nil
	}
	defer file.Close()
	data, err := readWhole(file, nil)
	if err != nil {
		return 0, nil
	}
	chain, proven = decodeMark(data)
	m.exists = chain != 0
	return chain, proven
}

func decodeMark(data []byte) (chain uint64, proven []uint64) {
	if len(data) < markHeaderBytes || string(data[:8]) != markMagic {
		return 0, nil
	}
	count := le.Uint64(data[16:])
	if count >= uint64(len(data)-markHeaderBytes)/8 {
		return 0, nil
	}
	end := markHeaderBytes + 8*count
	if le.Uint64(data[end:]) != xxhash.Sum64(data[:end]) {
		return 0, nil
	}
	for i := range count {
		proven = append(proven, le.Uint64(data[markHeaderBytes+8*i:]))
	}
	return le.Uint64(data[8:]), proven
}

// write replaces the mark, or else does without one from now on. It fails only if
// the old mark can be neither replaced nor removed.
func (m *mark) write(chain uint64, proven []uint64) error {
	if m.abandoned {
		return nil
	}
	m.buffer = appendWords(append(m.buffer[:0], markMagic...), chain, uint64(len(proven)))
	m.buffer = appendWords(m.buffer, proven...)
	m.buffer = appendWords(m.buffer, xxhash.Sum64(m.buffer))
	if err := m.overwrite(m.buffer); err != nil {
		return m.abandon(err)
	}
	m.exists = true
	return nil
}

func (m *mark) overwrite(data []byte) error {
	if m.file == nil {
		if err := m.fs.MkdirAll(m.fs.PathDir(m.path), 0o755); err != nil {
			return err
		}
		file, err := m.fs.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		m.file = file
	}
	_, err := m.file.WriteAt(data, 0)
	return err
}

func (m *mark) abandon(cause error) error {
	cause = errors.Join(cause, m.close())
	if err := m.fs.Remove(m.path); err != nil && m.exists && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the high-water mark %s can be neither written nor removed; delete it: %w",
			m.path, errors.Join(cause, err))
	}
	m.abandoned = true
	m.logger.Warn("cannot write the high-water mark; after a restart this node must ask its peers before it votes",
		"path", m.path, "error", cause)
	return nil
}

func (m *mark) close() error { return closeOnce(&m.file) }
