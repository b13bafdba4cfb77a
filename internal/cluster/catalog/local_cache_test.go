package catalog

import (
	"encoding/binary"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/platform/loop/looptest"
	"github.com/millrace-io/millrace/internal/schema/record"
)

var quiet = slog.New(slog.DiscardHandler)

func openCopy(t *testing.T, fs vfs.FS, loops *looptest.Manual) *LocalCache {
	c, err := OpenLocalCache(fs, "catalog", 1<<20, loops, loops, quiet)
	require.NoError(t, err)
	return c
}

// history returns the founding and three deployments.
func history(t *testing.T, fileSize int) []*record.Change {
	c := newCatalog(t)
	for _, name := range []string{"a", "b", "c"} {
		c.deploy(name, source(strings.Repeat(name, fileSize), name))
	}
	return c.announced
}

func TestAVersionShowsOnlyOnceItSurvivesAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	loops := new(looptest.Manual)
	changes := history(t, 1)
	c := openCopy(t, fs, loops)
	var seen []uint64
	c.Watch(func() {
		seen = append(seen, c.Map().Version())
		require.GreaterOrEqual(t, openCopy(t, fs.CrashClone(vfs.CrashCloneCfg{}), loops).Map().Version(), c.Map().Version())
	})
	c.Add(1, changes[1:]) // After a gap.
	c.Add(0, changes[:2])
	c.Add(0, changes[:1]) // Old.
	c.Add(1, changes[1:]) // Partly new.
	require.Zero(t, c.Map().Version())
	loops.Advance(0)
	require.Equal(t, []uint64{2, 4}, seen)
	require.Equal(t, "c", string(c.Model(3).Xml))
}

func TestVersionsShowInOrderWhenTheDiskFails(t *testing.T) {
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	loops := new(looptest.Manual)
	changes := history(t, 1)
	c := openCopy(t, errorfs.Wrap(vfs.NewMem(), failing), loops)
	failing.On()
	c.Add(0, changes[:2])
	loops.Advance(1500 * time.Millisecond)
	failing.Off()
	c.Add(2, changes[2:])
	loops.Advance(0)
	require.Zero(t, c.Map().Version())
	loops.Advance(time.Second)
	require.Len(t, c.Map().Changes, len(changes))
	for i, want := range changes {
		got, err := c.Change(uint64(i + 1))
		require.NoError(t, err)
		require.True(t, proto.Equal(want, got), "version %d", i+1)
	}
}

