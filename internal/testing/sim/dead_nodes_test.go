package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	stored "github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

func (w *world) isGivenUp(n *node) bool { return w.catalog().MemberAt(n.address).GetGone() }

// Only one of the arbiter's three neighbours leads anything, and for one choice of the zone that one does not watch it.
func TestADeadNodeIsGivenUpWhoeverLeads(t *testing.T) {
	t.Parallel()
	for zone := range 3 {
		t.Run(fmt.Sprint("z", zone), func(t *testing.T) {
			t.Parallel()
			p := planOfThreeAndAnArbiter(1)
			p.replaceAfter = 20 * time.Second
			p.leaderZone = fmt.Sprint("z", zone)
			p.zones = map[string]string{}
			for i := range p.size {
				p.zones[address(i)] = fmt.Sprint("z", i)
			}
			runScript(t, p, func(w *world) {
				w.sleep(time.Minute)
				w.stop(record.Kill, w.nodes[3])
				w.must(w.eventually(2*p.replaceAfter, func() bool { return w.isGivenUp(w.nodes[3]) }), "the dead arbiter is not given up")
			})
		})
	}
}

func TestANodeThatWasCutOffGivesNobodyUp(t *testing.T) {
	t.Parallel()
	eachSeed(t, "a-cell", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 9)
		p.replaceAfter = 20 * time.Second
		runScript(t, p, func(w *world) {
			groups := w.groups()
			cell := without(groups[len(groups)-1].nodes, func(n *node) bool { return slices.Contains(groups[0].nodes, n) })
			rest := w.others(cell...)
			w.block(record.Partition, cell, rest, 2*p.replaceAfter)
			wronged := w.eventually(10*time.Second, func() bool { return slices.ContainsFunc(rest, w.isGivenUp) })
			w.must(!wronged, "a node on the catalog's side was given up")
		})
	})
}

func TestANewArbiterReplacesADeadOne(t *testing.T) {
	t.Parallel()
	eachSeed(t, "only", func(t *testing.T, seed uint64) {
		p := planOfThreeAndAnArbiter(seed)
		p.replaceAfter = 10 * time.Minute
		runScript(t, p, func(w *world) {
			starts := w.startWaiters()
			w.stop(record.Kill, w.nodes[3])
			w.onlyArbitrates = address(4)
			w.addNode(w.nodes[0].join, w.nodes[0].expect)
			w.must(w.eventually(time.Minute, func() bool {
				return w.isGivenUp(w.nodes[3]) && !slices.ContainsFunc(w.catalog().Groups(), func(p *stored.Placement) bool { return p.Arbiter != 5 })
			}), "the new arbiter has not taken over")
			w.sleep(5 * time.Second)
			w.stop(record.Kill, w.nodes[2])
			w.mustServe(starts, w.nodes[:2]...)
		})
	})
}

// The node still reaches the catalog, through the one link that it has left.
func TestANodeThatHearsOnlyOneOtherGivesNobodyUp(t *testing.T) {
	t.Parallel()
	eachSeed(t, "one-link", func(t *testing.T, seed uint64) {
		p := reliablePlan(seed, 9)
		p.replaceAfter = 20 * time.Second
		runScript(t, p, func(w *world) {
			groups := w.groups()
			cell := groups[len(groups)-1].nodes
			lonely := without(cell, func(n *node) bool { return slices.Contains(groups[0].nodes, n) })[0]
			rest := w.others(lonely, without(groups[0].nodes, func(n *node) bool { return slices.Contains(cell, n) })[0])
			w.sever([]*node{lonely}, rest)
			wronged := w.eventually(3*p.replaceAfter, func() bool { return slices.ContainsFunc(rest, w.isGivenUp) })
			w.must(!wronged, "a node with sound links was given up")
		})
	})
}
