package points

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// pollTimeout is short, since a shard that does not answer is asked again.
const pollTimeout = 2 * time.Second

// A round gathers what the shards say about one point. With the number zero, any answer will do.
type round struct {
	number uint64
	// ended has the point's fields of the control state of each group that is done with it.
	ended map[uint64]*record.ControlEntry

	// The other fields are set only if this node has begun the point.
	isOwn   bool
	begunAt time.Duration
	// began and catalogAt are in Unix milliseconds.
	began  int64
	losses *record.Losses
	// catalog is the point's, and was read by the time catalogAt.
	catalog   *catalog.Map
	catalogAt int64
	// isCatalogFresh says that the catalog's group has confirmed it.
	isCatalogFresh bool
	failure        error
}

// waitsFor returns the shards that are not known to be done. A successor inherits what its parent has done.
func (r *round) waitsFor(m *catalog.Map) []*record.Placement {
	return slices.DeleteFunc(slices.Clone(m.Shards), func(shard *record.Placement) bool { return r.ended[shard.Id] != nil })
}

// poll asks those shards once, and reports whether none is left.
func (k *keeper) poll(r *round, done func(ended bool)) {
	if r.ended == nil {
		r.ended = map[uint64]*record.ControlEntry{}
	}
	open := 1
	answered := func() {
		open--
		if open == 0 {
			done(len(r.waitsFor(k.Catalog.Map())) == 0)
		}
	}
	for _, shard := range r.waitsFor(k.Catalog.Map()) {
		open++
		k.Router.Send(&router.Request{
			To: router.Shard(shard.Id), Kind: wire.Call_CONTROL_STATE, Deadline: k.Runtime.Now() + pollTimeout,
			OnAnswer: func(reply *wire.Reply) {
				part := cmp.Or(reply.ControlState.GetPoint(), new(record.ControlEntry))
				if reply.ControlState != nil && (r.number == 0 || part.Backup > r.number || part.Backup == r.number && part.Ended) {
					r.ended[shard.Id] = part
				}
				answered()
			},
			OnFailure: func(router.Failure) { answered() },
		})
	}
	answered()
}

// outcome returns the point, given the catalog for which the round has ended.
func (r *round) outcome(m *catalog.Map) (point backup.Point, chains []*record.Chain, err error) {
	if len(m.Losses().GetAccepted()) != len(r.losses.GetAccepted()) {
		// A shard may have lost its barrier and logged it again, with rows that do not fit the other parts.
		return point, nil, errors.New("a shard has lost writes meanwhile")
	}
	point = backup.Point{Number: r.number, Times: backup.Times{Began: r.began, Until: r.catalogAt}}
	for _, shard := range m.Shards {
		switch part := r.ended[shard.Id]; {
		case part.Backup != r.number:
			return point, nil, errors.New("a later point has taken its place")
		case part.Failure != "":
			return point, nil, fmt.Errorf("shard %d was not written by %s", shard.Id, part.Failure)
		case len(chains) == 0 || chains[len(chains)-1].FirstSlot != part.Chain.FirstSlot: // Otherwise it has split since.
			chains = append(chains, part.Chain)
			point.Began = min(point.Began, part.Earliest)
			point.Until = max(point.Until, part.Latest)
		}
	}
	return point, chains, r.failure
}
