package documents

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

// The problem: if all nodes restart on an older copy of the store, they do share it.
//
// The rule: before a node acknowledges a change of the store, it puts an empty object with a new name there, and saves that name
// on its own disk. A copy that was made before the change lacks this sentinel. The shards learn it too; see shard_sentinels.go.
//
// A node's sentinels are numbered. If the store has a later one instead, it is the node's own disk that is the older copy.

const (
	sentinelPrefix = "sentinel-"
	seriesFormat   = sentinelPrefix + "%016x-"
	sentinelFormat = seriesFormat + "%016x-%08x"
)

// A sentinel's series is drawn once for each data folder. Its nonce tells it from one that a failed attempt has left.
type sentinel struct {
	series, number uint64
	nonce          uint32
}

func (s sentinel) String() string { return fmt.Sprintf(sentinelFormat, s.series, s.number, s.nonce) }

func parseSentinel(text string) (s sentinel, _ bool) {
	_, err := fmt.Sscanf(text, sentinelFormat, &s.series, &s.number, &s.nonce)
	return s, err == nil
}

func (s sentinel) withChecksum() string {
	return fmt.Sprintf("%s %08x\n", s, crc32.ChecksumIEEE([]byte(s.String())))
}

type sentinels struct {
	replacing sync.Mutex
	// latest is nil if the node has left none, or has not yet read its file.
	latest atomic.Pointer[sentinel]
}

// loadSentinel returns nil if the node has left none. It takes a damaged file for none, like a node with a new disk.
func loadSentinel(path string) (*sentinel, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if s, _ := parseSentinel(string(text)); s.withChecksum() == string(text) {
		return &s, err
	}
	return nil, err
}

// saveSentinel writes in place, since one sector is written whole or not at all.
func saveSentinel(path string, s sentinel, isFirst bool) error {
	flags := os.O_CREATE | os.O_WRONLY
	if isFirst {
		flags |= os.O_TRUNC
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(s.withChecksum())
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && isFirst {
		err = folder.Sync(vfs.Default, filepath.Dir(path))
	}
	return err
}

// hasSentinel is true also if the node has left none, or if the store has a later one.
func (s *Service) hasSentinel(ctx context.Context) (bool, error) {
	for {
		own := s.sentinels.latest.Load()
		if own == nil {
			saved, err := loadSentinel(s.SentinelFile)
			if saved == nil {
				return true, err
			}
			s.sentinels.latest.CompareAndSwap(nil, saved)
			continue
		}
		if isThere, err := s.has(ctx, own.String()); isThere || err != nil {
			return isThere, err
		}
		_, highest, err := s.listSeries(ctx, own.series)
		if own == s.sentinels.latest.Load() {
			return highest > own.number, err
		}
	}
}

func (s *Service) listSeries(ctx context.Context, series uint64) (objects []string, highest uint64, _ error) {
	objects, err := s.Store.List(ctx, fmt.Sprintf(seriesFormat, series))
	for _, object := range objects {
		if found, ok := parseSentinel(object); ok {
			highest = max(highest, found.number)
		}
	}
	return objects, highest, err
}

func (s *Service) lostSentinel() error {
	return olderCopy("this node's latest writes", *s.sentinels.latest.Load())
}

func olderCopy(writes string, lacking ...sentinel) error {
	return fmt.Errorf("this is an older copy of the cluster's store, since it lacks %s: %s, or copy the newer files into it. "+
		"If only this copy is left, create an empty file in it for each of %v", writes, shareTheStore, lacking)
}

// latestSentinel is for the commit of a change that inOwnStore has made.
func (s *Service) latestSentinel() *api.Sentinel {
	latest := s.sentinels.latest.Load()
	return &api.Sentinel{Series: fmt.Sprintf("%016x", latest.series), Number: latest.number, Nonce: latest.nonce, Cluster: s.Cluster()}
}

// leaveSentinel replaces the node's sentinel. For an admission it also replaces those that a crash or a newer disk has left.
func (s *Service) leaveSentinel(ctx context.Context, mount uint64, forAdmission bool) error {
	s.sentinels.replacing.Lock()
	defer s.sentinels.replacing.Unlock()
	saved, err := loadSentinel(s.SentinelFile)
	if err != nil {
		return err
	}
	next := sentinel{series: rand.Uint64(), nonce: rand.Uint32()}
	var former []string
	if saved != nil {
		var highest uint64
		former = []string{saved.String()}
		if forAdmission {
			former, highest, err = s.listSeries(ctx, saved.series)
		}
		if err != nil {
			return err
		}
		next.series = saved.series
		next.number = max(saved.number, highest) + 1
	}
	if err := s.putText(ctx, next.String(), ""); err != nil {
		return err
	}
	// If it has gone to another folder, the saved name would make the true store look like an older copy.
	if now, err := s.Store.Mount(ctx); err != nil || now != mount {
		return errors.Join(cmp.Or(err, errStoreChanged), s.Store.Remove(ctx, next.String()))
	}
	if err := saveSentinel(s.SentinelFile, next, saved == nil); err != nil {
		return err
	}
	s.sentinels.latest.Store(&next)
	for _, object := range former {
		err = errors.Join(err, s.Store.Remove(ctx, object))
	}
	return err
}
