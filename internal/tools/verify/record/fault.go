package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Kind is a kind of fault; ../README.md says what each means for liveness.
type Kind string

// The kinds of fault. An Exit is not injected: it is a node ending by itself. Nor are
// the two stalls; see Kind.Measured.
const (
	Kill        Kind = "kill"
	Exit        Kind = "exit"
	Reboot      Kind = "reboot"
	Pause       Kind = "pause"
	Partition   Kind = "partition"
	OneWay      Kind = "one-way"
	Flap        Kind = "flap"
	Delay       Kind = "delay"
	Wipe        Kind = "wipe"
	Rollback    Kind = "rollback"
	Tear        Kind = "tear"
	Corrupt     Kind = "corrupt"
	SlowDisk    Kind = "slow-disk"
	Clock       Kind = "clock"
	LostReplies Kind = "lost-replies"
	LateReplies Kind = "late-replies"
	Flood       Kind = "flood"
	StallView   Kind = "stall-view"
	RebuildView Kind = "rebuild-view"
	Join        Kind = "join"
	Drain       Kind = "drain"
	Replace     Kind = "replace"

	DiskStall     Kind = "disk-stall"
	RecorderStall Kind = "recorder-stall"
)

// Kinds lists every kind of fault.
var Kinds = []Kind{
	Kill, Exit, Reboot, Pause, Partition, OneWay, Flap, Delay,
	Wipe, Rollback, Tear, Corrupt, SlowDisk, Clock, LostReplies, LateReplies, Flood,
	StallView, RebuildView, Join, Drain, Replace, DiskStall, RecorderStall,
}

// BadDisk reports whether the nodes return from k with less than they had stored.
func (k Kind) BadDisk() bool { return k == Wipe || k == Rollback || k == Tear || k == Corrupt }

// OfLinks reports whether k is a fault of the network between nodes.
func (k Kind) OfLinks() bool { return k == Partition || k == OneWay || k == Flap || k == Delay }

// OfClients reports whether k is done by the clients, and so excuses nothing.
func (k Kind) OfClients() bool {
	return k == LostReplies || k == LateReplies || k == Flood || k == StallView || k == RebuildView
}

// Reshapes reports whether k has shards split and move. That harms no node, and excuses nothing.
func (k Kind) Reshapes() bool { return k == Join || k == Drain || k == Replace }

// Measured reports whether k is a stall that was measured on the machine under a local cluster. It names
// no nodes, because it hits them all.
func (k Kind) Measured() bool { return k == DiskStall || k == RecorderStall }

// A Fault was in force at most from From until Until.
type Fault struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	Kind  Kind      `json:"kind"`
	Nodes []string  `json:"nodes,omitempty"`
	// Peers is the far side of a fault of the network; by default, all others.
	Peers []string `json:"peers,omitempty"`
	// LagMs is how long a Delay holds each frame, each way. Without it, frames may be held for any time, or lost.
	LagMs int64  `json:"lagMs,omitempty"`
	Note  string `json:"note,omitempty"`
	// Nominal says that a SlowDisk only stands for a wait that is excused. The disk itself works.
	Nominal bool `json:"nominal,omitempty"`
	// Planned says that the nodes were stopped with SIGTERM.
	Planned bool `json:"planned,omitempty"`
	// Effect is the injector's own evidence that the fault bit, if it has any.
	Effect string `json:"effect,omitempty"`
}

// Hits reports whether the fault is one of a node's.
func (f *Fault) Hits(node string) bool { return f.Kind.Measured() || slices.Contains(f.Nodes, node) }

func (f *Fault) String() string {
	text := fmt.Sprintf("%s to %s %s %s", At(f.From), At(f.Until), f.Kind, strings.Join(f.Nodes, ","))
	if len(f.Peers) > 0 {
		text += " against " + strings.Join(f.Peers, ",")
	}
	if f.Note != "" {
		text += " (" + f.Note + ")"
	}
	return text
}

// AddFaults reads a log of faults that came from outside, one JSON object a line.
func (r *Record) AddFaults(log io.Reader) error {
	decoder := json.NewDecoder(log)
	decoder.DisallowUnknownFields()
	for n := 1; ; n++ {
		f := new(Fault)
		err := decoder.Decode(f)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = r.validate(f)
		}
		if err != nil {
			return fmt.Errorf("fault %d of the log: %w", n, err)
		}
		r.Faults = append(r.Faults, f)
	}
}

func (r *Record) validate(f *Fault) error {
	if !slices.Contains(Kinds, f.Kind) {
		return fmt.Errorf("the kind is %q: use one of %v", f.Kind, Kinds)
	}
	if f.From.IsZero() || f.Until.Before(f.From) {
		return errors.New(`give "from" and a later "until", both in RFC 3339`)
	}
	if len(f.Nodes) == 0 && !f.Kind.OfClients() && !f.Kind.Reshapes() && !f.Kind.Measured() {
		return errors.New(`list the "nodes" that it hit`)
	}
	known := r.Addresses()
	for _, node := range slices.Concat(f.Nodes, f.Peers) {
		if !slices.Contains(known, node) {
			return fmt.Errorf("the cluster has no node %q: use one of %v", node, known)
		}
	}
	return nil
}

// Syncs says how long the probe of the disk under a local cluster took, over a few seconds. It excuses nothing.
type Syncs struct {
	From, Until    Time
	Count          int
	Total, Longest time.Duration
}

// Mean returns the average time of a sync.
func (s *Syncs) Mean() time.Duration { return s.Total / time.Duration(max(1, s.Count)) }
