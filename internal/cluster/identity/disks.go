package identity

import (
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Disks are the places in which a node keeps its data, and the signs of its past.
type Disks struct {
	FS  vfs.FS
	Dir string
	// MarkDir holds the log's high-water mark, apart from Dir; see package wal.
	MarkFS  vfs.FS
	MarkDir string
	// BootID differs after each reboot of the machine. It is empty if the system has none.
	BootID string
	// TrustDisks takes a rebooted disk for sound, so that a reboot beside a dead node stops no shard, and a commit needs no sync in
	// StateDir. It is off because an older copy would then lose writes. Turn it on where data folders are never restored. See journal/2027-01-10-arbiter.md.
	TrustDisks bool
	// StateDir, if set, outlives both Dir and a reboot, and is shared with the machine's other nodes; see external_note.go.
	// ListFolder then lists the data folder of one of those.
	StateFS    vfs.FS
	StateDir   string
	ListFolder func(address, dir string) ([]string, error)
	// TrustStateDir lets StateDir vouch for a rebooted disk, so that a reboot beside a dead node or a lost disk stops no
	// shard. It is off because a whole machine that is restored would then lose writes, and because each commit then takes
	// three syncs. Turn it on where StateDir is on a disk that no snapshot covers. See journal/2027-01-08-vouchers.md.
	TrustStateDir bool
}

// MarkPath names a mark after the machine's boot. So if MarkDir is on a disk, a mark that was restored
// together with the data vouches for nothing, and one that a loss of power has left stale accuses nothing.
func (d *Disks) MarkPath(name string) string { return d.MarkFS.PathJoin(d.MarkDir, d.BootID+name) }

// CatalogMarks returns the files that record how far the node's cache of the catalog got. They are named
// after the node's address, which is all that a wiped node knows of itself. A disk that is trusted never
// to be rolled back keeps a second mark, which survives a reboot.
func (d *Disks) CatalogMarks(address string) []catalog.MarkFile {
	name := fmt.Sprintf("catalog-%016x", xxhash.Sum64String(address))
	marks := []catalog.MarkFile{{FS: d.MarkFS, Path: d.MarkPath(name)}}
	if d.TrustDisks {
		marks = append(marks, catalog.MarkFile{FS: d.FS, Path: d.FS.PathJoin(d.Dir, name)})
	}
	return marks
}

// ExternalRecordsPath returns where the log in a member's folder keeps its external commit records, or "" if it needs none.
func (d *Disks) ExternalRecordsPath(folder string) string {
	if d.StateDir == "" || d.TrustDisks {
		return ""
	}
	return d.StateFS.PathJoin(d.StateDir, "receipts-"+folder)
}

// FolderName is where a member keeps its log and its stores. They are filed under who wrote them, so that they
// cannot be taken for another node's, or another cluster's.
func FolderName(m *catalog.Map, node uint64) string {
	return fmt.Sprintf("%s-node-%d", m.ClusterName(), node)
}

// IsMemberFolder reports whether a name is one that FolderName gives.
func IsMemberFolder(name string) bool { return len(memberFolders([]string{name})) > 0 }

type memberFolder struct{ cluster, node uint64 }

func memberFolders(names []string) (folders []memberFolder) {
	for _, name := range names {
		var f memberFolder
		if _, err := fmt.Sscanf(name, "%16x-node-%d", &f.cluster, &f.node); err == nil {
			folders = append(folders, f)
		}
	}
	return folders
}

// readFile returns as much of a small file as it can read, and reports whether the file could be opened.
func readFile(fs vfs.FS, path string) (text []byte, opened bool, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, false, err
	}
	text, err = io.ReadAll(file)
	return text, true, errors.Join(err, file.Close())
}

// replaceFile writes a small file atomically and durably.
func replaceFile(fs vfs.FS, path, text string) error {
	if err := fs.MkdirAll(fs.PathDir(path), 0o755); err != nil {
		return err
	}
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return folder.Sync(fs, fs.PathDir(path))
}
