package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// Telling a move from a reboot.
//
// The problem: a copy of the log on another machine has no mark, just like a log whose machine has rebooted. But only the copy
// leaves an original behind, which may run again.
//
// The invariant: the log names a machine only once the id of that is durable beside the external commit records.
//
// So a log that names another id than it finds there has moved. A loss of power never makes it look so, and neither does a
// first start with external commit records. It takes the new id after the first batch, in which the caller records the move.
//
//	file  id:8 sum:8
const machineIDName = "machine"

// readMachineID returns zero if the file is missing or damaged.
func readMachineID(fs vfs.FS, path string) uint64 {
	file, err := fs.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	data, _ := readWhole(file, nil)
	words := wordReader{rest: data}
	if id := words.word(); words.word() == hashWords(id) {
		return id
	}
	return 0
}

func writeMachineID(fs vfs.FS, path string, id uint64) error {
	var file syncedFile
	err := folder.Make(fs, fs.PathDir(path))
	if err == nil {
		err = file.open(fs, path)
	}
	if err == nil {
		err = errors.Join(file.write(appendWords(nil, id, hashWords(id)), 0, 0), file.close())
	}
	if err != nil {
		return err
	}
	return folder.Sync(fs, fs.PathDir(path))
}

// machineID belongs to Open, and then to WriteCommitRecords.
type machineID struct {
	// named is the id that the log names, and present that of this machine. Zero stands for none.
	named, present uint64
}

func (l *Log) machineIDPath() string { return l.options.FS.PathJoin(l.options.Dir, machineIDName) }

// checkMachine finds out whether the log has moved. It gives the machine an id if that has none, and can keep one.
func (l *Log) checkMachine() {
	o := l.options
	m := &l.machine
	m.named = readMachineID(o.FS, l.machineIDPath())
	if o.ExternalPath != "" {
		path := o.ExternalPath + "." + machineIDName
		m.present = readMachineID(o.ExternalFS, path)
		if id := hashWords(o.Nonce) | 1; m.present == 0 && writeMachineID(o.ExternalFS, path, id) == nil {
			m.present = id
		}
		l.moved = m.named != 0 && m.named != m.present
	}
	if !l.moved {
		l.nameMachine()
		return
	}
	for _, g := range l.groups {
		g.rolledBack = g.rolledBack || l.external.isNeededFor(g.id)
	}
}

// nameMachine lets the log go on if it fails, since a node must start on a full disk too.
func (l *Log) nameMachine() {
	m := &l.machine
	if m.named == m.present {
		return
	}
	m.named = m.present
	if err := writeMachineID(l.options.FS, l.machineIDPath(), m.present); err != nil {
		l.options.Logger.Warn("cannot record which machine the log is on; until its next start, this node may not tell a move from a reboot", "error", err)
	}
}

// RecordMove changes the recovery state of the groups that have come from another machine. It must be called before any lane is used,
// and the first batch stores the new states. A group for which the mark vouches has stayed, and only its external commit records have gone.
func (l *Log) RecordMove(update func(Recovery) Recovery) {
	for _, g := range l.groups {
		if l.moved && !g.verified && !g.floor.Known && !l.external.isNeededFor(g.id) {
			g.staged.recovery = update(g.staged.recovery)
			g.stored.recovery = g.staged.recovery
		}
	}
}
