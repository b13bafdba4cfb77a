package restore

import (
	"io/fs"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

type unwritable struct {
	backup.Place
	why error
}

func (p unwritable) Create(string, uint64) (backup.Upload, error) { return nil, p.why }

func TestOnlyABackupThatRefusesWritesIsRestoredWithoutAClaim(t *testing.T) {
	claim := func(why error) error {
		place := unwritable{backup.OnDisk(vfs.NewMem(), "backup"), why}
		o := &Origin{Backup: &backup.Backup{Folder: backup.Folder{Place: place}}, catalog: new(catalog.Map), config: Config{Logger: slog.New(slog.DiscardHandler)}}
		_, err := o.claimGeneration(7, nil)
		return err
	}
	require.ErrorIs(t, claim(syscall.EIO), syscall.EIO)
	require.ErrorIs(t, claim(syscall.ENOSPC), syscall.ENOSPC)
	require.NoError(t, claim(syscall.EROFS))
	require.NoError(t, claim(fs.ErrPermission))
}

func TestAFailingBackupDirStopsOnlyARestoreThatHasNoOtherClaim(t *testing.T) {
	claim := func(place backup.Place) error {
		o := &Origin{Backup: &backup.Backup{Folder: backup.Folder{Place: place}}, catalog: new(catalog.Map), config: Config{Logger: slog.New(slog.DiscardHandler)}}
		_, err := o.claimGeneration(7, unwritable{backup.OnDisk(vfs.NewMem(), "backups"), syscall.EIO})
		return err
	}
	place := backup.OnDisk(vfs.NewMem(), "backup")
	require.ErrorIs(t, claim(unwritable{place, syscall.EROFS}), syscall.EIO)
	require.NoError(t, claim(place))
}

func TestARestoreStopsOnceEveryRangeIsClaimed(t *testing.T) {
	o := &Origin{Backup: &backup.Backup{Folder: backup.Folder{Place: backup.OnDisk(vfs.NewMem(), "backup")}}, catalog: new(catalog.Map), config: Config{Logger: slog.New(slog.DiscardHandler)}}
	for cluster := range uint64(maxClaimedGeneration + 1) {
		_, err := o.claimGeneration(cluster+1, nil)
		require.Equal(t, cluster == maxClaimedGeneration, err != nil, "restore %d: %v", cluster+1, err)
	}
}

// A manualLoop runs nothing by itself.
type manualLoop struct{ next func() }

func (l *manualLoop) Post(f func())                   { l.next = f }
func (l *manualLoop) After(_ time.Duration, f func()) { l.next = f }

func TestAReadOnlyBackupIsRestoredBesideAFullBackupDirAndClaimedOnceThatHasRoom(t *testing.T) {
	background := new(manualLoop)
	readOnly := unwritable{backup.OnDisk(vfs.NewMem(), "backup"), syscall.EROFS}
	config := Config{Logger: slog.New(slog.DiscardHandler), Background: background}
	o := &Origin{Backup: &backup.Backup{Folder: backup.Folder{Place: readOnly}}, catalog: new(catalog.Map), config: config}
	disk := backup.OnDisk(vfs.NewMem(), "backups")
	backups := &struct{ backup.Place }{disk}
	restore := func(cluster uint64) {
		generation, err := o.claimGeneration(cluster, backups)
		require.NoError(t, err)
		require.EqualValues(t, cluster, generation)
	}
	restore(1)
	backups.Place = unwritable{disk, syscall.ENOSPC}
	restore(2)
	background.next()
	backups.Place = disk
	background.next()
	restore(3)
}
