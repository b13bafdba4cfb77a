package router

import (
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/schema/wire"
)

// Finding leaders.
//
// The problem: any node may need the leader of any group, and when a leader fails, all of them ask the
// same two replicas at once. The pings that a replica gets in a second must not grow with the cluster.
//
// A write is never sent on a guess. A guessed node that is dead would put it in doubt, where it could
// have been refused. And a write must name a term whose leader was elected before it was sent; see step
// 6 in the package's comment. So a route comes only from a node that has seen the election:
//
//  1. For a group that it has never used, a node pings one replica, the likeliest leader. A replica
//     that does not lead forwards the ping. A client's write to a leader that has long been silent waits for one ping too.
//  2. A replica that refuses a call names the leader that it knows. If that is of a later term, the call
//     goes there without a ping.
//  3. Otherwise, or if the one ping fails, the node pings all replicas, and repeats that at an interval
//     that is in proportion to the size of the cluster.
//  4. A replica holds a ping for that interval, and passes it to the next leader as soon as there is one
//     (serve.go). So a long interval does not delay the end of an outage.
//  5. A former leader behind slow links is not suspect, and its refusal comes late. So a call that has long had no
//     answer also makes the node ping all replicas. So does one whose node is late even with its acknowledgement, since
//     the followers are then about to replace it. The route stays in use until a later leader answers.
const (
	// firstPingTimeout is how long the one ping for a new group has, before all replicas are asked.
	firstPingTimeout = 4 * tick
	// directSearch is how long a search for a leader asks only the group's replicas.
	directSearch = 4 * tick
	// neighbourSearch is how long it then goes through neighbours alone, which outlasts most elections. After that it also asks
	// up to mostOutsiders other nodes.
	neighbourSearch, mostOutsiders = time.Second, 8
	// checkRouteAfter is how long a call goes without an answer before its route is checked.
	checkRouteAfter = time.Second
	// lateAfter is how long an acknowledgement may take beyond the round trip before its node is late, up to longestLateness in all.
	lateAfter, longestLateness = 100 * time.Millisecond, 250 * time.Millisecond
	// pingsPerTick is how many pings a replica is to get in a tick, if all nodes look for its leader.
	pingsPerTick = 32
)

// A search is a route's looking for its leader. It lasts while calls are parked, or the route is watched.
type search struct {
	outage
	// active says that the route is in Router.searching.
	active bool
	began  time.Duration
	// The first tick after quietUntil sends the next pings.
	quietUntil time.Duration
	// rounds counts the times that all replicas were pinged.
	rounds int
}

func (rt *route) forgetLeader() {
	rt.leader = 0
	rt.via = 0
}

func (r *Router) learnLeader(rt *route, reply *wire.Reply, via uint64) {
	r.endVerdict(rt)
	rt.search.outage = outage{}
	r.publishDown()
	rt.servedAt = r.Runtime.Now()
	rt.heardAt = rt.servedAt
	rt.leader = reply.Leader
	rt.term = reply.Term
	rt.via = via
}

// pingInterval returns how often a search repeats its pings.
func (r *Router) pingInterval() time.Duration {
	return tick * time.Duration(1+(r.ShardMap().NodeCount()-1)/pingsPerTick)
}

// holdTime returns how long a replica holds a ping.
func (r *Router) holdTime() time.Duration { return r.pingInterval() + tick }

// LeaderChanged says that this node's replica of a group has heard of a new leader, or has begun to serve. Neither the
// pings that it holds nor this node's own calls then wait for a tick.
func (r *Router) LeaderChanged(group uint64) {
	r.reviewHeldPings()
	for _, h := range r.held {
		if h.group == group {
			h.leader = 0 // The leader may not serve yet, so the next tick passes them on again.
		}
	}
	if route := r.routes[group]; route != nil && !route.moved && route.leader != r.Replicas.Leader(group) {
		route.hasStranded = true
		r.pingReplicas(route)
	}
}

