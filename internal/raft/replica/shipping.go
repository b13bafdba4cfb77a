package replica

import (
	"encoding/binary"
	"os"

	"github.com/millrace-io/millrace/internal/platform/buffers"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/transport/mesh"
)

// This is a prototype that survives no fault. A follower only holds its leader's write sets, until the
// leader's checkpoint files replace them. It applies them when it must run an entry, as it would to take over.

func (a *applier) shipTo(at store.Position) func(int, []byte) {
	return func(number int, piece []byte) {
		a.postToControl(func(r *Replica) {
			for _, node := range r.others() {
				r.host.Mesh.SendBytes(node, mesh.CheckpointFile, mesh.Piggyback, func(frame []byte) []byte {
					for _, field := range [...]uint64{r.ID, at.Index, at.Term, uint64(number)} {
						frame = binary.LittleEndian.AppendUint64(frame, field)
					}
					return append(buffers.Grow(frame, len(piece)), piece...)
				})
			}
			buffers.Put(piece)
		})
	}
}

func (h *Host) receiveCheckpointFile(from uint64, payload []byte) {
	field := func(n int) uint64 { return binary.LittleEndian.Uint64(payload[8*n:]) }
	a := h.sharedWith(from, field(0)).applier
	at := store.Position{Index: field(1), Term: field(2)}
	number := int(field(3))
	piece := buffers.Clone(payload[32:])
	h.background.Post(func() {
		if err := a.receiver.Add(number, piece); err != nil {
			panic(err)
		}
		buffers.Put(piece)
		if number < 0 {
			a.Post(func() { a.adopt(at) })
		}
	})
}

func (a *applier) adopt(at store.Position) {
	if os.Getenv("MEASURE_TAKEOVER") != "" {
		began := a.host.Runtime.Now()
		bytes := 0
		for _, ws := range a.held {
			bytes += len(ws.contents)
			_, rows := ws.parts()
			a.store.ApplyWriteSet(rows)
		}
		a.replica.logger.Info("a takeover would have applied", "bytes", bytes, "took", a.host.Runtime.Now()-began)
	}
	for len(a.held) > 0 && a.held[0].index <= at.Index {
		a.held[0].recycle()
		a.held = a.held[1:]
	}
	a.store.Adopt(at)
	a.postToControl(func(r *Replica) { r.onCheckpointed(at) })
}

func (a *applier) applyHeld() {
	for _, ws := range a.held {
		indexDelta, rows := ws.parts()
		a.store.ApplyWriteSet(rows)
		a.machine.(WriteSetSource).WriteSetApplied(indexDelta)
	}
	if len(a.held) > 0 {
		a.replica.logger.Info("applied the held write sets", "count", len(a.held))
	}
	a.held = nil
}
