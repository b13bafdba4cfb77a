package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// Most of a parcel's work comes after its timer. A follower does far less for its write sets.
const parcelSketch = `
nap: intermediateCatchEvent; duration PT2S
work: scriptTask; script n =count(for i in 1..600 return i)
start -> nap -> work -> end`

// parcelCapacity is the parcels a second, for each node, that a cell can carry while a machine at a third of the speed keeps up.
const parcelCapacity = 33

func parcelPlan(size int) plan {
	p := slowPlan()
	p.size = size
	p.workPerRowByte = 10
	p.workPerFrameByte = 0.1
	return p
}

// parcels is what has become of the starts in some time.
type parcels struct {
	accepted []uint64
	// forFollower is the part of refused that names a follower as the reason.
	refused, forFollower int
	// backlog is the longest that the watched node has had.
	backlog time.Duration
}

// offerParcels sends starts through some nodes, at a rate for each node of the cluster.
func (w *world) offerParcels(via []*node, watched *node, perSecond int, lasting time.Duration) *parcels {
	sent := new(parcels)
	end := w.now + lasting
	w.spawn(func() {
		for ; w.now < end; w.sleep(250 * time.Millisecond) {
			sent.backlog = max(sent.backlog, watched.backlog())
		}
	})
	for ; w.now < end; w.sleep(w.about(time.Second / time.Duration(perSecond*len(w.nodes)))) {
		w.spawn(func() {
			switch _, response := w.exchange(oneOf(w.rand, via...), w.withNoise(startOf("parcel"), 1000)); {
			case response == nil:
			case response.Code == api.Code_OK:
				sent.accepted = append(sent.accepted, response.Key)
			case response.Code == api.Code_RESOURCE_EXHAUSTED:
				sent.refused++
				if response.Reason == api.Reason_FOLLOWER_BEHIND {
					sent.forFollower++
				}
			}
		})
	}
	return sent
}

// backlog returns how long the oldest entry has waited that the node has yet to apply.
func (n *node) backlog() (longest time.Duration) {
	health, _ := n.health()
	for _, r := range health.Replicas {
		longest = max(longest, r.Delay)
	}
	return longest
}

func TestACellWithASlowMachineSurvivesOverload(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	kill := func(w *world, n *node) { w.stop(record.Kill, n) }
	cutOff := func(w *world, n *node) { w.sever([]*node{n}, w.others(n)) }
	for name, c := range map[string]struct {
		size int
		// fault strikes another node of the cell, halfway through the load.
		fault func(*world, *node)
	}{
		"alone":                  {3, nil},
		"beside a dead node":     {3, kill},
		"beside a cut-off node":  {3, cutOff},
		"in a cluster of relays": {9, cutOff},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := parcelPlan(c.size)
			p.sizes.DirectPeers = 0
			w := simulate(t, p, logs(), func(w *world) { w.overloadSlowCell(t, c.fault) })
			require.Empty(t, w.failures)
		})
	}
}

func (w *world) overloadSlowCell(t *testing.T, fault func(*world, *node)) {
	const half = 30 * time.Second
	w.awaitReady()
	w.deploy(sketched("parcel", parcelSketch))
	cell := w.groups()[1].nodes
	slow := cell[0]
	slow.slowdown = 3
	via := w.nodes
	w.offerParcels(via, slow, parcelCapacity/2, 5*time.Second)

	first := w.offerParcels(via, slow, 3*parcelCapacity, half)
	if fault != nil {
		via = w.others(cell[1])
		fault(w, cell[1])
	}
	second := w.offerParcels(via, slow, 3*parcelCapacity, half)
	w.sleep(10 * time.Second)
	left := slow.backlog()
	afterwards := w.offerParcels(via, slow, parcelCapacity/4, 2*time.Second)

	accepted := slices.Concat(first.accepted, second.accepted)
	goodput := float64(len(accepted)) / (2 * half).Seconds() / float64(len(w.nodes))
	var latest time.Duration
	for sample := range slices.Chunk(accepted, 10) {
		latest = max(latest, w.latestTimerOf(sample[:1]))
	}
	t.Logf("goodput %.1f; the slow node was %s behind, then %s, and %s after the load; timers were %s late", goodput, first.backlog, second.backlog, left, latest)
	w.must(goodput > 0.8*parcelCapacity, "the goodput was %.1f for each node", goodput)
	w.must(latest <= promisedDelay, "a timer was %s late", latest)
	w.must(left < time.Second, "the slow node is %s behind, 10 s after the load", left)
	w.must(afterwards.refused == 0, "%d starts were refused 10 s after the load", afterwards.refused)
}

