package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The grace periods of P8.
const (
	restartGrace = 10 * time.Second
	badDiskGrace = 60 * time.Second
)

// What a link may take, each way.
const (
	// quickLag is the most at which a request is expected to be answered in time. A request may need
	// many round trips between several shards, and the contract lets a fault cost it time.
	quickLag = 100 * time.Millisecond
	// slowPairLag is the most at which the known issue slowPairLate excuses nothing.
	slowPairLag = 600 * time.Millisecond
	// endlessLag stands for a link that may hold a frame for any time, or lose it. That is a partition which comes and goes.
	endlessLag = time.Hour
)

// tick is the resolution of liveness. A fault spoils every tick that it touches.
const tick = 50 * time.Millisecond

// A track says for each tick of the run whether something was the case.
type track []bool

// liveness says when the engine had no excuse, from the fault log alone. All
// that it takes from the engine is which nodes hold which shard.
type liveness struct {
	began record.Time
	ticks int
	nodes []string
	// layouts are the descriptions of the cluster, oldest first.
	layouts []*record.Layout
	// stopped and unfit are by node, cut by sender and receiver.
	stopped, unfit map[string]track
	cut            map[pair]track
	// stops has the exact times of stopped, since rounding to ticks may excuse but must not accuse.
	stops map[string][]stop
	// lags says for each tick what a link takes, if it was ever slowed.
	lags map[pair][]time.Duration
	// majorityLag is the most that the links of a live majority may take.
	majorityLag time.Duration
	// groups has each set of replicas that was ever listed, the catalog's too.
	groups             []*group
	ownershipIntervals []*ownershipInterval
	// served marks when a node could reach a live majority of every group.
	served map[string]track
}

// A stop is a time for which a node did not run.
type stop struct{ from, until record.Time }

// A group is a set of replicas.
type group struct {
	members []string
	// arbiter is empty unless the group has one. Two members are then a majority only together with it.
	arbiter string
	// live holds each member's liveness, which depends on its peers.
	live         map[string]track
	arbiterLives track
	// up marks a live majority, quick one whose links were quick too, and down a majority that was not even running.
	up, quick, down track
	// inCharge marks when it may have held a shard or the catalog.
	inCharge track
}

func newLiveness(r *record.Record, tolerated []string) *liveness {
	l := &liveness{
		began: r.Run.Began, ticks: int(r.Audit.Ended.Sub(r.Run.Began)/tick) + 1, nodes: r.Addresses(), layouts: r.Layouts,
		stopped: map[string]track{}, unfit: map[string]track{}, lags: map[pair][]time.Duration{}, majorityLag: deadline,
		stops: map[string][]stop{}, cut: map[pair]track{}, served: map[string]track{},
	}
	if slices.Contains(tolerated, slowPairLate) {
		l.majorityLag = slowPairLag
	}
	for _, n := range l.nodes {
		l.stopped[n] = l.newTrack()
		l.unfit[n] = l.newTrack()
	}
	for _, f := range r.Faults {
		l.apply(f)
	}
	l.findOwnershipIntervals(r)
	for _, n := range l.nodes {
		l.served[n] = l.newTrack()
		for i := range l.ticks {
			l.served[n][i] = l.serves(n, i)
		}
	}
	return l
}

func (l *liveness) newTrack() track { return make(track, l.ticks) }

func (l *liveness) tickOf(t record.Time) int {
	return min(max(0, int(min(t, l.began.Add(time.Duration(l.ticks)*tick)).Sub(l.began)/tick)), l.ticks-1)
}

// during returns the part of a track that touches the time from one to another.
func (l *liveness) during(t track, from, until record.Time) track {
	return t[l.tickOf(from) : l.tickOf(max(from, until))+1]
}

func (l *liveness) mark(t track, from, until record.Time) {
	span := l.during(t, from, until)
	for i := range span {
		span[i] = true
	}
}

func (l *liveness) stop(n string, from, until record.Time) {
	l.mark(l.stopped[n], from, until)
	l.stops[n] = append(l.stops[n], stop{from, until})
}

