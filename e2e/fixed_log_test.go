package e2e

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var renewFixedLog = flag.Bool("renew-fixed-log", false, "record this cluster version's fixed log again")

// A fixedLog has what a cluster's shards once logged, and what came of that under its cluster version.
type fixedLog struct {
	Cluster uint64
	// Revision is the record.RulesRevision under which it was recorded.
	Revision int
	Shards   []*fixedShard
	// Zones is the hash of the time zone rules, of which the log uses too few to notice a change.
	Zones [sha256.Size]byte
}

type fixedShard struct {
	Slots   keys.Range
	Entries [][]byte
	Digest  uint64
}

func TestAFixedLogGivesTheSameRowsUnderOneClusterVersion(t *testing.T) {
	const advice = "the rules have changed: raise record.ClusterVersion if it has been released and record.RulesRevision if not, and run `make renew-fixed-log`"
	path := fmt.Sprintf("testdata/fixed-log-%d.gz", record.ClusterVersion)
	zones, err := os.ReadFile("../internal/model/feel/zoneinfo.zip")
	require.NoError(t, err)
	if *renewFixedLog {
		if _, err := os.Stat(path); err == nil {
			require.Less(t, loadFixedLog(t, path).Revision, record.RulesRevision, advice)
		}
		recorded := recordLog(t)
		recorded.Revision = record.RulesRevision
		recorded.Zones = sha256.Sum256(zones)
		recorded.save(t, path)
	}
	require.FileExists(t, path, advice)
	log := loadFixedLog(t, path)

	require.Equal(t, log.Revision, record.RulesRevision, advice)
	require.Equal(t, log.Zones, sha256.Sum256(zones), advice)
	require.NotEmpty(t, log.Shards)
	for _, s := range log.Shards {
		var digest uint64
		require.NotPanics(t, func() { digest = log.replay(t, s) }, advice)
		require.Equal(t, s.Digest, digest, advice)
	}
}

func (l *fixedLog) replay(t *testing.T, s *fixedShard) (digest uint64) {
	rows, err := store.Open("rows", store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer rows.Close()
	state, err := shard.Open(rows, shard.Config{Slots: s.Slots, Salt: keys.Salt(l.Cluster), Cluster: l.Cluster})
	require.NoError(t, err)
	for _, entry := range s.Entries {
		at, commands := replica.CommandsOf(entry)
		state.Begin(at.Earliest, at.Latest)
		state.SetWallOffset(at.Earliest, at.WallOffset, at.MayLeap)
		for _, encoded := range commands {
			command := new(record.Command)
			require.NoError(t, command.UnmarshalVT(encoded))
			state.Apply(command)
		}
		state.Commit()
	}
	digest, err = rows.Digest()()
	require.NoError(t, err)
	return digest
}

// recordLog has this build run the contents of a fixture to their end.
func recordLog(t *testing.T) *fixedLog {
	clock := filepath.Join(t.TempDir(), "clock")
	c := launch(t, localcluster.Config{Nodes: 3, Flags: []string{"--cores", "1", "--test-clock-file", clock}})
	s := &scribe{endpoint: c.endpoint(0)}
	s.deploy()
	s.fill("first")
	s.fillLarge()
	s.begin("long", object{"n": 0, "lines": orderLines(150)})
	s.duringBurst(func() {})
	c.killAll()
	setClock(t, clock, time.Now().Add(storedTimer))
	c.revive(c.Nodes...)
	s.finishAll()
	applied := c.digests()
	picture := s.cluster()
	c.killAll()

	dirs, _ := filepath.Glob(filepath.Join(c.Nodes[0].DataDir, "*", "log"))
	written, err := wal.Open(wal.Options{FS: vfs.Default, Dir: dirs[0], MarkFS: vfs.NewMem(), MarkPath: "mark"})
	require.NoError(t, err)
	defer written.Close()
	log := new(fixedLog)
	log.Cluster, err = strconv.ParseUint(picture.ID, 16, 64)
	require.NoError(t, err)
	for _, listed := range picture.Shards {
		fixed := &fixedShard{Slots: keys.Range{First: keys.Slot(uint64(listed.FirstKey)), Last: keys.Slot(uint64(listed.LastKey))}}
		fixed.Entries = commandEntries(t, written.Lane(0), listed.ID, applied[listed.ID].Applied)
		fixed.Digest = log.replay(t, fixed)
		require.Equal(t, applied[listed.ID].Digest, fmt.Sprintf("%016x", fixed.Digest), "a replay gives the rows that the cluster had")
		log.Shards = append(log.Shards, fixed)
	}
	return log
}

func commandEntries(t *testing.T, log *wal.Lane, group, last uint64) (all [][]byte) {
	for next := uint64(1); next <= last; {
		entries, err := log.Group(group).Entries(next, last+1, math.MaxUint64)
		require.NoError(t, err)
		for _, e := range entries {
			if _, commands := replica.CommandsOf(e.Data); commands != nil {
				all = append(all, e.Data)
			}
		}
		next += uint64(len(entries))
		if read := log.TakeRead(); read != nil {
			read.Run()
			log.FinishRead(read)
		}
	}
	return all
}

func (l *fixedLog) save(t *testing.T, path string) {
	file, err := os.Create(path)
	require.NoError(t, err)
	packed := gzip.NewWriter(file)
	require.NoError(t, errors.Join(gob.NewEncoder(packed).Encode(l), packed.Close(), file.Close()))
}

func loadFixedLog(t *testing.T, path string) *fixedLog {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	require.NoError(t, err)
	log := new(fixedLog)
	require.NoError(t, gob.NewDecoder(unpacked).Decode(log))
	return log
}
