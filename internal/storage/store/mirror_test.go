package store

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/testing/short"
)

// changesOf returns an export of changes. An empty value stands for a deletion.
func changesOf(t *testing.T, changes rows) [][]byte {
	var fields []byte
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		var field []byte
		if value := changes[key]; value != "" {
			field = appendChange(nil, []byte(value))
		}
		fields = appendField(appendField(fields, []byte(key)), field)
	}
	return drain(t, &Export{rows: &fieldPairs{rest: fields, more: func() ([]byte, error) { return nil, io.EOF }}})
}

func rowsOfFork(t *testing.T, fs vfs.FS, m *Mirror) rows {
	at := Position{Index: 7, Term: 2}
	fork, err := m.Fork(at, "fork")
	require.NoError(t, err)
	require.NoError(t, fork.Install())
	s, err := Open("fork", Options{FS: fs})
	require.NoError(t, err)
	defer s.Close()
	require.Equal(t, at, s.Durable())
	e, err := s.Export()
	require.NoError(t, err)
	defer e.Close()
	return rowsIn(t, drain(t, e))
}

// Each step drops some of the last changes. Half of the time they are merged into the new ones, and otherwise they are lost.
func TestAMirrorHasTheMergedRowsOrSaysThatItHasDiverged(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	keeps := func(key, _ []byte) bool { return key[len(key)-1] != '0' }
	diverged := 0
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 1))
		fs := vfs.NewMem()
		m, err := OpenMirror("mirror", Options{FS: fs})
		require.NoError(t, err)
		var chain [][][]byte
		var label []byte
		for step := range 25 {
			changes := rows{}
			for range 1 + rng.IntN(12) {
				changes[fmt.Sprintf("%c%d", plain, rng.IntN(12))] = []string{"", fmt.Sprint(step)}[min(1, rng.IntN(3))]
			}
			kept := max(0, len(chain)-rng.IntN(3))
			gained := changesOf(t, changes)
			isMerged := rng.IntN(2) == 0
			if isMerged {
				gained = drain(t, MergeChanges(append(replaying(chain[kept:]...), replaying(gained)...)))
			}
			next := []byte(fmt.Sprint("step ", step))
			if err := m.Advance(replaying(chain[kept:]...), replaying(gained), keeps, next); err == nil {
				chain = append(chain[:kept], gained)
				label = next
			} else {
				require.ErrorIs(t, err, ErrDiverged)
				require.False(t, isMerged)
				diverged++
			}
			if rng.IntN(3) == 0 {
				require.NoError(t, m.Close())
				m, err = OpenMirror("mirror", Options{FS: fs})
				require.NoError(t, err)
			}
			require.Equal(t, label, m.Label())
			merged := Merge(replaying(changesOf(t, nil))[0], replaying(chain...), keeps)
			require.Equal(t, rowsIn(t, drain(t, merged)), rowsOfFork(t, fs, m))
		}
		require.NoError(t, m.Close())
	}
	require.Positive(t, diverged)
}
