package wal

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A Group is one Raft group's part of the log. Its reading methods, which include four of
// raft.Storage's, see only finished parts. It belongs to its lane.
type Group struct {
	id uint64
	// lane is nil until one has asked for the group.
	lane *Lane
	// stored belongs to the writer.
	stored stored

	hard     hardState
	recovery Recovery
	common   uint64
	// base is the entry before the first one held. slots[i] locates entry base.index+1+i.
	base  entryID
	slots []slot
	// cached holds the entries of the last len(cached) slots.
	cached []*raftpb.Entry
	// reads holds older entries that were asked for lately, and stagedReads says which are still to be read.
	reads       []*Read
	stagedReads []stagedRead
	// released is the index up to which entries may be deleted.
	released   uint64
	verified   bool
	floor      Floor
	rolledBack bool
	abstaining bool
	err        error

	staged staged
	// unfinished has the changes that are submitted and not yet visible, oldest first.
	unfinished []*change
}

// Recovery is the state of the caller's disk recovery. The log only stores it.
type Recovery = [4]uint64

type hardState struct{ term, vote, commit uint64 }

type entryID struct{ index, term uint64 }

// before reports whether a log that ends at id is less up to date than one that ends at other, by the rule that Raft uses for votes.
func (id entryID) before(other entryID) bool {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index)) < 0
}

// A Floor is how far a log must reach to hold all that an unverified group has acknowledged, if that is Known.
type Floor struct {
	Index, Term uint64
	Known       bool
}

// A slot locates an entry on disk. It has no pointers, because there can be millions of slots for
// the garbage collector to scan.
type slot struct {
	term     uint64
	position int64
	size     uint32
}

// staged is the state that a group will have after its next batch.
type staged struct {
	// skippedTo is the term given to SkipToTerm, or zero.
	skippedTo uint64
	hard      hardState
	recovery  Recovery
	common    uint64
	verified  bool
	floor     Floor

	hardChanged, standingChanged bool
	promises                     bool
	reset                        *entryID
	entries                      []*raftpb.Entry
	// carried says that the entries are old ones, which are only being written again.
	carried bool
}

// FirstIndex is the index of the oldest entry held, or the next to come.
func (g *Group) FirstIndex() (uint64, error) { return g.base.index + 1, nil }

// LastIndex is the index of the newest entry, or FirstIndex-1.
func (g *Group) LastIndex() (uint64, error) { return g.last(), nil }

func (g *Group) last() uint64 { return g.base.index + uint64(len(g.slots)) }

// Term returns the term of an entry from FirstIndex-1 to LastIndex.
func (g *Group) Term(index uint64) (uint64, error) {
	switch {
	case index < g.base.index:
		return 0, raft.ErrCompacted
	case index > g.last():
		return 0, raft.ErrUnavailable
	}
	return g.idAt(index).term, nil
}

func (g *Group) idAt(index uint64) entryID {
	if index == g.base.index {
		return g.base
	}
	return entryID{index, g.slots[index-g.base.index-1].term}
}