func (l *liveness) apply(f *record.Fault) {
	from := record.At(f.From)
	until := record.At(f.Until)
	victims := f.Nodes
	if f.Kind.Measured() {
		victims = l.nodes
	}
	for _, n := range victims {
		switch f.Kind {
		case record.Clock, record.SlowDisk, record.DiskStall, record.RecorderStall:
			l.mark(l.unfit[n], from, until)
		case record.Delay:
			l.slow(n, f)
		case record.Partition, record.OneWay, record.Flap:
			for _, peer := range l.farSide(f) {
				l.sever(n, peer, from, until)
			}
		case record.Pause:
			l.stop(n, from, until)
		default:
			if !f.Kind.OfClients() && !f.Kind.Reshapes() {
				l.stop(n, from, until)
				l.mark(l.unfit[n], from, until.Add(restartGrace))
			}
		}
	}
}

func (l *liveness) farSide(f *record.Fault) []string {
	if len(f.Peers) > 0 {
		return f.Peers
	}
	return where(l.nodes, func(n string) bool { return !slices.Contains(f.Nodes, n) })
}

// sever has no direction, since two nodes that cannot both hear each other can do nothing together.
func (l *liveness) sever(a, b string, from, until record.Time) {
	key := pair{min(a, b), max(a, b)}
	if l.cut[key] == nil {
		l.cut[key] = l.newTrack()
	}
	l.mark(l.cut[key], from, until)
}

// slow adds a fault's lag to the links of one of its nodes. Unless it names peers, those to its other nodes are slow too.
func (l *liveness) slow(n string, f *record.Fault) {
	lag := cmp.Or(time.Duration(f.LagMs)*time.Millisecond, endlessLag)
	for _, peer := range l.nodes {
		if peer == n || len(f.Peers) > 0 && !slices.Contains(f.Peers, peer) || f.Hits(peer) && peer < n {
			continue
		}
		key := pair{min(n, peer), max(n, peer)}
		if l.lags[key] == nil {
			l.lags[key] = make([]time.Duration, l.ticks)
		}
		for i := l.tickOf(record.At(f.From)); i <= l.tickOf(record.At(f.Until)); i++ {
			l.lags[key][i] += lag
		}
	}
}

// linkedWithin is linked, over a link that takes no more than a limit.
func (l *liveness) linkedWithin(limit time.Duration, a, b string, i int) bool {
	lags := l.lags[pair{min(a, b), max(a, b)}]
	return l.linked(a, b, i) && (lags == nil || lags[i] <= limit)
}

func (l *liveness) linked(a, b string, i int) bool {
	cut := l.cut[pair{min(a, b), max(a, b)}]
	return !l.stopped[a][i] && !l.stopped[b][i] && (cut == nil || !cut[i])
}

// group returns the group of a shard's nodes, working it out if it is new.
func (l *liveness) group(layout *record.Layout, s record.Shard, faults []*record.Fault) *group {
	var members []string
	for _, id := range s.Replicas {
		if address := layout.Address(id); address != "" {
			members = append(members, address)
		}
	}
	slices.Sort(members)
	var arbiter string
	if len(members) == 3 {
		arbiter = layout.Address(s.Arbiter)
	}
	if i := slices.IndexFunc(l.groups, func(g *group) bool { return slices.Equal(g.members, members) && g.arbiter == arbiter }); i >= 0 {
		return l.groups[i]
	}
	g := &group{members: members, arbiter: arbiter, live: map[string]track{}, up: l.newTrack(), quick: l.newTrack(), down: l.newTrack(), inCharge: l.newTrack()}
	for _, n := range members {
		g.live[n] = l.replicaLife(n, members, faults)
	}
	if arbiter != "" {
		g.arbiterLives = l.replicaLife(arbiter, members, faults)
	}
	for i := range l.ticks {
		g.quick[i] = len(l.quorate(g, i, quickLag)) > 0
		g.up[i] = g.quick[i] || len(l.quorate(g, i, l.majorityLag)) > 0
		g.down[i] = 2*len(where(members, func(n string) bool { return l.stopped[n][i] })) > len(members)
	}
	l.groups = append(l.groups, g)
	return g
}

// replicaLife applies the grace periods that run only while a replica can reach
// all its peers and use its disk. An only replica cannot tell its disk from a copy that was made before its shard
// moved on to other nodes, so all that can have joined before the fault count as its peers.
func (l *liveness) replicaLife(n string, members []string, faults []*record.Fault) track {
	live := l.newTrack()
	for i := range live {
		live[i] = !l.stopped[n][i] && !l.unfit[n][i]
	}
	crawling := l.newTrack()
	for _, f := range faults {
		if f.Kind == record.SlowDisk && !f.Nominal && f.Hits(n) {
			l.mark(crawling, record.At(f.From), record.At(f.Until))
		}
	}
	for _, f := range faults {
		if !slices.Contains(f.Nodes, n) || f.Kind != record.Reboot && !f.Kind.BadDisk() {
			continue
		}
		peers := members
		if len(members) == 1 {
			peers = l.mayHaveJoinedBy(record.At(f.From))
		}
		left := restartGrace
		if f.Kind.BadDisk() {
			left = badDiskGrace
		}
		for i := l.tickOf(record.At(f.Until)); i < l.ticks && left > 0; i++ {
			live[i] = false
			if !crawling[i] && !slices.ContainsFunc(peers, func(other string) bool { return !l.linked(n, other, i) }) {
				left -= tick
			}
		}
	}
	return live
}

