package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// An override is an operator's command that a machine runs just before an entry that is already in
// the log, so that this entry no longer panics.
//
// The problem: all replicas must change course alike, while none of them can apply its log.
//
// The invariant: no replica applies the entries after an override unless it ran the override at
// the place that it names.
//
// The steps:
//
//  1. Halted replicas still elect a leader and commit entries. The leader appends the override to
//     the log, naming the entry at which it has halted. It does so only if every replica that it
//     can reach has halted too, because one that has got further may have answered clients.
//  2. Each replica looks for overrides among the committed entries, even while it is halted. One
//     that finds a new one is reopened, and runs the command before the entry that it names.
//  3. That leaves a marker row, so a checkpoint or a snapshot between the two entries carries it.
//  4. A replica that reaches the override's own entry without the marker panics. It then applies
//     its log again with the override, or halts if its checkpoint is too late for that.
//
// Write sets need no care. A leader makes them only from its own term's first entry on, which comes
// after the override. If the leader has not halted, the override names no entry and runs in its own place.

// overrideFormat is the first byte of an override's entry. The index that it names and the command follow.
const overrideFormat = overrideFormats + record.ClusterVersion

// overrideFormats is followed by one format for each cluster version.
const overrideFormats = 0x79

type override struct {
	// index is that of its own entry, and before that of the entry that it is run before, or zero.
	index, before uint64
	command       []byte
}

func (o override) encode() []byte {
	return append(binary.AppendUvarint([]byte{overrideFormat}, o.before), o.command...)
}

func decodeOverride(e *raftpb.Entry) (_ override, ok bool) {
	if len(e.Data) == 0 || e.Data[0] != overrideFormat {
		return override{}, false
	}
	before, n := binary.Uvarint(e.Data[1:])
	return override{index: e.GetIndex(), before: before, command: e.Data[1+n:]}, true
}

func (o override) markerKey(group uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{tableControl}, group), o.index)
}

// overrides is what a replica's control loop knows of them. It outlives reopenings.
type overrides struct {
	// committed is in the order of the log.
	committed []override
	// searchedTo is the last committed entry that has been looked at.
	searchedTo uint64
	// waiting is the latest that this replica has proposed, and reply its operator's.
	waiting []byte
	reply   Reply
}

// search records the override in a committed entry, and reports whether it is a new one.
func (o *overrides) search(e *raftpb.Entry) bool {
	o.searchedTo = e.GetIndex()
	found, ok := decodeOverride(e)
	if !ok || len(o.committed) > 0 && o.committed[len(o.committed)-1].index >= found.index {
		return false
	}
	o.committed = append(o.committed, found)
	if o.reply != nil && bytes.Equal(o.waiting, found.command) {
		o.reply(&wire.Reply{Response: new(api.Response)})
		o.reply = nil
	}
	return true
}

func (r *Replica) searchForOverride(e *raftpb.Entry) {
	if r.overrides.search(e) {
		r.logger.Warn("an operator's override is in the log", "index", e.GetIndex())
		r.breaker.retry(r.host.Runtime.Now())
	}
}

// serveOverride runs on a leader, which may be stopped.
func (rn *raftNode) serveOverride(command []byte, reply Reply) {
	o := override{command: command}
	if rn.replica.breaker.state == halted {
		o.before = rn.replica.breaker.last.entry
		for _, node := range rn.replica.others() {
			if rn.peerTraits[node]&hasHalted == 0 && !rn.host.Mesh.Suspect(node) {
				// This usually passes: that replica halts too, takes the lead, or is found to be down.
				reply(&wire.Reply{Response: api.Failure(api.Code_UNAVAILABLE,
					"the replica on node %d is not known to have halted, and may have got past the entry: nothing was done, try again", node)})
				return
			}
		}
	}
	// An override that is still on its way may end the halt, and then this one would come too late.
	settled := o.before == 0 || rn.replica.overrides.searchedTo == rn.appended
	if !settled || !rn.propose(o.encode()) {
		reply(&wire.Reply{Status: wire.Reply_NOT_LEADER})
		return
	}
	rn.replica.overrides.waiting = command
	rn.replica.overrides.reply = reply
	rn.host.wake()
}

// adoptOverrides gives a new applier what the control loop knows.
func (a *applier) adoptOverrides() {
	r := a.replica
	a.knownOverrides = slices.Clone(r.overrides.committed)
	a.gate = gatedLoop{applier: a}
	if r.breaker.stopped() {
		a.gate.opensAt = math.MaxUint64
	} else if n := len(a.knownOverrides); n > 0 {
		a.gate.opensAt = a.knownOverrides[n-1].index
	}
}

// runOverridesBefore runs the overrides that name an entry.
func (a *applier) runOverridesBefore(index uint64) {
	for _, o := range a.knownOverrides {
		if o.before == index {
			a.machine.Apply(Stamp{}, [][]byte{o.command}, nil)
			a.store.Put(o.markerKey(a.replica.ID), []byte{})
		}
	}
}

// applyOverride applies an override's own entry.
func (a *applier) applyOverride(e *raftpb.Entry) {
	o, _ := decodeOverride(e)
	marker := o.markerKey(a.replica.ID)
	switch {
	case o.before == 0:
		a.machine.Apply(Stamp{}, [][]byte{o.command}, nil)
	case a.store.Get(marker) != nil:
		a.store.Delete(marker)
	default:
		panic(fmt.Sprintf("this replica has applied entry %d without the override in entry %d; if it halts for this, empty its node's data folder", o.before, o.index))
	}
	a.gate.release()
}
