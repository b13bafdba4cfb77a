package replica

import (
	"time"

	"github.com/millrace-io/millrace/internal/storage/store"
)

// Read errors that pass.
//
// The problem: a disk gives the same error for a bad sector as for a fault that is over in seconds. A replica
// cannot wait to find out, because it votes only with a store that is open. But its store may be the only
// copy of the shard, or the fault may have struck the other replicas too.
//
// The invariant: a store that was merely unreadable is kept, and is used again if it turns out to be sound
// before another copy has come.
//
// The steps: the store is moved aside, and the replica goes on as log-only. For as long as that lasts, it
// reads the old store from time to time. Once all of it can be read, and the log continues from it, it is put back.

const firstSalvageAfter, longestSalvagePause = time.Second, 15 * time.Second

// A salvage belongs to the control loop, and to one opening of the store.
type salvage struct {
	busy bool
	// The next attempt is at due, and the one after it a pause later.
	due, pause time.Duration
}

func (r *Replica) tickSalvage() {
	h := r.host
	s := &r.salvage
	if !r.logOnly || !r.lifecycle.logReconciled() || s.busy || h.Runtime.Now() < s.due {
		return
	}
	s.busy = true
	a := r.applier
	h.verifying.Post(func() {
		at, sound := store.ExamineUnreadable(r.dir, h.Store, beginPacedWork(h.Store.Pacer, store.LongestStep))
		a.postToControl(func(r *Replica) { r.onExamined(at, sound) })
	})
}

func (r *Replica) onExamined(at store.Position, sound bool) {
	if term, err := r.log.Term(at.Index); !sound || err != nil || term != at.Term {
		pause := min(max(2*r.salvage.pause, firstSalvageAfter), longestSalvagePause)
		r.salvage = salvage{due: r.host.Runtime.Now() + pause, pause: pause}
		return
	}
	r.logger.Warn("this replica's store can be read again; putting it back", "index", at.Index)
	r.open(func() error {
		if err := store.PutBackUnreadable(r.dir, r.host.Store); err != nil {
			r.logger.Error("cannot put this replica's store back; trying again later", "error", err)
		}
		return nil
	})
}