// park holds a request until a ping finds the leader, or the group is found to be down.
func (r *Router) park(route *route, req *Request) {
	r.watchFor(req)
	if route.search.down && req.endsWhenDown() {
		r.giveUpOn(req)
		return
	}
	route.parked = append(route.parked, req)
	r.beginSearch(route)
}

// watchFor keeps the search that a client has waited for going after its request, so that the next need not wait for a verdict.
func (r *Router) watchFor(req *Request) {
	if req.FailFast {
		req.route.watchedUntil = r.Runtime.Now() + watchFor
	}
}

// giveUpOn ends a request for which no leader was found.
func (r *Router) giveUpOn(req *Request) {
	if req.FailFast && req.route.search.down {
		r.watchShardsLike(req.route)
	}
	r.finish(req, nil)
}

// beginSearch sends the first pings at once. Later ones go out only at a tick, however often a leader is found and lost again.
func (r *Router) beginSearch(route *route) {
	likeliest := route.via
	if route.term == 0 && !route.search.active {
		likeliest = r.likeliestLeader(route.group)
	}
	route.forgetLeader()
	asksOne := likeliest != 0 && !r.Transport.Suspect(likeliest)
	if asksOne {
		r.pingAll(route, []uint64{likeliest})
	}
	if route.search.active {
		return
	}
	now := r.Runtime.Now()
	r.searching = append(r.searching, route)
	route.search = search{active: true, began: now}
	if asksOne {
		route.search.quietUntil = now + firstPingTimeout - tick
	} else {
		r.ping(route)
	}
}

// likeliestLeader returns the leader that this node's own replica follows, or else the preferred one. It
// returns zero for a group that is not known.
func (r *Router) likeliestLeader(group uint64) uint64 {
	leader := r.Replicas.Leader(group)
	if replicas := r.ShardMap().Placement(group).GetReplicas(); leader == 0 && len(replicas) > 0 {
		return replicas[0]
	}
	return leader
}

// ping asks a group's replicas who leads. A node can be cut off from all of them and still reach others,
// so a search that goes on also asks one neighbour at a time to forward the ping. It asks them all
// before it finds the group down.
func (r *Router) ping(route *route) {
	now := r.Runtime.Now()
	route.search.quietUntil = now + r.pingInterval() - tick
	route.search.rounds++
	r.pingReplicas(route)
	if now-route.search.began >= directSearch {
		r.pingSuccessors(route)
		others := r.Neighbours()
		lastChance := r.awaitsVerdict(route) && r.lacksMajority(route.group, r.isSilent)
		if len(others) > 0 && !lastChance {
			turn := route.search.rounds
			if route.search.down {
				turn = int(now / downPingInterval)
			}
			others = others[turn%len(others):][:1]
		}
		r.pingAll(route, others)
	}
	if now-route.search.began >= neighbourSearch {
		r.pingOutsider(route)
	}
}

// pingOutsider asks one more node in each round, since the only one that reaches both sides of a cut need not be a neighbour.
func (r *Router) pingOutsider(route *route) {
	asked := slices.Concat(r.Neighbours(), r.ShardMap().Placement(route.group).GetReplicas())
	var outsiders []uint64
	for node := range r.ShardMap().Before(r.Self) {
		if !slices.Contains(asked, node) && !r.Transport.Suspect(node) {
			outsiders = append(outsiders, node)
		}
		if len(outsiders) == mostOutsiders {
			break
		}
	}
	if len(outsiders) > 0 {
		r.pingAll(route, outsiders[route.search.rounds%len(outsiders):][:1])
	}
}

// checkRoute asks whether a route that is slow to answer still ends at the leader.
func (r *Router) checkRoute(route *route) {
	if route.via == 0 {
		return
	}
	interval := r.pingInterval()
	if !r.isLate(route.via) {
		interval = max(interval, longSilence)
	}
	if now := r.Runtime.Now(); route.checkedAt == 0 || now-route.checkedAt >= interval {
		route.checkedAt = now
		r.pingReplicas(route)
	}
}

