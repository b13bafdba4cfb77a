package sim

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Whatever calls the cluster accepts, a search by business id must not depend on the node's having heard of them.
func TestANodeThatHasMissedADeploymentFindsItsChildrenByBusinessID(t *testing.T) {
	t.Parallel()
	eachSeed(t, "5-nodes", func(t *testing.T, seed uint64) {
		withSleepers(t, seed, func(w *world) {
			stale := w.others(w.groups()[0].nodes...)[0]
			rest := w.others(stale)
			heal := w.sever([]*node{stale}, rest)
			w.sleep(10 * time.Second)
			instances := map[string]int{}
			for _, c := range []struct{ process, attribute, childID string }{{"order", "", "order"}, {"parcel", " businessId P-7", "P-7"}} {
				model := sketched(c.process, "start -> c\nc: callActivity; call sleeper"+c.attribute)
				_, deployed := w.exchange(rest[0], &api.Request{RequestId: w.fresh("id"), Op: deployment(model.Content)})
				w.must(deployed != nil, "the deployment got no answer")
				if deployed.GetCode() != api.Code_OK {
					w.must(c.attribute != "" && deployed.GetCode() == api.Code_INVALID_ARGUMENT, "the deployment got %v", deployed)
					continue
				}
				start := startAt(c.process, c.process, "")
				start.RequestId = w.fresh("id")
				w.sendUntilAnswered(start, rest...)
				instances[c.process]++
				instances[c.childID]++
			}
			w.sleep(2 * time.Second)
			heal()
			w.must(len(stale.process.engine.Catalog().Versions("order")) == 0, "the node has heard of the deployment")
			for _, id := range []string{"P-7", "order"} {
				found := w.sendUntilAnswered(searchFor(api.Search_INSTANCES, textIs(api.FieldBusinessID, id)), stale).GetFound()
				w.must(len(found.GetItems()) == instances[id] || len(found.GetCoverage().GetMissingShards()) > 0, "%d have the id %s: %v", instances[id], id, found)
			}
		})
	})
}
