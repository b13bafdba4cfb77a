package frontend

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// maxDraws bounds the search for an id whose shard is not down.
const maxDraws = 64

// sealBits of each id cannot be foreseen.
const sealBits = 41

func (f *Frontend) makeUpID() string {
	number := f.lastID.Add(1)
	// Journals show these ids. A client that could foresee the next ones could use them first, and so have others' requests refused.
	seal := sha256.Sum256(binary.BigEndian.AppendUint64(append(make([]byte, 0, 24), f.IDSecret[:]...), number))
	id := f.IDPrefix + strconv.FormatUint(number, 36) + "." + strconv.FormatUint(binary.BigEndian.Uint64(seal[:])>>(64-sealBits), 36)
	if loss := f.Catalog.Map().UnrepairedLoss(); loss != 0 {
		return id + record.AfterLoss(loss)
	}
	return id
}

// isPlacedByID reports whether nothing but its request id ties a write to a shard.
func isPlacedByID(req *api.Request) bool {
	return req.GetStart() != nil && req.GetStart().BusinessId == "" || req.GetPublish() != nil && req.GetPublish().CorrelationKey == "" ||
		req.GetEvaluateConditions() != nil
}

// orElsewhere wraps the callback of a write that a made-up id has placed. If that shard is down, the write goes to another
// under a new id. It cannot be doubled, because one that may have been stored is never refused.
func (f *Frontend) orElsewhere(ctx context.Context, req *api.Request, deadline time.Duration, done func(*api.Response)) func(*api.Response) {
	req.Keep()
	return func(response *api.Response) {
		if response.Code != api.Code_UNAVAILABLE {
			done(response)
			return
		}
		isDown := func(id string) bool { return f.Router.Down(router.Slot(keys.SlotOf(f.Catalog.Map().Salt, id))) }
		f.Loop.Post(func() {
			id := req.RequestId
			for draws := 0; draws < maxDraws && isDown(id); draws++ {
				id = f.makeUpID()
			}
			if id == req.RequestId || isDown(id) || f.Runtime.Now() >= deadline {
				done(response)
				return
			}
			req.RequestId = id
			f.write(ctx, req, false, deadline, f.orElsewhere(ctx, req, deadline, done))
		})
	}
}
