package backup

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/vfstest"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/record"
)

const ample = 1 << 30

func (h *history) scrub(s *Scrub, now time.Duration) Finding {
	return s.Step(h.ledger.Contents(), ample, now)
}

// replaceFile bypasses the rule that no file is changed.
func replaceFile(t *testing.T, place Place, name string, content []byte) {
	require.NoError(t, place.Remove(name))
	upload, err := place.Create(name, 0)
	require.NoError(t, err)
	_, err = upload.Write(content)
	require.NoError(t, errors.Join(err, upload.Commit()))
}

func TestTheScrubFindsEveryFlipAndCutThatARestoreWould(t *testing.T) {
	h := newHistory(t, inMemory(), &record.Change{Cluster: 7}, 0)
	h.takePoints(3)
	files := filesOf(h.ledger.Contents())
	require.Len(t, files, 4)
	for _, f := range files {
		place := h.ledger.placeOf(f)
		file, err := place.Open(f.name)
		require.NoError(t, err)
		sound, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		for at := range sound {
			flipped := append([]byte{}, sound...)
			flipped[at] ^= 1
			for _, content := range [][]byte{flipped, sound[:at]} {
				replaceFile(t, place, f.name, content)
				found := h.scrub(&Scrub{Points: h.ledger.Points}, 0)
				require.ErrorContains(t, found.Err, f.name, "byte %d", at)
				require.Equal(t, f, found.File)
				isOtherFormat := at == len(magic) && len(content) > at
				require.Equal(t, !isOtherFormat, found.IsDamage, "byte %d", at)
			}
		}
		replaceFile(t, place, f.name, sound)
	}
	require.NoError(t, h.scrub(&Scrub{Points: h.ledger.Points}, 0).Err)
}

func TestTheScrubReadsANewFileSoonAndAnOldOneDaily(t *testing.T) {
	h := newHistory(t, inMemory(), &record.Change{Cluster: 7}, 0)
	h.takePoints(5)
	s := &Scrub{Points: h.ledger.Points}
	first := h.scrub(s, 0).Bytes
	require.Positive(t, first)
	require.Zero(t, h.scrub(s, time.Hour))
	h.takePoints(1)
	require.InDelta(t, first/6, h.scrub(s, time.Hour).Bytes, float64(first/8))
	require.Equal(t, Finding{Bytes: first}, h.scrub(s, scrubEvery))

	h.takePoints(mergedFiles)
	h.scrub(s, scrubEvery)
	require.Len(t, s.due, len(filesOf(h.ledger.Contents())), "merged files are forgotten")
}

func TestAStepOfTheScrubKeepsToItsBudgetAndLeavesNoFileOpenThatIsNotInUse(t *testing.T) {
	fs, openFiles := vfstest.WithOpenFileTracking(vfs.NewMem())
	h := newHistory(t, OnDisk(fs, "backups"), &record.Change{Cluster: 7}, 0)
	for i := range byte(100) {
		h.store.Put([]byte{2, i}, make([]byte, 100))
	}
	h.takePoints(1)
	all := h.scrub(&Scrub{Points: h.ledger.Points}, 0).Bytes

	s := &Scrub{Points: h.ledger.Points}
	read := 0
	for range 200 {
		found := s.Step(h.ledger.Contents(), 1, 0)
		require.NoError(t, found.Err)
		require.Less(t, found.Bytes, all/10)
		read += found.Bytes
	}
	require.Equal(t, all, read)

	s.Step(h.ledger.Contents(), 1, scrubEvery)
	require.NotNil(t, s.reader)
	require.Zero(t, s.Step(nil, ample, scrubEvery))
	var open strings.Builder
	openFiles(&open)
	require.Empty(t, open.String())
}

type failingPlace struct {
	Place
	fails *bool
}

func (p failingPlace) Sub(name string) Place { return failingPlace{p.Place.Sub(name), p.fails} }

func (p failingPlace) Open(name string) (io.ReadCloser, error) {
	if *p.fails {
		return nil, errors.New("the storage is down")
	}
	return p.Place.Open(name)
}

func TestStorageThatIsDownIsNoDamage(t *testing.T) {
	var down bool
	h := newHistory(t, failingPlace{inMemory(), &down}, &record.Change{Cluster: 7}, 0)
	h.takePoints(5)
	all := h.scrub(&Scrub{Points: h.ledger.Points}, 0)
	s := &Scrub{Points: h.ledger.Points}
	down = true
	found := h.scrub(s, 0)
	require.ErrorContains(t, found.Err, "the storage is down")
	require.False(t, found.IsDamage)
	require.Zero(t, h.scrub(s, scrubRetry/2), "the other files wait too")
	down = false
	require.Equal(t, all, h.scrub(s, scrubRetry))
}

func TestOnlyDamagedRowsThatAreInUseMakeAPointBeginAnew(t *testing.T) {
	h := newHistory(t, inMemory(), &record.Change{Cluster: 7}, 0)
	h.takePoints(2)
	files := filesOf(h.ledger.Contents())
	require.True(t, files[0].OfCatalog)
	for _, step := range []struct {
		damaged File
		chain   int
	}{{files[0], 3}, {files[1], 1}, {files[2], 2}} {
		h.ledger.Avoid(step.damaged)
		h.takePoints(1)
		require.Len(t, h.chain.Files, step.chain)
	}
}
