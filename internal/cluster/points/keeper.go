// Package points drives the continuous backup: it begins each point, publishes it once every shard has written its
// part, scrubs the last, and prunes the old ones. It also tells the catalog when a restored cluster has loaded all its shards.
//
// Points leave nothing in the catalog, which could not hold one every few seconds for good. A point's number travels in
// every frame (replica/backup.go), each shard's log says which files it has written, and the storage says which points
// are whole. Only the node that leads the catalog acts, but nothing goes wrong if two do; see backup.Ledger.
package points

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/transport/mesh"
	"github.com/millrace-io/millrace/internal/transport/router"
)

// Config holds the dependencies of a node's keeper.
type Config struct {
	// Every is how often a point is taken. Zero means never.
	Every   time.Duration
	Backups backup.Place
	Runtime loop.Runtime
	// Loop is the control loop.
	Loop     loop.Loop
	Logger   *slog.Logger
	Catalog  *catalog.LocalCache
	Gossip   *catalog.Gossip
	Mesh     *mesh.Mesh
	Router   *router.Router
	Hosts    *replica.Hosts
	Counters *Counters
}

const (
	tickEvery = 200 * time.Millisecond
	// retryAfter is how soon a point follows one that failed, unless the schedule is quicker.
	retryAfter = 10 * time.Second
	// The points are pruned prunesPerKeep times within the time that they reach back, since that looks for every file of one.
	prunesPerKeep = 32
	// leastChainLife keeps a short reach from making every point a full one.
	leastChainLife = time.Hour
)

// A keeper belongs to the control loop.
type keeper struct {
	Config
	// busy says that a step has yet to end. Only one at a time uses the ledger.
	busy bool
	// ledger is nil until this node is due to begin a point, and again once another has begun one.
	ledger *backup.Ledger
	// round is nil between points, and seen is the number of the last one.
	round *round
	seen  uint64

	beginAt time.Duration
	// prunedAt is zero until the first pruning.
	prunedAt time.Duration
	pruning  bool
	// pruner is a loop of its own, so that no point waits for a pruning. It is nil until the first.
	pruner   loop.Loop
	scrubber scrubber
}

// Start starts a node's keeper.
func Start(config Config) {
	k := &keeper{Config: config}
	k.watchLoading(new(round))
	if k.Every > 0 {
		loop.Every(k.Loop, tickEvery, k.tick)
	}
}

func (k *keeper) leadsCatalog() bool { return k.Hosts.Control().Leads(k.Catalog.Map().Catalog.Id) }

func (k *keeper) tick() {
	k.scrubSome()
	switch latest := k.Mesh.Points().Latest; {
	case k.busy:
	case k.round != nil: // It is finished even without the lead, unless the next leader has superseded it.
		k.busy = true
		k.poll(k.round, k.onPolled)
	case !k.leadsCatalog():
	case latest > k.seen:
		// A point that is running is never superseded, or one that takes longer than a leader lasts would never end.
		k.ledger = nil
		k.seen = latest
		k.round = &round{number: latest}
	case k.Runtime.Now() >= k.beginAt:
		k.review()
	}
}

// onStorage runs work where it may wait for the storage, and then the function that it returns on the control loop.
func (k *keeper) onStorage(work func() (then func())) {
	k.busy = true
	k.Hosts.Archive(func() {
		then := work()
		k.Loop.Post(func() {
			k.busy = false
			k.scrubber.contents = k.ledger.Contents()
			then()
		})
	})
}

// review begins a point if the last whole one is old enough.
func (k *keeper) review() {
	if k.ledger == nil {
		k.ledger = &backup.Ledger{Points: backup.PointsOf(k.Backups, k.Catalog.Map().Cluster), Node: k.Hosts.Control().Self}
	}
	order := k.Catalog.Order()
	k.onStorage(func() func() {
		if err := k.ledger.Fence(order); err != nil {
			return func() { k.onEnded(new(round), backup.Point{}, err) }
		}
		last, err := k.ledger.Review()
		return func() {
			if !last.Incomplete {
				k.Mesh.HearOfPoints(mesh.Points{WholeAt: uint64(last.Began)})
			}
			now, known := k.Hosts.Time()
			wait := k.Every - time.Duration(now-last.Began)*time.Millisecond
			switch {
			case !known || k.Mesh.Points().Latest > k.seen:
			case err != nil:
				k.Logger.Error("this node's --backup-dir lacks files of the last point, so the next is written in full: give all nodes the same storage, and delete nothing there", "error", err)
				k.begin(now)
			case tickEvery < wait && wait <= k.Every:
				k.beginAt = k.Runtime.Now() + wait
			default:
				k.begin(now)
			}
		}
	})
}

