package replica

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/platform/loop"
)

// An Arrangement is all that a node should hold, by one version of the catalog.
type Arrangement struct {
	Groups []GroupConfig
	// LastGroup is the highest id that the catalog has given out. A later group that is
	// found on the disk is left alone, since this node's copy of the catalog is behind.
	LastGroup uint64
	// ClusterVersion is what the leaders are to switch their groups to.
	ClusterVersion uint32
	// A store is checkpointed when it holds this much in memory.
	CheckpointBytes int
}

// holdings is how a host gets from one Arrangement to the next.
type holdings struct {
	wanted Arrangement
	// strays are groups that an earlier run left on the disk.
	strays []uint64
	// leaving have files that are not gone yet, so none of the same id can begin.
	leaving    []*group
	spareLoops []loop.Loop
}

// Arrange starts the replicas that are new, and deletes those that are no longer wanted.
func (h *Host) Arrange(wanted Arrangement) {
	h.wanted = wanted
	h.checkpointBytes.Store(int64(wanted.CheckpointBytes))
	h.rearrange()
	h.logWasReplaced = false
}

func (h *Host) rearrange() {
	for _, config := range h.wanted.Groups {
		if g := h.byID[config.ID]; g != nil {
			g.update(config)
		} else if !slices.ContainsFunc(h.leaving, func(g *group) bool { return g.ID == config.ID }) {
			g = h.newGroup(config)
			g.recovery = g.newRecovery()
			h.byID[g.ID] = g
			h.groups = append(h.groups, g)
			g.open(nil)
		}
	}
	for _, g := range slices.Clone(h.groups) {
		wanted := slices.ContainsFunc(h.wanted.Groups, func(c GroupConfig) bool { return c.ID == g.ID })
		if !wanted && g.ID <= h.wanted.LastGroup && g.forks == 0 {
			h.remove(g)
		}
	}
	h.strays = slices.DeleteFunc(h.strays, func(id uint64) bool {
		if h.byID[id] == nil && id <= h.wanted.LastGroup {
			h.remove(h.newGroup(GroupConfig{ID: id}))
		}
		return id <= h.wanted.LastGroup
	})
}

func (h *Host) newGroup(config GroupConfig) *group {
	g := &group{
		GroupConfig: config,
		host:        h,
		logger:      h.Logger.With("group", config.ID),
		log:         h.Log.Group(config.ID),
		dir:         h.Store.FS.PathJoin(h.Dir, fmt.Sprint(config.ID)),

		latestWrites: map[uint64]uint64{},
		readiness:    readiness{founding: config.Origin.Fresh},
	}
	if n := len(h.spareLoops) - 1; n >= 0 {
		g.applyLoop = h.spareLoops[n]
		h.spareLoops = h.spareLoops[:n]
	} else {
		g.applyLoop = h.Runtime.NewLoop(loop.Apply)
	}
	g.applier = newApplier(g)
	g.comparer = &comparer{group: g}
	return g
}

// remove blanks a replica's log before its files go. Should it ever be asked for again,
// by a copy of the catalog that has lost its end, it then knows that it has forgotten.
func (h *Host) remove(g *group) {
	g.logger.Info("deleting this replica, which is no longer needed")
	if g.run != nil {
		g.run.stop()
	}
	g.transfers.abandon(g)
	h.leaving = append(h.leaving, g)
	g.removed = true
	delete(h.byID, g.ID)
	h.groups = slices.DeleteFunc(h.groups, func(other *group) bool { return other == g })
	g.log.Blank()
	h.afterSync(func() {
		g.applyLoop.Post(func() {
			g.applier.close()
			h.background.Post(func() { h.deleteFiles(g) })
		})
	})
}

// deleteFiles runs on the background loop.
func (h *Host) deleteFiles(g *group) {
	fs := h.Store.FS
	names, err := fs.List(h.Dir)
	// The store goes last, or a crash could leave what was set aside to take its place.
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if id, ok := groupOf(name); ok && id == g.ID && err == nil {
			err = fs.RemoveAll(fs.PathJoin(h.Dir, name))
		}
	}
	if err != nil {
		g.logger.Error("cannot delete a replica's files; trying again", "error", err)
		h.background.After(retryDiskAfter, func() { h.deleteFiles(g) })
		return
	}
	h.Loop.Post(func() {
		h.Log.Forget(g.ID)
		h.leaving = slices.DeleteFunc(h.leaving, func(other *group) bool { return other == g })
		h.spareLoops = append(h.spareLoops, g.applyLoop)
		h.rearrange()
	})
}

// groupOf reads the name of a store, or of something beside one.
func groupOf(name string) (id uint64, ok bool) {
	name, _, _ = strings.Cut(name, ".")
	id, err := strconv.ParseUint(name, 10, 64)
	return id, err == nil
}

func (h *Host) findStrays() error {
	names, err := h.Store.FS.List(h.Dir)
	h.strays = h.Log.Groups()
	for _, name := range names {
		if id, ok := groupOf(name); ok {
			h.strays = append(h.strays, id)
		}
	}
	slices.Sort(h.strays)
	h.strays = slices.Compact(h.strays)
	return err
}
