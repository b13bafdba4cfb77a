package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/cluster/identity"
	"github.com/millrace-io/millrace/internal/cluster/upgrade"
	"github.com/millrace-io/millrace/internal/raft/wal"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/folder"
)

// This file is the side of an upgrade that takes a node over from an earlier build. Package upgrade describes the protocol.

// NeedsEarlierBuild says that the node's data, or its cluster, still follows the rules of an earlier cluster version.
type NeedsEarlierBuild struct{ Version uint32 }

func (n *NeedsEarlierBuild) Error() string {
	return fmt.Sprintf("this node has to run under cluster version %d until its cluster has switched to %d", n.Version, record.ClusterVersion)
}

// firstLogFormatHandedOver is that of the earliest release whose data folders can be upgraded.
const firstLogFormatHandedOver = 4

// CheckFolder returns an error unless a data folder is for this build to run. limit is the latest cluster version
// that the node may switch to. It changes nothing.
func CheckFolder(files vfs.FS, dir string, limit uint32) error {
	version, err := folderVersion(files, dir)
	version = cmp.Or(version, min(limit, record.ClusterVersion))
	switch {
	case err != nil:
		return err
	case version > min(limit, record.ClusterVersion):
		return upgrade.TooNew("the data in "+dir, version, min(limit, record.ClusterVersion))
	case version < record.ClusterVersion:
		return &NeedsEarlierBuild{version}
	}
	return nil
}

// folderVersion returns the cluster version that a data folder has reached, or zero if it has no member's data.
func folderVersion(files vfs.FS, dir string) (version uint32, err error) {
	members, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	for _, member := range members {
		if !identity.IsMemberFolder(member) {
			continue
		}
		names, err := files.List(files.PathJoin(dir, member))
		if err != nil {
			return 0, err
		}
		if err := checkRevision(dir, names); err != nil {
			return 0, err
		}
		marked := upgrade.LatestMarked(names)
		if marked != 0 || !slices.Contains(names, "log") {
			version = max(version, marked)
			continue
		}
		if format := wal.FormatOf(files, files.PathJoin(dir, member, "log")); format != 0 && format < firstLogFormatHandedOver {
			return 0, fmt.Errorf("the log in %s is in format %d, which cannot be upgraded in place, and nothing was changed: "+
				"run the release that wrote it, take a backup, and start this one on empty folders with --restore", dir, format)
		}
		version = max(version, 1)
	}
	return version, err
}

// receiveGreeting notes the rules of a member that welcomes a node without data. If they are earlier than this
// build's, the node stops before it has stored anything.
func (e *Engine) receiveGreeting(frame []byte) {
	var greeting wire.Greeting
	if !e.marked && greeting.UnmarshalVT(frame[1:]) == nil && greeting.Kind == wire.Greeting_WELCOME {
		e.welcomedUnder = max(e.welcomedUnder, greeting.ClusterVersion, 1)
		if err := needsEarlierBuild(e.welcomedUnder); err != nil {
			e.Fatal(err)
			return
		}
	}
	e.bootstrap.Receive(frame)
}

// markFolder records that a member's folder follows this build's rules, before it gets a log. The catalog
// cannot say whether the cluster does, except to its founder: the node may have only its first pages.
func (e *Engine) markFolder(dir string, m *catalog.Map) error {
	if err := needsEarlierBuild(cmp.Or(e.welcomedUnder, m.ClusterVersion)); err != nil && !e.marked {
		return err
	}
	e.marked = true
	if err := folder.Make(e.FS, e.FS.PathJoin(dir, revisionMarker)); err != nil {
		return err
	}
	return folder.Make(e.FS, e.FS.PathJoin(dir, upgrade.Marker(record.ClusterVersion)))
}

func needsEarlierBuild(version uint32) error {
	if version < record.ClusterVersion {
		return &NeedsEarlierBuild{version}
	}
	return nil
}

// answerEarlierBuild tells a node that was away during the upgrade which of its groups have been handed over.
func (e *Engine) answerEarlierBuild(asking upgrade.Report) {
	m := e.catalog.Map()
	upgraded := e.hosts.Upgraded()
	answer := upgrade.Report{From: e.self}
	if len(upgraded) > 0 || m.ClusterVersion >= record.ClusterVersion && len(m.Moves) == 0 {
		answer.Phase = upgrade.Sealing
	}
	answer.Done = slices.DeleteFunc(asking.Held, func(group uint64) bool { return !m.Ended(group) && !slices.Contains(upgraded, group) })
	e.sendUpgradeReport(asking.From, answer)
}