func (k *keeper) begin(now int64) {
	if keep, _ := api.BackupKeep.In(k.Catalog.Map().Settings()); keep > 0 {
		k.ledger.RenewChainsFrom(now - max(keep, leastChainLife).Milliseconds())
	}
	for _, file := range k.scrubber.damaged {
		k.ledger.Avoid(file)
	}
	k.scrubber.damaged = nil
	k.seen = k.ledger.Begin(k.seen, now)
	r := &round{number: k.seen, isOwn: true, begunAt: k.Runtime.Now(), began: now, losses: k.Catalog.Map().Losses()}
	k.Mesh.HearOfPoints(mesh.Points{Latest: r.number})
	// Whoever answers has heard of the point, so every later change reaches a shard after its barrier.
	k.busy = true
	k.Gossip.Refresh(func(fresh bool) {
		k.busy = false
		k.round = r
		r.catalog = k.Catalog.Map()
		r.isCatalogFresh = fresh
		r.catalogAt, _ = k.Hosts.Time()
		if !fresh {
			r.failure = errors.New("the catalog did not answer")
		}
	})
}

func (k *keeper) onPolled(ended bool) {
	k.busy = false
	r := k.round
	if !ended {
		return
	}
	k.round = nil
	if !r.isOwn {
		return
	}
	point, chains, err := r.outcome(k.Catalog.Map())
	order := k.Catalog.Order()
	k.onStorage(func() func() {
		refusal := k.ledger.Fence(order)
		err = cmp.Or(err, refusal)
		if err == nil {
			err = k.ledger.Publish(point, chains, r.catalog.Changes, k.Catalog.Change)
		}
		return func() {
			k.onEnded(r, point, err)
			if refusal == nil && r.isCatalogFresh { // A stale cache may have a shorter setting than the cluster.
				k.prune(cmp.Or(point.Began, r.began))
			}
		}
	})
}

func (k *keeper) onEnded(r *round, point backup.Point, err error) {
	if err != nil {
		k.Logger.Error("a point of the backup has failed", "point", r.number, "error", err)
		k.beginAt = k.Runtime.Now() + min(k.Every, retryAfter)
		if errors.Is(err, backup.ErrIncomplete) && backup.BreaksChain(err) { // The next is written in full, and is likely to fare no better.
			k.beginAt = max(k.beginAt, r.begunAt+k.Every)
		}
		return
	}
	k.Logger.Debug("a point of the backup is whole", "point", r.number, "took", k.Runtime.Now()-r.begunAt)
	k.Mesh.HearOfPoints(mesh.Points{WholeAt: uint64(point.Began)})
	k.beginAt = r.begunAt + k.Every
}

// prune follows a point that has failed too, because the cause may be a full disk.
func (k *keeper) prune(now int64) {
	keep, _ := api.BackupKeep.In(k.Catalog.Map().Settings())
	if keep > 0 && !k.pruning && (k.prunedAt == 0 || k.Runtime.Now() >= k.prunedAt+keep/prunesPerKeep) {
		k.pruning = true
		k.prunedAt = k.Runtime.Now()
		points := k.ledger.Points
		if k.pruner == nil {
			k.pruner = k.Runtime.NewLoop(loop.Background)
		}
		k.pruner.Post(func() { k.remove(points.Prune(now - keep.Milliseconds())) })
	}
}

// remove runs on the pruner's loop, in steps, so that the node can stop between them.
func (k *keeper) remove(removals []func() error, err error) {
	if err == nil && len(removals) > 0 {
		k.pruner.Post(func() { k.remove(removals[1:], removals[0]()) })
		return
	}
	if err != nil {
		k.Logger.Error("cannot prune the backup's old points", "error", err)
	}
	k.Loop.Post(func() { k.pruning = false })
}

// watchLoading goes on until the catalog knows that all shards have their rows. A shard that has a leader has them.
func (k *keeper) watchLoading(r *round) {
	again := func() { k.Loop.After(tickEvery, func() { k.watchLoading(r) }) }
	switch {
	case !k.Catalog.Map().IsLoading():
	case !k.leadsCatalog():
		again()
	default:
		k.poll(r, func(loaded bool) {
			if !loaded {
				again()
				return
			}
			k.Router.Send(&router.Request{
				To: router.Catalog, Kind: wire.Call_WRITE, Body: wire.Marshal(&record.CatalogCommand{Loaded: true}),
				Deadline: k.Runtime.Now() + router.Timeout, OnAnswer: func(*wire.Reply) { again() }, OnFailure: func(router.Failure) { again() },
			})
		})
	}
}
