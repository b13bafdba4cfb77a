package router

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Groups that are down.
//
// The problem: a call waits for a leader until its deadline, so that elections go unnoticed. But a client has only
// so many threads, and a few dead shards would soon hold them all.
//
// The invariant: a call is given up early only while it is parked, and a write only if it is not in doubt. So a
// wrong verdict can cause a needless refusal, but never an untrue one.
//
// The steps:
//
//  1. A replica that has no leader, and has lost touch with a majority, says in its answers to pings that it is alone.
//  2. A group is down if each of its replicas either says so or is out of touch with this node too. One replica that
//     is heard and not alone is enough to keep calls waiting, so neither an election nor a broken link counts.
//  3. It is also down if a search has found no leader for a whole Timeout, whatever the reason.
//  4. The search goes on in the background, so the verdict ends when a replica returns, and before the election.
//  5. The other shards of the same nodes are searched too, so that their first calls need not wait for a verdict.
//  6. Groups that are down on the same nodes will return together. So only one of them is pinged at the usual
//     interval, and the end of its verdict ends theirs. Their own rounds coincide, and so share their frames.
//  7. In a large cluster, a replica that is alone holds a ping until the next round, and answers it again when that
//     changes (serve.go). No ping goes out in between.
//
// A search's age is counted in ticks, which stop while the process does.
const (
	// downAfter is how long a node is silent before it is out of touch. Calls ride out an outage of three seconds.
	downAfter = 3500 * time.Millisecond
	// idleAfter is how long a route goes unused before its leader may have restarted without a call's noticing.
	idleAfter = 500 * time.Millisecond
	// verdictAfter is how long a search lasts at least, besides one interval of pings. In that time old suspicions are
	// checked again, and a neighbour can find a leader that this node cannot reach.
	verdictAfter = 11 * tick
	// watchFor is how long a search goes on after the latest fail-fast call.
	watchFor = time.Minute
	// downPingInterval is how often each group that is down has a round of pings of its own, at most.
	downPingInterval = 20 * tick
	// aloneFor is how long a replica's word holds, besides one interval of pings. One that has found a leader does not take it back.
	aloneFor = downPingInterval + 10*tick
)

// An outage is what a search has found out about its group's replicas. It is forgotten when a leader answers.
type outage struct {
	down bool
	// age is that of the search, and hopeful the latest part of it in which a leader could have been elected.
	age, hopeful time.Duration
	// nextRound is when a group that is down has its next round of pings.
	nextRound time.Duration
	// aloneUntil has the replicas that have said that they are alone.
	aloneUntil map[uint64]time.Duration
}

// Down reports whether fail-fast calls to an address are being given up at once. It is safe on any goroutine.
func (r *Router) Down(to Address) bool {
	group := to.group(r.ShardMap())
	return slices.Contains(*r.owner(group).down.Load(), group)
}

func (r *Router) publishDown() {
	var down []uint64
	for _, rt := range r.searching {
		if rt.search.down {
			down = append(down, rt.group)
		}
	}
	if known := *r.down.Load(); !slices.Equal(down, known) {
		r.down.Store(new(down))
	}
}

func (req *Request) isRead() bool { return req.Kind == wire.Call_READ || req.Kind == wire.Call_GATHER }

// endsWhenDown reports whether a parked request is given up with its group. A write that is in doubt may yet get an answer.
func (req *Request) endsWhenDown() bool {
	return req.FailFast && (!req.InDoubt || req.isRead())
}

// needsFreshRoute reports whether a ping must go before a request. Nobody notices the death of a node that is sent
// nothing, and an attempt that went to it could no longer be refused. Nor could one that went to its next run.
func (r *Router) needsFreshRoute(req *Request, now time.Duration) bool {
	rt := req.route
	if !req.FailFast || req.InDoubt || req.isRead() {
		return false
	}
	return r.isSilent(rt.via) || now-rt.heardAt > idleAfter && r.Transport.LostSince(rt.via, rt.heardAt)
}

func (r *Router) isSilent(node uint64) bool {
	return node != r.Self && r.Transport.Silence(node) >= downAfter
}

func (r *Router) isOutOfTouch(node uint64) bool { return r.isSilent(node) && r.Transport.Suspect(node) }

// lacksMajority reports whether a group has none without the replicas that are absent.
func (r *Router) lacksMajority(group uint64, absent func(node uint64) bool) bool {
	replicas := r.ShardMap().Placement(group).GetReplicas()
	count := 0
	for _, node := range replicas {
		if absent(node) {
			count++
		}
	}
	return count > 0 && 2*count >= len(replicas)
}

// isAlone is step 1.
func (r *Router) isAlone(group uint64) bool {
	return !r.isOutsider(group) && r.Replicas.Leader(group) == 0 && r.lacksMajority(group, r.isOutOfTouch)
}

