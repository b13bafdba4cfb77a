package replica

import (
	"github.com/cockroachdb/errors/oserror"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// A flag is an empty file beside a replica's store. It tells the next start what the
// replica was in the middle of, which the store and the log alone do not show.
type flag string

const (
	// flagInstalling is set while a snapshot has put the store ahead of the log, which
	// would look like a log that has lost its end.
	flagInstalling flag = ".installing"
)

func (a *applier) flagged(f flag) bool {
	_, err := a.host.Store.FS.Stat(a.replica.dir + string(f))
	return !oserror.IsNotExist(err)
}

// setFlagAsync sets or clears a flag, and then calls next on the control loop.
func (a *applier) setFlagAsync(f flag, set bool, next func()) {
	a.Post(func() {
		if err := a.setFlag(f, set); err != nil {
			a.replica.logger.Error("cannot record the replica's state; trying again", "error", err)
			a.After(retryDiskAfter, func() { a.setFlagAsync(f, set, next) })
			return
		}
		a.postToControl(func(*Replica) { next() })
	})
}

func (a *applier) setFlag(f flag, set bool) error {
	fs := a.host.Store.FS
	path := a.replica.dir + string(f)
	var err error
	if set {
		var file vfs.File
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = file.Close()
		}
	} else {
		err = fs.Remove(path)
		if oserror.IsNotExist(err) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return folder.Sync(fs, fs.PathDir(path))
}