// mayHaveJoinedBy returns the nodes that were listed no later than in the first layout that is surely newer than a moment.
func (l *liveness) mayHaveJoinedBy(moment record.Time) []string {
	newer := slices.IndexFunc(l.layouts, func(layout *record.Layout) bool { return layout.At > moment.Add(staleLayout) })
	if newer < 0 {
		return l.nodes
	}
	return where(l.nodes, func(n string) bool {
		return slices.ContainsFunc(l.layouts[:newer+1], func(layout *record.Layout) bool { return layout.ID(n) != 0 })
	})
}

// quorate returns the live members that are linked with a majority of live
// members, themselves included, over links that take no more than a limit.
func (l *liveness) quorate(g *group, i int, limit time.Duration) []string {
	return where(g.members, func(n string) bool {
		groupPeers := 0
		for _, other := range g.members {
			if g.live[other][i] && l.linkedWithin(limit, n, other, i) {
				groupPeers++
			}
		}
		hasThird := g.arbiter == "" || groupPeers == len(g.members) || g.arbiterLives[i] && l.linkedWithin(limit, n, g.arbiter, i)
		return g.live[n][i] && 2*groupPeers > len(g.members) && hasThird
	})
}

func (l *liveness) fit(n string, i int) bool {
	return !l.stopped[n][i] && !l.unfit[n][i]
}

// cutOff reports whether g lacks a quick majority, or n a quick link with some member of such a majority.
func (l *liveness) cutOff(n string, g *group, i int) bool {
	return !g.quick[i] || slices.ContainsFunc(g.members, func(m string) bool {
		return !l.linkedWithin(quickLag, n, m, i) && slices.Contains(l.quorate(g, i, quickLag), m)
	})
}

func (l *liveness) serves(n string, i int) bool {
	if !l.fit(n, i) {
		return false
	}
	for _, g := range l.groups {
		if own := g.live[n]; g.inCharge[i] && (own != nil && !own[i] || l.cutOff(n, g, i)) {
			return false
		}
	}
	return true
}

func (l *liveness) throughout(t track, from, until record.Time) bool {
	return t != nil && !slices.Contains(l.during(t, from, until), false)
}

// allUp reports whether all the groups had a live majority from one time to another.
func (l *liveness) allUp(groups []*group, from, until record.Time) bool {
	return len(groups) > 0 && !slices.ContainsFunc(groups, func(g *group) bool { return !l.throughout(g.up, from, until) })
}

// reaches reports whether, from one time to another, node n was live in every
// respect and linked with whoever could lead key's shard, which had a live majority.
func (l *liveness) reaches(n string, key record.Key, from, until record.Time) bool {
	groups := l.groupsOf(key, from, until)
	if l.stopped[n] == nil || !l.allUp(groups, from, until) {
		return false
	}
	for i := l.tickOf(from); i <= l.tickOf(until); i++ {
		recovering := slices.ContainsFunc(l.groups, func(g *group) bool { return g.inCharge[i] && g.live[n] != nil && !g.live[n][i] })
		if recovering || !l.fit(n, i) || slices.ContainsFunc(groups, func(g *group) bool { return l.cutOff(n, g, i) }) {
			return false
		}
	}
	return true
}

// inTouch reports whether, from one time to another, the shards of two keys had live majorities, and whoever
// could lead one was linked with whoever could lead the other. A second key of zero is unknown, and stands for every shard.
func (l *liveness) inTouch(key, other record.Key, from, until record.Time) bool {
	near := l.groupsOf(key, from, until)
	far := l.groupsOf(other, from, until)
	if other == 0 {
		far = l.groupsWhere(from, until, func(t *ownershipInterval) bool { return t.first <= t.last })
	}
	if !l.allUp(near, from, until) || !l.allUp(far, from, until) {
		return false
	}
	for i := l.tickOf(from); i <= l.tickOf(until); i++ {
		peers := l.mayLead(far, i)
		for _, n := range l.mayLead(near, i) {
			if slices.ContainsFunc(peers, func(peer string) bool { return !l.linkedWithin(l.majorityLag, n, peer, i) }) {
				return false
			}
		}
	}
	return true
}

