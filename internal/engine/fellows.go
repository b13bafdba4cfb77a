package engine

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/millrace-io/millrace/internal/storage/folder"
)

// A node that founded its cluster alone has nobody on its --join list to ask when it is
// wiped. So it keeps the addresses of a few members beside the log's mark, outside its data.

const maxFellows = 4

// fellowsPath tells apart the nodes that share a folder for their marks.
func (e *Engine) fellowsPath() string {
	return e.MarkFS.PathJoin(e.MarkDir, fmt.Sprintf("fellows-%016x", xxhash.Sum64String(e.Self.PeerAddress+" "+e.Dir)))
}

// recallFellows returns none to a node that is told to begin from a backup.
func (e *Engine) recallFellows() []string {
	if e.Expect > 1 || len(e.Join) > 1 || e.Restore != "" || e.catalog.Map().Version() > 0 {
		return nil
	}
	file, err := e.MarkFS.Open(e.fellowsPath())
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(file) // Any that can be read are better than none.
	fellows := strings.Fields(string(text))
	if len(fellows) > 0 {
		e.Logger.Warn("this node's data is gone, and it looks for its cluster; to found a new one instead, delete the file and start it again",
			"members", fellows, "file", e.fellowsPath())
	}
	return fellows
}

func (e *Engine) noteFellows() {
	if e.Expect > 1 {
		return
	}
	var fellows []string
	for _, member := range e.catalog.Map().Members {
		if member.Id != e.self && !member.Gone && len(fellows) < maxFellows {
			fellows = append(fellows, member.PeerAddress)
		}
	}
	text := strings.Join(fellows, "\n")
	// Members that are given up for dead may yet return with the cluster's data, so the last are kept.
	if text == "" || text == e.fellows {
		return
	}
	e.fellows = text
	if err := replaceFile(e.MarkFS, e.fellowsPath(), text); err != nil {
		e.Logger.Warn("cannot note this cluster's members: add some to --join, or this node may found a new cluster if it loses its disk", "error", err)
	}
}

// outrunFile keeps a node stopped, or whatever restarts it would have it serve until the next invitation.
const outrunFile = "OUTRUN"

func outrunError(dir string) error {
	return fmt.Errorf("this node went on alone with an empty or older disk while its cluster was out of reach, and that cluster has nothing "+
		"that it acknowledged since: move %s aside, add a member to --join, and start it again", dir)
}

func (e *Engine) stopOutrun(member string) {
	e.Fatal(errors.Join(
		fmt.Errorf("%w (%s is a member)", outrunError(e.Dir), member),
		replaceFile(e.FS, e.FS.PathJoin(e.Dir, outrunFile), member),
	))
}

func checkNotOutrun(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(fs.PathJoin(dir, outrunFile)); err == nil {
		return outrunError(dir)
	}
	return nil
}

// replaceFile is atomic and durable.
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
