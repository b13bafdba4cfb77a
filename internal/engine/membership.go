package engine

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/raft/replica"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
	"github.com/millrace-io/millrace/internal/transport/router"
)

const (
	watchEvery = time.Second
	// leftAfter is how long a node that is drained and holds nothing may be silent before it counts as having left.
	leftAfter = 5 * time.Second
	// resendAfter gives a change time to come back by gossip before it is asked for again.
	resendAfter = 500 * time.Millisecond
)

// membership is a node's duties towards the catalog.
//
// The catalog watches nobody, since that would not scale. Nodes tell it what they see: that a node
// wants to join, that a neighbour is gone, or that a move has finished or failed. All these commands
// are idempotent. Nothing waits for their replies: a node sends one again for as long as its cache of
// the catalog does not show the effect.
type membership struct {
	*core
	logger *slog.Logger
	// description is this node as its flags describe it.
	description  *record.Member
	replaceAfter time.Duration
	neighbours   func() []uint64
	// versionToList is set during an upgrade, when the node may list less than it knows, so that the switch waits.
	versionToList func() uint32

	// inFlight has the subjects of the calls that are under way, or have ended within resendAfter.
	inFlight map[string]bool
	// silences counts how often in a row each node was found silent, and catalogAnswers the pings that were answered since the last watch.
	silences       map[uint64]int
	catalogAnswers int
	// givenUp counts how often this node has had each other one given up since it last heard from that.
	givenUp map[uint64]int
}

// once runs a task, unless one on the same subject is in flight. The task must call done.
func (s *membership) once(subject string, task func(done func())) {
	if !s.inFlight[subject] {
		s.inFlight[subject] = true
		task(func() { s.loop.After(resendAfter, func() { delete(s.inFlight, subject) }) })
	}
}

func (s *membership) tell(cmd *record.CatalogCommand, done func()) {
	s.router.Send((&router.Request{To: router.Catalog, Body: wire.Marshal(cmd)}).Regardless(done))
}

// admit asks the catalog to list a node. The node asks again if this fails.
func (s *membership) admit(node *record.Member) {
	s.once("address "+node.PeerAddress, func(done func()) { s.tell(&record.CatalogCommand{Join: node}, done) })
}

// correctListing tells the catalog if this node was restarted with other flags, or was given up for dead.
func (s *membership) correctListing() {
	m := s.catalog.Map()
	listing := m.Listing(s.description)
	if s.versionToList != nil {
		listing.ClusterVersion = s.versionToList()
	}
	if !proto.Equal(listing, m.Member(s.self)) && !s.mesh.Stuck(s.self) {
		s.admit(listing)
	}
}

// watch gives up on a neighbour that has been silent for too long, whatever either node holds or leads. A silence counts only
// while the catalog answers and this node's own links look sound, so one that is cut off itself gives nobody up.
func (s *membership) watch() {
	s.correctListing()
	before := s.silences
	m := s.catalog.Map()
	s.silences = map[uint64]int{}
	answers := s.catalogAnswers
	s.catalogAnswers = 0
	isCutOff := s.seemsCutOff(m)
	for _, node := range s.neighbours() {
		if s.givenUp[node] > 0 && !m.Member(node).Gone && !s.mesh.Dead(node) {
			delete(s.givenUp, node)
		}
		if m.Member(node).Gone || (s.replaceAfter == 0 || isCutOff) && !isEmptied(m, node) || !s.mesh.Dead(node) {
			continue
		}
		s.silences[node] = before[node] + answers
		if s.silentForTooLong(m, node) {
			s.giveUp(node)
		}
	}
	if len(s.silences) > 0 {
		s.pingCatalog()
	}
}

// seemsCutOff reports whether this node hears less than half of its neighbours, and no quorum follows it. One link
// is enough to reach the catalog, so that alone does not show that the fault is the others'.
func (s *membership) seemsCutOff(m *catalog.Map) bool {
	watched := slices.DeleteFunc(s.neighbours(), func(node uint64) bool { return m.Member(node).Gone })
	heard := slices.DeleteFunc(slices.Clone(watched), s.mesh.Dead)
	return 2*len(heard) < len(watched) && !slices.ContainsFunc(s.hosts.Status(), func(r replica.Status) bool { return r.Leading })
}

func (s *membership) pingCatalog() {
	s.router.Send(&router.Request{
		To: router.Catalog, Kind: wire.Call_PING, Deadline: s.runtime.Now() + 2*watchEvery,
		OnAnswer: func(*wire.Reply) { s.catalogAnswers++ }, OnFailure: func(router.Failure) {},
	})
}

func (s *membership) giveUp(node uint64) {
	s.once(fmt.Sprint("node ", node), func(done func()) {
		s.logger.Warn("giving up on a silent node; its replicas will be made again elsewhere", "silent", node)
		s.router.Send(&router.Request{
			To: router.Catalog, Body: wire.Marshal(&record.CatalogCommand{Gone: node}),
			OnAnswer: func(*wire.Reply) {
				s.givenUp[node]++
				delete(s.silences, node)
				done()
			},
			OnFailure: func(router.Failure) { done() },
		})
	})
}

// silentForTooLong is four times as patient each time that a node has joined again without becoming audible here.
// Only the link between the two is broken then. If that node does die, its other neighbours give it up in the usual time.
func (s *membership) silentForTooLong(m *catalog.Map, node uint64) bool {
	silence := time.Duration(s.silences[node]) * watchEvery >> (2 * s.givenUp[node])
	if s.replaceAfter != 0 && silence > s.replaceAfter {
		return true
	}
	return silence > leftAfter && isEmptied(m, node)
}

func isEmptied(m *catalog.Map, node uint64) bool {
	return m.Member(node).Draining && !m.Needs(node)
}

// finishMove tells the catalog once every successor of a move has a leader. Each is then on a quorum of
// its disks, and no longer needs its predecessor. The first successor's leader calls it.
func (s *membership) finishMove(id uint64) {
	var ask func(successors []*record.Placement, done func())
	ask = func(successors []*record.Placement, done func()) {
		if len(successors) == 0 {
			s.tell(&record.CatalogCommand{Outcome: &record.MoveOutcome{Move: id}}, done)
			return
		}
		s.router.Send(&router.Request{
			To: router.Shard(successors[0].Id), Kind: wire.Call_PING,
			OnAnswer:  func(*wire.Reply) { ask(successors[1:], done) },
			OnFailure: func(router.Failure) { done() },
		})
	}
	if move := s.catalog.Map().Move(id); move != nil {
		s.once(moveName(id), func(done func()) { ask(move.To[1:], done) })
	}
}

func (s *membership) abandonMove(id uint64) {
	s.once(moveName(id), func(done func()) {
		s.tell(&record.CatalogCommand{Outcome: &record.MoveOutcome{Move: id, Abandoned: true}}, done)
	})
}

func moveName(id uint64) string { return fmt.Sprint("move ", id) }

// resign transfers the leadership of the node's groups. It calls done once the node leads none that
// another could lead, and has left its fences behind, or at the deadline.
func (s *membership) resign(deadline time.Duration, done func()) {
	done = sync.OnceFunc(done)
	s.loop.After(deadline-s.runtime.Now(), done)
	var ask func()
	ask = func() {
		replica.Gather(s.hosts, (*replica.Host).Resign, func(parted []bool) {
			if !slices.Contains(parted, false) {
				done()
			} else if s.runtime.Now() < deadline {
				s.loop.After(20*time.Millisecond, ask)
			}
		})
	}
	ask()
}