func (l *liveness) mayLead(groups []*group, i int) (nodes []string) {
	for _, g := range groups {
		nodes = append(nodes, l.quorate(g, i, l.majorityLag)...)
	}
	return nodes
}

// connected reports whether, from one time to another, every shard had a live majority and no link was cut or slow.
func (l *liveness) connected(from, until record.Time) bool {
	for _, cut := range l.cut {
		if slices.Contains(l.during(cut, from, until), true) {
			return false
		}
	}
	for _, lags := range l.lags {
		if slices.Max(lags[l.tickOf(from):l.tickOf(max(from, until))+1]) > quickLag {
			return false
		}
	}
	return l.everyUp(from, until)
}

// keptMajority reports whether leader and the same peers made a majority of
// key's shard, all unharmed and linked with it, from one time to another.
func (l *liveness) keptMajority(leader string, key record.Key, from, until record.Time) bool {
	groups := l.groupsOf(key, from, until)
	if len(groups) != 1 || !l.throughout(groups[0].live[leader], from, until) {
		return false
	}
	g := groups[0]
	isLoyal := func(n string, live track) bool {
		for i := l.tickOf(from); i <= l.tickOf(until); i++ {
			if !live[i] || !l.fit(n, i) || !l.fit(leader, i) || !l.linkedWithin(0, leader, n, i) {
				return false
			}
		}
		return true
	}
	loyal := where(g.members, func(n string) bool { return isLoyal(n, g.live[n]) })
	hasThird := g.arbiter == "" || len(loyal) == len(g.members) || isLoyal(g.arbiter, g.arbiterLives)
	return 2*len(loyal) > len(g.members) && hasThird
}

// shardDown reports whether key's shard cannot have had a majority at any moment
// from one time to another. The margin covers the time that a fault takes to
// strike and to end, within its entry in the log.
func (l *liveness) shardDown(key record.Key, from, until record.Time) bool {
	const margin = time.Second
	from = from.Add(-margin)
	until = until.Add(margin)
	groups := l.groupsOf(key, from, until)
	return len(groups) == 1 && l.throughout(groups[0].down, from, until) && l.stoppedThroughout(groups[0], from, until)
}

// stoppedThroughout reports whether most of g were stopped at every moment from one time to
// another. They are fewest at the first of those, or as one of their stops ends.
func (l *liveness) stoppedThroughout(g *group, from, until record.Time) bool {
	moments := []record.Time{from}
	for _, n := range g.members {
		for _, s := range l.stops[n] {
			if from < s.until && s.until <= until {
				moments = append(moments, s.until)
			}
		}
	}
	return !slices.ContainsFunc(moments, func(t record.Time) bool {
		stopped := where(g.members, func(n string) bool {
			return slices.ContainsFunc(l.stops[n], func(s stop) bool { return s.from <= t && t < s.until })
		})
		return 2*len(stopped) <= len(g.members)
	})
}

// holds reports whether any of the nodes may have held a replica of key's shard at some
// moment from one time to another.
func (l *liveness) holds(nodes []string, key record.Key, from, until record.Time) bool {
	return slices.ContainsFunc(l.groupsOf(key, from, until), func(g *group) bool {
		return slices.ContainsFunc(nodes, func(n string) bool { return g.live[n] != nil })
	})
}

// hitsGroupOf reports whether a fault hit a member of some group that had node n as a member, from one time to another.
func (l *liveness) hitsGroupOf(n string, f *record.Fault, from, until record.Time) bool {
	hit := func(member string) bool {
		return f.Hits(member) || f.Kind.OfLinks() && slices.Contains(l.farSide(f), member)
	}
	shared := func(t *ownershipInterval) bool {
		return t.group.live[n] != nil && slices.ContainsFunc(t.group.members, hit)
	}
	return len(l.groupsWhere(from, until, shared)) > 0
}

// replicasOf describes key's replicas, for a violation's text.
type replicasOf struct {
	live *liveness
	key  record.Key
}

func (r replicasOf) String() (text string) {
	for _, g := range r.live.groupsOf(r.key, r.live.began, record.Never) {
		text += fmt.Sprint(g.members)
	}
	return text
}