// noteAlone takes in what a node's answer to a ping says about itself.
func (r *Router) noteAlone(rt *route, node uint64, alone bool) {
	if !alone {
		delete(rt.search.aloneUntil, node)
		return
	}
	if rt.search.aloneUntil == nil {
		rt.search.aloneUntil = map[uint64]time.Duration{}
	}
	rt.search.aloneUntil[node] = r.Runtime.Now() + aloneFor + r.pingInterval()
}

// hasLostMajority is step 2. A node that was sent nothing is silent too, so somebody must have waited for downAfter.
func (r *Router) hasLostMajority(rt *route) bool {
	now := r.Runtime.Now()
	waited := false
	for _, node := range r.ShardMap().Placement(rt.group).GetReplicas() {
		alone := now < rt.search.aloneUntil[node] || node == r.Self && r.isAlone(rt.group)
		if !alone && !r.isOutOfTouch(node) {
			return false
		}
		waited = waited || alone || r.Transport.Unanswered(node) >= downAfter
	}
	return waited && !rt.moved && now-rt.servedAt >= downAfter
}

// judge runs at each tick of a search that has found no leader.
func (r *Router) judge(rt *route) {
	s := &rt.search
	s.age += tick
	s.hopeful += tick
	lost := r.hasLostMajority(rt)
	if lost {
		s.hopeful = 0
	}
	// The nodes of a cluster start together after an upgrade, and some take longer than others.
	tooEarly := r.awaitsVerdict(rt) || r.Runtime.Now()-r.startedAt < Timeout
	down := !tooEarly && (lost || s.hopeful >= Timeout)
	if !down {
		r.endVerdict(rt)
	}
	s.down = down
}

// cellOf returns the same node for groups that have the same replicas.
func (r *Router) cellOf(rt *route) (least uint64) {
	if replicas := r.ShardMap().Placement(rt.group).GetReplicas(); len(replicas) > 0 {
		least = slices.Min(replicas)
	}
	return least
}

// pingIfDue repeats a search's pings.
func (r *Router) pingIfDue(rt *route) {
	now := r.Runtime.Now()
	s := &rt.search
	switch cell := r.cellOf(rt); {
	case now <= s.quietUntil:
	case !s.down || now >= s.nextRound:
		s.nextRound = now.Truncate(downPingInterval) + downPingInterval
		r.ping(rt)
	case r.holdTime() > 0 && s.hasWatchman(now):
	case now > r.cellsQuietUntil[cell]:
		r.cellsQuietUntil[cell] = now + r.pingInterval() - tick/2 // The clock moves on between the groups of one tick.
		r.pingReplicas(rt)
	}
}

// hasWatchman reports whether a replica has lately said that it is alone; see step 7.
func (o *outage) hasWatchman(now time.Duration) bool {
	for _, until := range o.aloneUntil {
		if now < until {
			return true
		}
	}
	return false
}

// endVerdict is step 6, for a group that may have been down.
func (r *Router) endVerdict(rt *route) {
	if !rt.search.down {
		return
	}
	cell := r.cellOf(rt)
	delete(r.cellsQuietUntil, cell)
	for _, other := range r.searching {
		if other.search.down && r.cellOf(other) == cell {
			other.search.down = false
			other.search.quietUntil = 0
			clear(other.search.aloneUntil)
		}
	}
}

func (r *Router) awaitsVerdict(rt *route) bool { return rt.search.age < verdictAfter+r.pingInterval() }

// watchShardsLike is step 5, for a route on which a call is being given up.
func (r *Router) watchShardsLike(rt *route) {
	now := r.Runtime.Now()
	if now < r.nextWatch {
		return
	}
	r.nextWatch = now + verdictAfter
	nodes := r.ShardMap().Placement(rt.group).GetReplicas()
	for _, other := range r.Lanes.routers {
		r.runOn(other, func() { other.watchShardsOn(nodes) })
	}
}

// watchShardsOn searches this lane's shards that have no majority without some nodes.
func (r *Router) watchShardsOn(nodes []uint64) {
	now := r.Runtime.Now()
	shards := r.ShardMap()
	isShared := func(node uint64) bool { return slices.Contains(nodes, node) }
	for slot := uint32(0); slot < keys.Slots; {
		owner := shards.Owner(slot)
		slot = owner.LastSlot + 1
		if r.owner(owner.Id) != r || !r.lacksMajority(owner.Id, isShared) {
			continue
		}
		if other := r.route(owner.Id); now-other.servedAt >= downAfter {
			other.watchedUntil = now + watchFor
			r.beginSearch(other)
			r.keepTicking()
		}
	}
}
