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
// on its own disk. A copy that was made before the change lacks this receipt.

const receiptPrefix = "receipt-"

func receiptOf(id uint64) string { return fmt.Sprintf("%s%016x", receiptPrefix, id) }

type receipt struct {
	replacing sync.Mutex
	// id is zero if the node has left none.
	id atomic.Uint64
}

// loadReceipt takes a damaged file for none, like a node with a new disk.
func loadReceipt(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	id, _ := strconv.ParseUint(string(text), 16, 64)
	return id, err
}

// saveReceipt writes in place, since one sector is written whole or not at all.
func saveReceipt(path string, id uint64, isFirst bool) error {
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

// hasReceipt is true also if the node has left none.
func (s *Service) hasReceipt(ctx context.Context) (bool, error) {
	for {
		id := s.receipt.id.Load()
		if id == 0 {
			saved, err := loadReceipt(s.ReceiptFile)
			if saved == 0 {
				return true, err
			}
			s.receipt.id.CompareAndSwap(0, saved)
			continue
		}
		if isThere, err := s.has(ctx, receiptOf(id)); isThere || err != nil || id == s.receipt.id.Load() {
			return isThere, err
		}
	}
}

func (s *Service) lostReceipt() error {
	return fmt.Errorf("this is an older copy of the cluster's store, since it lacks this node's latest writes: %s. "+
		"If only this copy is left, create an empty file %s in it", shareTheStore, receiptOf(s.receipt.id.Load()))
}

func (s *Service) leaveReceipt(ctx context.Context) error {
	s.receipt.replacing.Lock()
	defer s.receipt.replacing.Unlock()
	former, err := loadReceipt(s.ReceiptFile)
	if err != nil {
		return err
	}
	id := rand.Uint64() | 1
	if err := s.putText(ctx, receiptOf(id), ""); err != nil {
		return err
	}
	if err := saveReceipt(s.ReceiptFile, id, former == 0); err != nil {
		return err
	}
	s.receipt.id.Store(id)
	if former == 0 {
		return nil
	}
	return s.Store.Remove(ctx, receiptOf(former))
}
