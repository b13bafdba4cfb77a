package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// namingDeployment has a call that gives its child a business id.
func namingDeployment(w *world, businessID string) *api.Request {
	return &api.Request{RequestId: w.fresh("id"), Op: deployment(sketched("order", "start -> c\nc: callActivity; call sleeper businessId "+businessID).Content)}
}

// mustFindNamedChild accepts an answer without the child only if it says that it is partial.
func (w *world) mustFindNamedChild(through *node, businessID string) {
	found := w.sendUntilAnswered(searchFor(api.Search_INSTANCES, textIs(api.FieldBusinessID, businessID)), through).GetFound()
	w.must(len(found.GetItems()) == 1 || len(found.GetCoverage().GetMissingShards()) > 0, "the child is missed: %v", found)
}

func TestANodeThatHasMissedADeploymentFindsItsNamedChildren(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			stale := w.others(w.groups()[0].nodes...)[0]
			rest := w.others(stale)
			heal := w.sever([]*node{stale}, rest)
			w.sleep(10 * time.Second)
			deployed := w.sendUntilAnswered(namingDeployment(w, "P-7"), rest...)
			w.must(deployed.Code == api.Code_OK, "the deployment got %v", deployed)
			w.sendUntilAnswered(startIn("", "order", "start", 1), rest...)
			w.sleep(2 * time.Second)
			heal()
			w.must(len(stale.process.engine.Catalog().Versions("order")) == 0, "the node has heard of the deployment")
			w.mustFindNamedChild(stale, "P-7")
		})
	})
}

// The shard of the business id and the node that is asked are cut off together, so neither can hear of the deployment.
func TestNoChildIsNamedUntilTheShardOfItsIDKnowsOfTheCall(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			var id string
			var pair []*node
			for !slices.ContainsFunc(pair, func(n *node) bool { return !slices.Contains(w.groups()[0].nodes, n) }) {
				id = w.fresh("box")
				pair = w.shardOfBox(id).nodes[:2]
			}
			rest := w.others(pair...)
			heal := w.sever(pair, rest)
			w.sleep(10 * time.Second)
			deploy := namingDeployment(w, id)
			_, deployed := w.exchange(rest[0], proto.CloneOf(deploy))
			start := startAt("order", w.boxOutside(pair), "")
			start.RequestId = w.fresh("id")
			_, started := w.exchange(rest[0], proto.CloneOf(start))
			w.sleep(2 * time.Second)
			if started.GetKey() != 0 {
				w.mustFindNamedChild(pair[0], id)
			}
			w.must(deployed == nil || deployed.Code == api.Code_UNAVAILABLE, "the deployment got %v", deployed)
			plain := w.sendUntilAnswered(searchFor(api.Search_INSTANCES, textIs(api.FieldBusinessID, id)), pair[0]).GetFound().GetCoverage()
			w.must(len(plain.GetPosition()) == 1 && len(plain.MissingShards) == 0, "without the catalog, a search has covered %v", plain)
			other := w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Op: deployment(sketched("plain", "start -> c\nc: callActivity; call sleeper").Content)}, rest...)
			w.must(other.Code == api.Code_OK, "a deployment that names no child got %v", other)

			heal()
			w.must(w.sendUntilAnswered(deploy, w.nodes...).Code == api.Code_OK, "the repeat of the deployment has failed")
			w.sendUntilAnswered(start, w.nodes...)
			w.sleep(2 * time.Second)
			w.mustFindNamedChild(pair[0], id)
		})
	})
}