func overwrite(t *testing.T, c *LocalCache, version uint64, data []byte) {
	file, err := c.fs.Create(c.path(version), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestADamagedFileIsFetchedAgainButANewerOneIsNot(t *testing.T) {
	fs := vfs.NewMem()
	loops := new(looptest.Manual)
	changes := history(t, 1)
	c := openCopy(t, fs, loops)
	for _, damage := range []string{"", "short", "long enough to have a checksum"} {
		c.Add(0, changes)
		loops.Advance(0)
		require.EqualValues(t, 4, openCopy(t, fs, loops).Map().Version())
		overwrite(t, c, 3, []byte(damage))
		c = openCopy(t, fs, loops)
		require.EqualValues(t, 2, c.Map().Version())
	}
	newer := []byte{fileFormat + 1}
	overwrite(t, c, 3, binary.LittleEndian.AppendUint64(newer, xxhash.Sum64(newer)))
	_, err := OpenLocalCache(fs, "catalog", 1<<20, loops, loops, quiet)
	require.ErrorContains(t, err, "run a newer build")
}

func TestAFileThatIsDamagedWhileTheNodeRunsIsRepaired(t *testing.T) {
	loops := new(looptest.Manual)
	changes := history(t, 1)
	c := openCopy(t, vfs.NewMem(), loops)
	c.Add(0, changes)
	loops.Advance(0)
	overwrite(t, c, 3, []byte("long enough to have a checksum"))
	require.Nil(t, c.Model(2))
	require.Len(t, c.changesAfter(0), 2)
	require.EqualValues(t, 2, c.Intact())

	c.Add(2, changes[2:])
	loops.Advance(0)
	require.EqualValues(t, 4, c.Intact())
	require.Equal(t, "b", string(c.Model(2).Xml))
}

func TestADeletedFileLeavesMemoryButCanStillBeRead(t *testing.T) {
	loops := new(looptest.Manual)
	c := openCopy(t, vfs.NewMem(), loops)
	c.Add(0, history(t, 1))
	loops.Advance(0)
	file := c.Map().Definition(2).File
	require.NotNil(t, c.Model(2))
	require.NotNil(t, c.recent.files.Get(file))

	c.Add(4, []*record.Change{{Deleted: 2}})
	loops.Advance(0)
	require.Nil(t, c.recent.files.Get(file))
	require.Equal(t, "b", string(c.Model(2).Xml))
}

func TestGossipComesInPages(t *testing.T) {
	loops := new(looptest.Manual)
	c := openCopy(t, vfs.NewMem(), loops)
	c.Add(0, history(t, pageBytes*2/3))
	loops.Advance(0)
	for after, want := range map[uint64]int{0: 3, 3: 1, 4: 0, 9: 0} {
		require.Len(t, c.changesAfter(after), want)
	}
}

// malformed are histories whose last change would break the nodes that took it.
func malformed() map[string][]*record.Change {
	spoilt := func(spoil func(*record.Change)) []*record.Change {
		change := founding()
		spoil(change)
		return []*record.Change{change}
	}
	return map[string][]*record.Change{
		"no cluster":         spoilt(func(c *record.Change) { c.Cluster = 0 }),
		"no catalog":         spoilt(func(c *record.Change) { c.Catalog = nil }),
		"no shards":          spoilt(func(c *record.Change) { c.Shards = nil }),
		"unowned slots":      spoilt(func(c *record.Change) { c.Shards[1].FirstSlot++ }),
		"a shard twice":      spoilt(func(c *record.Change) { c.Shards[1].Id = 1 }),
		"no replicas":        spoilt(func(c *record.Change) { c.Shards[1].Replicas = nil }),
		"a replica twice":    spoilt(func(c *record.Change) { c.Shards[1].Replicas = []uint64{1, 2, 1} }),
		"a replica nowhere":  spoilt(func(c *record.Change) { c.Catalog.Replicas[0] = 4 }),
		"a second founding":  {founding(), founding()},
		"a gap in the ids":   {founding(), {Members: []*record.Member{{Id: 5, PeerAddress: "new:7400"}}}},
		"a node without id":  {founding(), {Members: []*record.Member{{PeerAddress: "new:7400"}}}},
		"an unnumbered file": {founding(), {Sources: []*record.Source{source("a", "a")}}},
	}
}

func TestMalformedChangesNeverReachTheDisk(t *testing.T) {
	for name, changes := range malformed() {
		fs := vfs.NewMem()
		loops := new(looptest.Manual)
		c := openCopy(t, fs, loops)
		c.Add(0, changes)
		loops.Advance(0)
		require.EqualValues(t, len(changes)-1, openCopy(t, fs, loops).Map().Version(), name)
		c.Add(0, history(t, 1))
		loops.Advance(0)
		require.EqualValues(t, 4, c.Map().Version(), name)
	}
}

// A diesInCreate is a disk whose process is killed after Create has removed the old file, which on a real disk it does first.
type diesInCreate struct{ vfs.FS }

func (fs diesInCreate) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	_ = fs.Remove(name)
	return nil, errorfs.ErrInjected
}

func TestTheNewsOfALossSurvivesACrashDuringAStart(t *testing.T) {
	fs := vfs.NewMem()
	loops := new(looptest.Manual)
	openCopy(t, fs, loops).expectLoss(7)
	loops.Advance(0)
	openCopy(t, diesInCreate{fs}, loops)
	loops.Advance(0)
	require.EqualValues(t, 7, openCopy(t, fs, loops).loss.after)
}
