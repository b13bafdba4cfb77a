package standby

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/storage/store"
)

const mirrorLayout = "slots-%06d-%06d"

// mirrors are a node's copies of some parts of the primary's points. Their methods are safe on any goroutine, and wait for disks.
type mirrors struct {
	dir     string
	options store.Options
	logger  *slog.Logger

	mu  sync.Mutex
	all map[keys.Range]*mirror
}

// A mirror has the rows of a chain, which is its label.
type mirror struct {
	*mirrors
	slots keys.Range
	dir   string

	inUse sync.Mutex
	// open is nil while it is closed.
	open *store.Mirror
}

func (s *mirrors) of(slots keys.Range) *mirror {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all[slots] == nil {
		s.all[slots] = &mirror{mirrors: s, slots: slots, dir: s.options.FS.PathJoin(s.dir, fmt.Sprintf(mirrorLayout, slots.First, slots.Last))}
	}
	return s.all[slots]
}

// keepOnly deletes the other mirrors.
func (s *mirrors) keepOnly(parts []keys.Range) error {
	names, err := s.options.FS.List(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	slices.Sort(names)
	for _, name := range names {
		var slots keys.Range
		stem, _, _ := strings.Cut(name, ".") // An import has a folder beside its store's.
		if _, other := fmt.Sscanf(stem, mirrorLayout, &slots.First, &slots.Last); other == nil && !slices.Contains(parts, slots) {
			err = errors.Join(err, s.of(slots).remove(s.options.FS.PathJoin(s.dir, name)))
		}
	}
	return err
}

// close is for when no loop runs any more.
func (s *mirrors) close() {
	for _, m := range s.all {
		m.close()
	}
}

func (m *mirror) close() {
	if m.open != nil {
		_ = m.open.Close() // All its rows are durable.
		m.open = nil
	}
}

func (m *mirror) remove(path string) error {
	m.inUse.Lock()
	defer m.inUse.Unlock()
	m.close()
	return m.options.FS.RemoveAll(path)
}

// follow brings the mirror to a point, unless stopped says that it is too late for that.
func (m *mirror) follow(b *backup.Backup, stopped func() bool) error {
	m.inUse.Lock()
	defer m.inUse.Unlock()
	if stopped() {
		return nil
	}
	err := m.advance(b)
	if errors.Is(err, store.ErrDiverged) {
		err = m.load(b)
	}
	return err
}

// take is restore.Config.TakePart. It leaves a part that needs all its files to the restore, which reads it in steps.
func (m *mirror) take(b *backup.Backup, dir string, at store.Position) (*store.Import, error) {
	m.inUse.Lock()
	defer m.inUse.Unlock()
	var fork *store.Import
	err := m.advance(b)
	if err == nil {
		fork, err = m.open.Fork(at, dir)
	}
	m.close()
	switch {
	case errors.Is(err, store.ErrDiverged), errors.Is(err, store.ErrCorrupt):
		m.logger.Warn("the standby has not prepared a shard, so all of it is read from the backup", "first slot", m.slots.First)
		return nil, m.options.FS.RemoveAll(m.dir)
	case err == nil:
		m.logger.Info("a shard's rows are ready from the standby", "first slot", m.slots.First)
	}
	return fork, err
}

func (m *mirror) keeps(b *backup.Backup) func(key, value []byte) bool {
	return (&shard.Config{Slots: m.slots, Salt: keys.Salt(b.Salt())}).Keeps
}

// advance applies the files that the mirror lacks. It returns store.ErrDiverged if that cannot bring it to the point.
func (m *mirror) advance(b *backup.Backup) error {
	to := b.Chain(m.slots)
	if to == nil {
		return store.ErrDiverged
	}
	if err := m.ensureOpen(); err != nil {
		return err
	}
	from := new(record.Chain)
	if from.UnmarshalVT(m.open.Label()) != nil {
		return store.ErrDiverged
	}
	step, err := b.OpenStep(from, to)
	if err != nil {
		return err
	}
	defer step.Close()
	if len(step.Dropped)+len(step.Gained) == 0 {
		return nil
	}
	return m.open.Advance(step.Dropped, step.Gained, m.keeps(b), labelOf(to))
}

func labelOf(chain *record.Chain) []byte {
	label, _ := chain.MarshalVT()
	return label
}

// ensureOpen opens a mirror that is closed or has failed. It empties one that is damaged.
func (m *mirror) ensureOpen() (err error) {
	if m.open != nil {
		err = m.open.Err()
		if err == nil {
			return nil
		}
		m.close()
	}
	if !errors.Is(err, store.ErrCorrupt) {
		m.open, err = store.OpenMirror(m.dir, m.options)
	}
	if errors.Is(err, store.ErrCorrupt) {
		m.logger.Error("a store of the standby is damaged, and is loaded again", "error", err)
		err = m.options.FS.RemoveAll(m.dir)
		if err == nil {
			m.open, err = store.OpenMirror(m.dir, m.options)
		}
	}
	return err
}

// load reads all of a part. The mirror keeps its rows until that has succeeded.
func (m *mirror) load(b *backup.Backup) error {
	m.logger.Info("loading all rows of a shard for the standby", "first slot", m.slots.First, "backup", b.Name)
	rows, err := b.OpenRows(m.slots, m.keeps(b))
	if err != nil {
		return err
	}
	defer rows.Close()
	staged, err := store.NewImport(m.dir, m.options)
	if err != nil {
		return err
	}
	defer staged.Abort()
	for err == nil {
		var chunk []byte
		chunk, err = rows.Next()
		if err == nil {
			err = staged.Add(chunk)
		}
	}
	if err != io.EOF {
		return err
	}
	if err := staged.Finish(store.Position{}); err != nil {
		return err
	}
	m.close()
	if err := staged.Install(); err != nil {
		return err
	}
	if err := m.ensureOpen(); err != nil {
		return err
	}
	return m.open.Advance(nil, nil, nil, labelOf(b.Chain(m.slots)))
}
