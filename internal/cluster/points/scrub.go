package points

import (
	"sync/atomic"

	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/backup"
)

// scrubbedPerTick comes to 8 MiB a second, or 700 GB a day.
const scrubbedPerTick = int((8 << 20) * tickEvery / 1e9)

// Counters say what the scrub of the backup has done on this node.
type Counters struct{ ScrubbedBytes, Damaged atomic.Uint64 }

// A scrubber has the catalog's leader read the last point. It has a loop of its own, so that no point waits for its reads.
type scrubber struct {
	loop  loop.Loop
	scrub backup.Scrub
	// contents is the last point that the ledger knew. It is nil without the lead.
	contents *record.Point
	// active says that the scrub may have a file open, and busy that a step has yet to end.
	active, busy bool
	// damaged has the files that the ledger has yet to hear of.
	damaged []backup.File
}

func (k *keeper) scrubSome() {
	s := &k.scrubber
	if !k.leadsCatalog() {
		s.contents = nil
	}
	if s.busy || s.contents == nil && !s.active {
		return
	}
	if s.loop == nil {
		s.loop = k.Runtime.NewLoop(loop.Background)
		s.scrub.Points = backup.PointsOf(k.Backups, k.Catalog.Map().Cluster)
	}
	contents := s.contents
	s.active = contents != nil
	s.busy = true
	s.loop.Post(func() {
		found := s.scrub.Step(contents, scrubbedPerTick, k.Runtime.Now())
		k.Loop.Post(func() {
			s.busy = false
			k.onScrubbed(found)
		})
	})
}

func (k *keeper) onScrubbed(found backup.Finding) {
	k.Counters.ScrubbedBytes.Add(uint64(found.Bytes))
	switch {
	case found.Err == nil:
	case !found.IsDamage:
		k.Logger.Warn("cannot verify a file of the backup; trying again later", "error", found.Err)
	case found.File.OfCatalog:
		k.Counters.Damaged.Add(1)
		k.Logger.Error("no point that uses this file of the backup can be restored: delete it, and the next point writes it again", "error", found.Err)
	default:
		k.Counters.Damaged.Add(1)
		k.Logger.Error("no point that uses this file of the backup can be restored, so the next is written in full", "error", found.Err)
		k.scrubber.damaged = append(k.scrubber.damaged, found.File)
	}
}