func (r *Router) isLate(node uint64) bool {
	unanswered := r.Transport.Unanswered(node)
	if unanswered <= lateAfter {
		return false
	}
	roundTrip, _ := r.Transport.RoundTrip(node)
	return unanswered > lateAfter+min(roundTrip, longestLateness-lateAfter)
}

func (r *Router) pingReplicas(route *route) {
	route.pingsHeldUntil = r.Runtime.Now() + r.holdTime()
	r.pingAll(route, r.ShardMap().Placement(route.group).GetReplicas())
}

func (r *Router) pingAll(route *route, nodes []uint64) {
	for _, node := range nodes {
		ping := &wire.Call{Id: r.pingID, Group: route.group, Kind: wire.Call_PING, Forward: true}
		if node == r.Self {
			r.pingOwnReplica(ping)
		} else if !r.Transport.Suspect(node) {
			r.sendCall(node, ping)
		}
	}
}

// receivePingReply sends the parked requests once a leader has answered. A direct answer replaces a route
// through another node, but not the reverse. The late answer of an earlier leader replaces no route.
func (r *Router) receivePingReply(from uint64, reply *wire.Reply) {
	route := r.routes[reply.Group]
	if route == nil {
		return
	}
	r.noteAlone(route, from, reply.Alone)
	if reply.Status == wire.Reply_MOVED {
		r.markMoved(from, route)
	}
	if reply.Status == wire.Reply_DONE || route.search.rounds == 0 {
		// Either the one ping has failed, or the leader has been found. If it is lost again before the search
		// has ended, the next tick asks again.
		route.search.quietUntil = 0
	}
	if route.moved || reply.Status != wire.Reply_DONE {
		return
	}
	if from == reply.Leader && reply.Term >= route.term || route.via == 0 {
		r.learnLeader(route, reply, from)
	}
	r.sendParked(route)
}

// leaderRefused takes in the NOT_LEADER, IN_DOUBT or MOVED that an attempt got. Terms only rise here, so two
// replicas cannot send a call back and forth.
func (r *Router) leaderRefused(from uint64, req *Request, reply *wire.Reply) {
	route := req.route
	switch {
	case reply.Status == wire.Reply_MOVED:
		r.markMoved(from, route)
	case reply.Leader != 0 && reply.Term > route.term && !req.forwarded && !route.moved:
		r.learnLeader(route, reply, reply.Leader)
		r.sendParked(route)
	case route.via == req.via && route.term == req.term:
		route.forgetLeader()
	}
}

func (r *Router) sendParked(route *route) {
	parked := route.parked
	route.parked = nil
	r.reviewStranded(route)
	for _, req := range parked {
		r.send(req)
	}
}

// reviewRoutes redirects or gives up the parked requests, and pings again for those that remain.
func (r *Router) reviewRoutes() {
	now := r.Runtime.Now()
	for _, route := range slices.Clone(r.searching) {
		r.redirect(route)
	}
	var expired []*Request
	// Judging one route looks at the others, so they are filtered in a copy.
	r.searching = slices.DeleteFunc(slices.Clone(r.searching), func(route *route) bool {
		watched := route.via == 0 && now < route.watchedUntil && !route.moved && !r.ShardMap().Ended(route.group)
		if len(route.parked) == 0 && !watched {
			route.search.active = false
			route.search.outage = outage{}
			return true
		}
		r.judge(route)
		route.parked = slices.DeleteFunc(route.parked, func(req *Request) bool {
			over := now >= req.Deadline || route.search.down && req.endsWhenDown()
			if over {
				expired = append(expired, req)
			}
			return over
		})
		r.pingIfDue(route)
		return false
	})
	r.publishDown()
	for _, req := range expired {
		r.giveUpOn(req)
	}
}
