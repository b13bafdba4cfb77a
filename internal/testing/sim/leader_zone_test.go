package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// leadsOf returns how many groups each of some nodes leads.
func leadsOf(nodes []*node) (leads []int, all int) {
	for _, n := range nodes {
		health, _ := n.health()
		count := 0
		for _, r := range health.Replicas {
			if r.Leading {
				count++
			}
		}
		leads = append(leads, count)
		all += count
	}
	return leads, all
}

func (w *world) nodesIn(zone string) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return w.zones[n.address] != zone })
}

// mustLeadFrom requires that the zone's nodes get all the leads, share them, and keep them.
func (w *world) mustLeadFrom(zone string) {
	leadsAll := func() bool {
		leads, all := leadsOf(w.nodesIn(zone))
		return all == len(w.groups()) && slices.Max(leads)-slices.Min(leads) <= 1
	}
	w.must(w.eventually(time.Minute, leadsAll), "zone %s does not get the leads", zone)
	w.must(!w.eventually(20*time.Second, func() bool { return !leadsAll() }), "zone %s does not keep the leads", zone)
}

// medianStartIn is that of clients in one zone.
func (w *world) medianStartIn(zone string) time.Duration {
	var took []time.Duration
	for range 61 {
		sent := w.now
		w.commandVia(oneOf(w.rand, w.nodesIn(zone)...), startOf("order"))
		took = append(took, w.now-sent)
	}
	slices.Sort(took)
	return took[len(took)/2]
}

func zonedPlan(size int, leaderZone string) plan {
	p := reliablePlan(1, size)
	p.zones = map[string]string{}
	for i := range size {
		p.zones[address(i)] = fmt.Sprint("z", i%3)
	}
	p.leaderZone = leaderZone
	return p
}

// inThreeRegions has one node in each.
func inThreeRegions(t *testing.T, leaderZone string, script func(*world)) {
	require.Empty(t, simulate(t, zonedPlan(3, leaderZone), logs(), func(w *world) {
		w.moveApart(regionLag/2, w.nodes...)
		w.awaitReady()
		w.deploy(sketched("order", "start -> end"))
		w.sleep(20 * time.Second)
		script(w)
	}).failures)
}

func TestLeadersInTheClientsRegionSaveARoundTrip(t *testing.T) {
	t.Parallel()
	var spread, near time.Duration
	inThreeRegions(t, "", func(w *world) { spread = w.medianStartIn("z1") })
	inThreeRegions(t, "z1", func(w *world) { near = w.medianStartIn("z1") })
	t.Logf("with round trips of %s, a start takes %s, and %s with the leaders in the clients' zone", 2*regionLag, spread, near)
	require.Less(t, near, spread-regionLag)
}

func TestTheLeadsFollowTheZoneThatIsNamedAndReturnToIt(t *testing.T) {
	t.Parallel()
	inThreeRegions(t, "", func(w *world) {
		for _, zone := range []string{"z2", "z1"} {
			w.leaderZone = zone
			for _, n := range w.nodes {
				w.stop(record.Kill, n)()
				w.awaitReady()
			}
			w.mustLeadFrom(zone)
		}
		restart := w.stop(record.Kill, w.nodesIn("z1")[0])
		w.medianStartIn("z0")
		restart()
		w.mustLeadFrom("z1")
	})
}

func TestTheNodesOfTheLeadersZoneShareTheLeads(t *testing.T) {
	t.Parallel()
	mustRecover(t, zonedPlan(6, "z2"), func(w *world) { w.mustLeadFrom("z2") })
}
