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
	// Arbitrated are the groups whose arbiter the node is.
	Arbitrated []ArbitratedGroup
	// LastGroup is the highest id that the catalog has given out. A later group that is
	// found on the disk is left alone, since this node's copy of the catalog is behind.
	LastGroup uint64
	// A store is checkpointed when it holds this much in memory.
	CheckpointBytes int
}

// holdings is what a Host needs to get from one Arrangement to the next.
type holdings struct {
	wanted Arrangement
	// begun says that there has been an Arrangement.
	begun bool
	// leaving are removed replicas whose files are not gone yet. No replica of the same group can begin until then.
	leaving    []*Replica
	spareLoops []loop.Loop
}

// Arrange starts the replicas that are new, and deletes those that are no longer wanted.
func (hs *Hosts) Arrange(wanted Arrangement) {
	hs.wanted = wanted
	hs.checkpointBytes.Store(int64(wanted.CheckpointBytes))
	// Only now is the stripe of these strays certain.
	isCovered := func(id uint64) bool { return GroupOfLog(id) <= wanted.LastGroup }
	covered := slices.DeleteFunc(slices.Clone(hs.strays), func(id uint64) bool { return !isCovered(id) })
	hs.strays = slices.DeleteFunc(hs.strays, isCovered)
	for _, h := range hs.lanes {
		own := wanted
		own.Groups = slices.DeleteFunc(slices.Clone(wanted.Groups), func(g GroupConfig) bool { return hs.of(g.ID) != h })
		own.Arbitrated = slices.DeleteFunc(slices.Clone(wanted.Arbitrated), func(g ArbitratedGroup) bool { return hs.of(g.ID) != h })
		strays := slices.DeleteFunc(slices.Clone(covered), func(id uint64) bool { return hs.of(GroupOfLog(id)) != h })
		hs.Control().visit(h, func(h *Host) { h.arrange(own, strays) })
	}
}

func (h *Host) arrange(wanted Arrangement, strays []uint64) {
	if !h.holdings.begun {
		h.holdings.begun = true
		h.begin()
		h.Log.RequestBatch() // The node's first batch needs a part from every lane.
		h.wake()
	}
	h.holdings.wanted = wanted
	h.rearrange()
	h.arrangeArbiters()
	for _, id := range strays {
		switch group := GroupOfLog(id); {
		case group != id && h.arbiterOf(group) == nil:
			h.dropArbitersLog(group)
		case group == id && h.byID[id] == nil:
			h.remove(h.newReplica(GroupConfig{ID: id}))
		}
	}
	h.logWasReplaced = false
	h.SendReport()
}

func (h *Host) rearrange() {
	for _, config := range h.holdings.wanted.Groups {
		if r := h.byID[config.ID]; r != nil && !r.isObserver() && !slices.Contains(config.Replicas, h.Self) {
			h.removeAfterForks(r) // It was given up, and may have entries that the survivor has replaced. It comes back as an observer.
		} else if r != nil {
			r.update(config)
		} else if !slices.ContainsFunc(h.holdings.leaving, func(r *Replica) bool { return r.ID == config.ID }) {
			r = h.newReplica(config)
			r.recovery = r.newRecovery()
			h.byID[r.ID] = r
			h.replicas = append(h.replicas, r)
			r.open(nil)
		}
	}
	for _, r := range slices.Clone(h.replicas) {
		wanted := slices.ContainsFunc(h.holdings.wanted.Groups, func(c GroupConfig) bool { return c.ID == r.ID })
		if !wanted && r.ID <= h.holdings.wanted.LastGroup {
			h.removeAfterForks(r)
		}
	}
}

// removeAfterForks removes a replica, unless successors need its files. The end of their forks then calls for it again.
func (h *Host) removeAfterForks(r *Replica) {
	r.mover.unwanted = true
	if r.mover.forks == 0 {
		h.remove(r)
	}
}

func (h *Host) newReplica(config GroupConfig) *Replica {
	r := &Replica{
		GroupConfig: config,
		host:        h,
		logger:      h.Logger.With("group", config.ID),
		log:         h.Log.Group(config.ID),
		dir:         h.Store.FS.PathJoin(h.Dir, fmt.Sprint(config.ID)),

		readiness: readiness{founding: config.Origin.Fresh},
	}
	if n := len(h.holdings.spareLoops) - 1; n >= 0 {
		r.applyLoop = h.holdings.spareLoops[n]
		h.holdings.spareLoops = h.holdings.spareLoops[:n]
	} else {
		r.applyLoop = h.Runtime.NewLoop(loop.Apply)
	}
	r.applier = newApplier(r)
	r.sender = snapshotSender{replica: r}
	r.fetcher = snapshotFetcher{replica: r}
	r.observer = observer{replica: r}
	r.restorer = restorer{replica: r}
	r.mover = mover{replica: r}
	r.comparer = &comparer{replica: r}
	return r
}

// remove blanks a replica's log before its files are deleted. A local cache of the catalog that has
// lost its latest changes may ask for the replica again. It then knows that it has forgotten its promises.
func (h *Host) remove(r *Replica) {
	r.logger.Info("deleting this replica, which is no longer needed")
	r.stopWork()
	h.holdings.leaving = append(h.holdings.leaving, r)
	r.transition(stateRemoved)
	delete(h.byID, r.ID)
	h.replicas = slices.DeleteFunc(h.replicas, func(other *Replica) bool { return other == r })
	r.log.Blank()
	h.afterSync(func() {
		r.applyLoop.Post(func() {
			r.applier.close()
			h.background.Post(func() { h.deleteFiles(r) })
		})
	})
}

// deleteFiles runs on the background loop.
func (h *Host) deleteFiles(r *Replica) {
	fs := h.Store.FS
	names, err := fs.List(h.Dir)
	// The store is deleted last. Otherwise, after a crash, an older copy beside it could take its place.
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if id, ok := groupOf(name); ok && id == r.ID && err == nil {
			err = fs.RemoveAll(fs.PathJoin(h.Dir, name))
		}
	}
	if err != nil {
		r.logger.Error("cannot delete a replica's files; trying again", "error", err)
		h.background.After(retryDiskAfter, func() { h.deleteFiles(r) })
		return
	}
	h.Loop.Post(func() {
		h.Log.Forget(r.ID)
		h.holdings.leaving = slices.DeleteFunc(h.holdings.leaving, func(other *Replica) bool { return other == r })
		h.holdings.spareLoops = append(h.holdings.spareLoops, r.applyLoop)
		h.rearrange()
	})
}

// groupOf returns the group that a store's folder, or a file beside it, belongs to.
func groupOf(name string) (id uint64, ok bool) {
	name, _, _ = strings.Cut(name, ".")
	id, err := strconv.ParseUint(name, 10, 64)
	return id, err == nil
}

func (hs *Hosts) findStrays() error {
	h := hs.Control()
	names, err := h.Store.FS.List(h.Dir)
	hs.strays = h.Log.Groups()
	for _, name := range names {
		if id, ok := groupOf(name); ok {
			hs.strays = append(hs.strays, id)
		}
	}
	slices.Sort(hs.strays)
	hs.strays = slices.Compact(hs.strays)
	return err
}