// Entries returns the entries in [lo, hi), as many as fit in maxSize but at least one.
//
// It never waits for the disk, and ends before the first entry that is not in memory. If that leaves
// none, they can be asked for again after a read; see read.go.
func (g *Group) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= g.base.index {
		return nil, raft.ErrCompacted
	}
	if hi > g.last()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	for index := lo; index < hi; index++ {
		size += uint64(g.slots[index-g.base.index-1].size)
		if size > maxSize && index > lo {
			break
		}
		entry := g.inMemory(index)
		if entry == nil {
			g.stageRead(index, maxSize)
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (g *Group) lose(index uint64, cause error) {
	g.lane.options.Logger.Error("a Raft log entry is unreadable; check the disk",
		"group", g.id, "index", index, "error", cause)
	if index > g.released && g.err == nil {
		g.err = fmt.Errorf("group %d lost entry %d and must be restored from a peer: %w", g.id, index, cause)
	}
	g.forget(int(index - g.base.index))
}

// Err reports the loss of an entry that was not yet released. Reset clears it.
func (g *Group) Err() error { return g.err }

// HardState returns the term and vote, and a commit index within the log's bounds.
func (g *Group) HardState() *raftpb.HardState {
	return &raftpb.HardState{
		Term:   new(g.hard.term),
		Vote:   new(g.hard.vote),
		Commit: new(max(g.hard.commit, g.base.index)),
	}
}

// Verified reports whether the group is known to have forgotten nothing: SetVerified
// said so, and the mark or an attestation has matched at every Open since.
func (g *Group) Verified() bool { return g.verified }

// RolledBack reports whether the mark or a commit record showed, at Open, that the group may have acknowledged entries
// or cast votes which this log does not hold.
func (g *Group) RolledBack() bool { return g.rolledBack }

// SetAbstaining says whether the group's replica stays out of Raft. What it writes meanwhile promises
// nothing to any peer, and so does not make an older copy of a log that this one has displaced.
func (g *Group) SetAbstaining(abstaining bool) { g.abstaining = abstaining }

// Append stages consecutive entries, which replace any from the same index on.
// The entries must not be changed afterwards.
func (g *Group) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	kept := g.staged.entries
	first := entries[0].GetIndex()
	for len(kept) > 0 && kept[len(kept)-1].GetIndex() >= first {
		kept = kept[:len(kept)-1]
	}
	g.staged.entries = append(kept, entries...)
	g.lane.pending = true
}

// Truncate removes the entries after index, which must not be committed. Readers see that at once, and the next batch makes it durable.
// It reports false, and does nothing, while an earlier change of the log is unfinished or the index is outside the log.
func (g *Group) Truncate(index uint64) bool {
	if len(g.unfinished) > 0 || len(g.staged.entries) > 0 || g.staged.reset != nil || index < g.base.index || index > g.last() {
		return false
	}
	g.removeAfter(index)
	g.staged.hardChanged = true // Every change names the entry that it follows.
	g.staged.promises = true    // So does the external commit record, which would otherwise take the shorter log for an older copy.
	g.lane.pending = true
	return true
}

func (g *Group) removeAfter(index uint64) {
	removed := int(g.last() - index)
	g.slots = g.slots[:len(g.slots)-removed]
	g.cached = slices.Delete(g.cached, max(0, len(g.cached)-removed), len(g.cached))
}

// SetHardState stages a hard state. Raft can learn a commit index again, so a
// change to that alone waits for a batch that something else needs.
func (g *Group) SetHardState(term, vote, commit uint64) {
	before := g.staged.hard
	after := hardState{term, vote, commit}
	if term != before.term || vote != before.vote {
		g.lane.pending = true
	}
	if after != before {
		g.staged.hard = after
		g.staged.hardChanged = true
	}
}

// SkipToTerm stages a term in which the replica's vote is spent without being cast. No peer relies on that, so
// it does not make an older copy of a log that this one has displaced. That log's replica skips a term again.
func (g *Group) SkipToTerm(term, self uint64) {
	g.SetHardState(term, self, g.HardState().GetCommit())
	g.staged.skippedTo = term
}

// Reset stages the removal of all entries: the log continues after (index, term),
// as after a snapshot, and index is committed. Reset(0, 0) blanks the log. The term
// and vote stay.
func (g *Group) Reset(index, term uint64) {
	g.staged.reset = &entryID{index, term}
	g.staged.entries = nil
	g.staged.hard.commit = index
	g.staged.common = min(g.staged.common, index)
	g.Keep(index)
	g.err = nil
	g.lane.pending = true
}

// Blank stages the removal of everything: the entries, the term, the vote, the recovery state and
// the verification.
func (g *Group) Blank() {
	g.Reset(0, 0)
	g.SetHardState(0, 0, 0)
	g.SetRecovery(Recovery{})
	g.SetVerified(false)
	g.SetFloor(Floor{})
}

// Recovery returns what SetRecovery last staged, durable or not, or zero in a blank log.
func (g *Group) Recovery() Recovery { return g.staged.recovery }

// SetRecovery stages the caller's recovery state, which is stored together with the hard state.
func (g *Group) SetRecovery(state Recovery) {
	if state != g.staged.recovery {
		g.staged.recovery = state
		g.staged.hardChanged = true
		g.lane.pending = true
	}
}

// Common returns the index up to which all of the group's replicas are known to have stored committed entries.
func (g *Group) Common() uint64 { return g.staged.common }

// RaiseCommon stages what Common returns. Like a commit index, that waits for a batch that something else needs.
func (g *Group) RaiseCommon(index uint64) {
	if index > g.staged.common {
		g.staged.common = index
		g.staged.hardChanged = true
	}
}

// Promise says that a peer will rely on the staged recovery state, as it does on a vote.
func (g *Group) Promise() { g.staged.promises = true }

// Replacing reports whether a change that is not yet durable removes entries that readers still see.
func (g *Group) Replacing() bool {
	if g.staged.reset != nil || len(g.staged.entries) > 0 && g.staged.entries[0].GetIndex() <= g.last() {
		return true
	}
	return slices.ContainsFunc(g.unfinished, func(c *change) bool { return c.reset || c.after.index < g.last() })
}

// SetVerified stages what Verified will report.
func (g *Group) SetVerified(verified bool) {
	if verified != g.staged.verified {
		g.staged.verified = verified
		g.staged.standingChanged = true
		g.lane.pending = true
	}
}

// Floor returns what SetFloor has said, if the mark has matched at every Open since.
func (g *Group) Floor() Floor { return g.floor }

// SetFloor stages what Floor will return.
func (g *Group) SetFloor(floor Floor) {
	if floor != g.staged.floor {
		g.staged.floor = floor
		g.staged.standingChanged = true
		g.lane.pending = true
	}
}

// Release allows entries up to index to be deleted, because the state machine is
// durable that far. It is not remembered across Open.
func (g *Group) Release(index uint64) {
	g.released = max(g.released, index)
	// Only a batch frees the space, and no other reason for one may arise on a disk that is so full
	// that starts are refused.
	g.lane.askToGiveUp()
}

// Keep takes back the release of the entries after index. It is for a state machine that has gone
// back to that index.
func (g *Group) Keep(index uint64) { g.released = min(g.released, index) }

// Pins reports whether the group's unreleased entries keep the log larger than SpareBytes.
func (g *Group) Pins() bool { return g.needsBefore(g.lane.excessEnd()) }

// BytesSince returns how much the log has grown since an entry began, or zero if the group does not hold it.
func (g *Group) BytesSince(index uint64) int64 {
	if index <= g.base.index || index > g.last() {
		return 0
	}
	return g.lane.published.Load().end - g.slots[index-g.base.index-1].position
}

func (g *Group) needsBefore(position int64) bool {
	released := max(g.released, g.base.index)
	return released < g.last() && g.slots[released-g.base.index].position < position
}

func (g *Group) countBefore(position int64) int {
	return sort.Search(len(g.slots), func(i int) bool { return g.slots[i].position >= position })
}

// forget drops the oldest count entries.
func (g *Group) forget(count int) {
	if count > len(g.slots) {
		panic(fmt.Sprintf("wal: group %d: dropping %d entries after index %d, but only %d are held",
			g.id, count, g.base.index, len(g.slots)))
	}
	g.base = g.idAt(g.base.index + uint64(count))
	g.slots = g.slots[count:]
	g.keepCached(len(g.slots))
}

func (g *Group) evictBefore(position int64) {
	keep := min(len(g.cached), cachedEntries)
	for keep > 0 && g.slots[len(g.slots)-keep].position < position {
		keep--
	}
	g.keepCached(keep)
}

func (g *Group) keepCached(count int) {
	if evict := len(g.cached) - count; evict > 0 {
		clear(g.cached[:evict])
		g.cached = g.cached[evict:]
	}
}