func TestAFollowerThatIsNotLiveGetsNoStartRefused(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for name, fault := range map[string]func(w *world, n *node){
		"dead":           func(w *world, n *node) { w.stop(record.Kill, n) },
		"paused":         func(w *world, n *node) { w.meanwhile(0, func() { w.pause(n, 6*time.Second) }) },
		"crawling disk":  func(w *world, n *node) { n.slowSyncsFor(2*time.Second, time.Hour, w.now) },
		"hanging stores": func(_ *world, n *node) { n.slowApply = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := simulate(t, parcelPlan(3), logs(), func(w *world) {
				const light = parcelCapacity / 2
				w.awaitReady()
				w.deploy(sketched("parcel", parcelSketch))
				faulty := w.nodes[2]
				via := w.others(faulty)
				w.offerParcels(via, via[0], light, 5*time.Second)
				fault(w, faulty)
				sent := w.offerParcels(via, via[0], light, 20*time.Second)
				w.must(sent.forFollower == 0, "%d starts were refused for that follower", sent.forFollower)
				w.must(len(sent.accepted) > 15*light*len(w.nodes), "only %d starts were accepted", len(sent.accepted))
			})
			require.Empty(t, w.failures)
		})
	}
}

// It falls behind by far more write sets than it may queue itself.
func TestAFollowerThatIsFarBehindGoesOnTakingWriteSets(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	p := slowPlan()
	p.workPerRowByte = 1
	w := simulate(t, p, logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("heavy", scriptOf10ms+"start -> work -> end"))
		slow := w.nodes[2]
		slow.slowdown = 1000
		load := func(lasting time.Duration) {
			all(w, make([]int, 50*lasting/time.Second), func(int) {
				w.sleep(w.between(0, lasting))
				w.exchange(w.nodes[0], w.withNoise(startOf("heavy"), 15<<10))
			})
		}
		load(80 * time.Second)
		w.must(slow.backlog() > 30*time.Second, "the test needs a node that is far behind")
		slow.slowdown = 1
		share := slow.writeSetShare(func() {
			w.must(w.eventually(time.Minute, slow.ready), "%s does not catch up", slow)
		})
		w.must(share > 0.9, "it took rows for %.2f of its entries", share)
	})
	require.Empty(t, w.failures)
}

// A machine that is short of time also reads its links late, and answers late.
func TestASlowFollowerTakesWriteSetsThoughTheyComeLate(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for name, hinder := range map[string]func(w *world, slow *node){
		"late links": func(w *world, slow *node) { slow.lag = w.between(200*time.Millisecond, 900*time.Millisecond) },
		"late answers": func(w *world, slow *node) {
			lag := w.between(400*time.Millisecond, 1200*time.Millisecond)
			w.eachLink([]*node{slow}, w.others(slow), func(l *link) { l.lag = lag })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := parcelPlan(3)
			p.workPerRowByte = 1
			w := simulate(t, p, logs(), func(w *world) {
				const lasting = 40 * time.Second
				w.awaitReady()
				w.deploy(sketched("parcel", parcelSketch))
				slow := w.nodes[2]
				via := w.others(slow)
				defer w.logFault(record.Flood, "a slow machine", nil, nil)()
				slow.slowdown = 10
				end := w.now + lasting + 15*time.Second
				w.spawn(func() {
					for ; w.now < end; w.sleep(2 * time.Second) {
						hinder(w, slow)
					}
					slow.lag = 0
					w.eachLink([]*node{slow}, w.others(slow), func(l *link) { l.lag = 0 })
				})
				w.offerParcels(via, slow, parcelCapacity, 15*time.Second)
				var sent *parcels
				share := slow.writeSetShare(func() { sent = w.offerParcels(via, slow, parcelCapacity, lasting) })
				t.Logf("it took rows for %.2f of its entries, and was %s behind; %d starts were accepted and %d refused, %d of them for a follower",
					share, sent.backlog, len(sent.accepted), sent.refused, sent.forFollower)
				w.must(share > 0.9, "it took rows for %.2f of its entries", share)
				w.must(sent.backlog < 5*time.Second, "it was %s behind", sent.backlog)
				w.must(50*sent.forFollower < len(sent.accepted), "%d starts were refused for a follower that keeps up", sent.forFollower)
				w.must(w.eventually(time.Minute, slow.ready), "%s does not catch up", slow)
			})
			require.Empty(t, w.failures)
		})
	}
}
