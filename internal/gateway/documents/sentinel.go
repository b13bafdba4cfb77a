package documents

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// The problem: if all nodes restart on an older copy of the store, they do share it.
//
// The rule: before a node acknowledges a change of the store, it puts an empty object with a new name there, and saves that name
// on its own disk. A copy that was made before the change lacks this sentinel.

const sentinelPrefix = "sentinel-"

func sentinelOf(id uint64) string { return fmt.Sprintf("%s%016x", sentinelPrefix, id) }

type sentinel struct {
	replacing sync.Mutex
	// id is zero if the node has left none.
	id atomic.Uint64
}

// loadSentinel takes a damaged file for none, like a node with a new disk.
func loadSentinel(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	id, _ := strconv.ParseUint(string(text), 16, 64)
	return id, err
}

// saveSentinel writes in place, since one sector is written whole or not at all.
func saveSentinel(path string, id uint64, isFirst bool) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%016x", id)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && isFirst {
		err = folder.Sync(vfs.Default, filepath.Dir(path))
	}
	return err
}

// hasSentinel is true also if the node has left none.
func (s *Service) hasSentinel(ctx context.Context) (bool, error) {
	for {
		id := s.sentinel.id.Load()
		if id == 0 {
			saved, err := loadSentinel(s.SentinelFile)
			if saved == 0 {
				return true, err
			}
			s.sentinel.id.CompareAndSwap(0, saved)
			continue
		}
		if isThere, err := s.has(ctx, sentinelOf(id)); isThere || err != nil || id == s.sentinel.id.Load() {
			return isThere, err
		}
	}
}

func (s *Service) lostSentinel() error {
	return fmt.Errorf("this is an older copy of the cluster's store, since it lacks this node's latest writes: %s. "+
		"If only this copy is left, create an empty file %s in it", shareTheStore, sentinelOf(s.sentinel.id.Load()))
}

func (s *Service) leaveSentinel(ctx context.Context) error {
	s.sentinel.replacing.Lock()
	defer s.sentinel.replacing.Unlock()
	former, err := loadSentinel(s.SentinelFile)
	if err != nil {
		return err
	}
	id := rand.Uint64() | 1
	if err := s.putText(ctx, sentinelOf(id), ""); err != nil {
		return err
	}
	if err := saveSentinel(s.SentinelFile, id, former == 0); err != nil {
		return err
	}
	s.sentinel.id.Store(id)
	if former == 0 {
		return nil
	}
	return s.Store.Remove(ctx, sentinelOf(former))
}
