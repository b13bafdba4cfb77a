package backup

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// An unconditionalFS lets every write replace the file that it finds, as some storage does.
type unconditionalFS struct{ vfs.FS }

func (u unconditionalFS) Link(from, to string) error { return u.Rename(from, to) }

// One standby stalls at each of its steps in turn, while the other makes its claim. Both then try again.
func TestOnlyOneClaimSucceedsOnStorageThatIgnoresConditions(t *testing.T) {
	for _, standbys := range [][2]uint64{{1, 2}, {2, 1}} {
		for step, struck := int64(1), true; struck; step++ {
			points := Points{OnDisk(unconditionalFS{vfs.NewMem()}, "points")}
			winners := map[uint64]bool{}
			claim := func(p Points, standby uint64) {
				if p.ClaimSuccession(standby) == nil {
					winners[standby] = true
				}
			}
			f := &fault{stall: func() { claim(points, standbys[1]) }}
			f.countdown.Store(step)
			claim(Points{faultyPlace{points.Place, f}}, standbys[0])
			struck = f.countdown.Load() <= 0
			for range 2 {
				claim(points, standbys[0])
				claim(points, standbys[1])
			}
			require.Len(t, winners, 1, "%d has stalled at step %d", standbys[0], step)
		}
	}
}

// A forgetlessFS remembers that a name was missing, as NFS does. Only a listing asks the server.
type forgetlessFS struct {
	vfs.FS
	missing map[string]bool
}

func (f forgetlessFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := f.Stat(name); err != nil {
		return nil, err
	}
	return f.FS.Open(name, options...)
}

func (f forgetlessFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	if f.missing[name] || errors.Is(err, fs.ErrNotExist) {
		f.missing[name] = true
		return nil, fs.ErrNotExist
	}
	return info, err
}

func TestAClaimIsSeenThroughACacheOfMissingNames(t *testing.T) {
	server := vfs.NewMem()
	require.NoError(t, server.MkdirAll("points", 0o700))
	primary := Points{OnDisk(forgetlessFS{server, map[string]bool{}}, "points")}
	require.NoError(t, primary.CheckSuccession(0))
	require.NoError(t, Points{OnDisk(server, "points")}.ClaimSuccession(1))
	require.ErrorIs(t, primary.CheckSuccession(0), ErrSuperseded)
}
