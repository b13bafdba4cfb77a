package engine

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/errors/oserror"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	// recordLossWithin is how long a shard's recovery waits for the catalog, which may be recovering too.
	recordLossWithin = 3 * time.Second
	pollLossEvery    = 20 * time.Millisecond
)

// losses has the catalog record each loss that an operator accepts on this node, so that all shards
// repair what the losing shard has forgotten of them; see shard/loss_repair.go.
//
//  1. The node asks the catalog to record the loss, and only then lets its replica go on.
//  2. A shard must be able to recover while the catalog is down. So after a while the node writes the
//     loss to its own disk instead, and goes on asking.
//  3. The catalog's leader asks all shards how far they are, and records when all have registered again.
type losses struct {
	*membership
	rand *rand.Rand
	fs   vfs.FS
	path string

	// unrecorded has the losses that the node's cache of the catalog does not show yet.
	unrecorded []*record.Loss
	// waitUntil is when the oldest of those stops waiting for the catalog. Later ones wait no longer.
	waitUntil time.Duration
}

// load reads the losses that an earlier run may have left unrecorded.
func (l *losses) load() error {
	file, err := l.fs.Open(l.path)
	if oserror.IsNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	text, err := io.ReadAll(file)
	var saved record.Losses
	if protojson.Unmarshal(text, &saved) != nil {
		// A damaged file may have named any slots.
		saved.Accepted = []*record.Loss{{Id: xxhash.Sum64(text), LastSlot: allSlots.Last}}
	}
	l.unrecorded = saved.Accepted
	return errors.Join(err, file.Close())
}

// accept lets a waiting replica go on, and tells done for which nodes it waited.
func (l *losses) accept(group uint64, done func(silent []uint64, err error)) {
	m := l.catalog.Map()
	replicas := l.host.Status()
	at := slices.IndexFunc(replicas, func(r replica.Status) bool { return r.Group == group && r.Wait.Reason != "" })
	if at < 0 || m.HoldsCatalog(group) || m.Placement(group) == nil {
		done(l.host.AcceptLoss(group))
		return
	}
	l.forgetRecorded()
	if len(l.unrecorded) == 0 {
		l.waitUntil = l.runtime.Now() + recordLossWithin
	}
	loss := &record.Loss{Id: l.rand.Uint64(), FirstSlot: m.Placement(group).FirstSlot, LastSlot: m.Placement(group).LastSlot}
	l.unrecorded = append(l.unrecorded, loss)
	l.makeDurable(loss, func(err error) {
		if err != nil {
			done(nil, fmt.Errorf("neither the catalog nor this node's disk can record the loss: %w", err))
			return
		}
		_, _ = l.host.AcceptLoss(group) // It fails only if the wait has ended meanwhile.
		done(replicas[at].Wait.GivenUp(), nil)
	})
}

// makeDurable calls done once the catalog has a loss, or else this node's disk.
func (l *losses) makeDurable(loss *record.Loss, done func(error)) {
	switch {
	case l.catalog.Map().HasLoss(loss.Id):
		done(nil)
	case l.runtime.Now() < l.waitUntil:
		l.report(loss)
		l.loop.After(pollLossEvery, func() { l.makeDurable(loss, done) })
	default:
		text, _ := protojson.Marshal(&record.Losses{Accepted: l.unrecorded})
		l.background.Post(func() {
			err := replaceFile(l.fs, l.path, string(text))
			l.loop.Post(func() { done(err) })
		})
	}
}

func (l *losses) report(loss *record.Loss) {
	l.once(fmt.Sprint("loss ", loss.Id), func(done func()) { l.tell(&record.CatalogCommand{Loss: loss}, done) })
}

func (l *losses) forgetRecorded() {
	l.unrecorded = slices.DeleteFunc(l.unrecorded, func(loss *record.Loss) bool { return l.catalog.Map().HasLoss(loss.Id) })
}

// watch reports the unrecorded losses again, and on the catalog's leader follows the repair of the latest.
func (l *losses) watch() {
	l.forgetRecorded()
	for _, loss := range l.unrecorded {
		l.report(loss)
	}
	m := l.catalog.Map()
	version := m.UnrepairedLoss()
	if version == 0 || l.host.Leader(m.Catalog.Id) != l.self {
		return
	}
	l.once("repair", func(done func()) {
		l.awaitLossRepair(version, l.runtime.Now()+router.Timeout, func(behind []uint64) {
			if len(behind) > 0 {
				done()
			} else {
				l.tell(&record.CatalogCommand{Repaired: version}, done)
			}
		})
	})
}
