package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestASearchByBusinessIDAsksAllShardsOnlyIfItCanMatchANamedChild(t *testing.T) {
	t.Parallel()
	p := reliablePlan(1, 3)
	p.cores = 4
	w := simulate(t, p, logs(), func(w *world) {
		w.open()
		w.awaitReady()
		w.command(&api.Request{Op: &api.Request_SaveTenant{SaveTenant: &api.SaveTenant{Tenant: &api.Tenant{Id: "acme", Name: "Acme"}}}})
		deploy := func(tenant, id, sketch string) {
			w.sendUntilAnswered(&api.Request{RequestId: w.fresh("id"), Tenant: tenant, Op: deployment(sketched(id, sketch).Content)}, w.nodes...)
			w.sleep(2 * time.Second)
		}
		const oneShard, allShards = false, true
		expect := func(wide bool, items int, tenant string, conditions ...*api.Condition) {
			req := searchFor(api.Search_INSTANCES, append(conditions, textIs(api.FieldBusinessID, "P-7"))...)
			req.Tenant = tenant
			found := w.sendUntilAnswered(req, w.nodes...).GetFound()
			asked := len(found.Coverage.Position)
			w.must(asked > 1 == wide && len(found.Items) == items, "in %q, %v asked %d shards and found %d", tenant, conditions, asked, len(found.Items))
		}
		process := func(id string) *api.Condition { return textIs(api.FieldProcessID, id) }
		const leaf = "start -> wait\nwait: userTask; with userTask"
		deploy(api.DefaultTenant, "customs", leaf)
		deploy("acme", "invoice", leaf)
		deploy("acme", "order", "start -> c\nc: callActivity; call customs businessId P-7")
		deploy("acme", "customs", "start -> c\nc: callActivity; call stamp")
		deploy("acme", "stamp", leaf)
		w.sendUntilAnswered(startIn("acme", "order", "start", 1), w.nodes...)
		w.sleep(2 * time.Second)
		definition := func(id string) *api.Condition {
			return keyIs(api.FieldDefinitionKey, w.catalog().Versions(api.Qualify("acme", id))[0].Definition.Key)
		}

		expect(oneShard, 0, api.DefaultTenant)
		expect(oneShard, 0, api.DefaultTenant, process("customs"))
		expect(oneShard, 0, "", textIs(api.FieldTenant, api.DefaultTenant))
		expect(oneShard, 0, "acme", process("invoice"))
		expect(oneShard, 0, "acme", process("order"))
		expect(oneShard, 0, "acme", definition("invoice"))
		expect(allShards, 2, "")
		expect(allShards, 2, "acme")
		expect(allShards, 1, "acme", process("customs"))
		expect(allShards, 1, "acme", process("stamp"))
		expect(allShards, 1, "acme", definition("stamp"))

		deploy("acme", "stamp", "start -> c\nc: callActivity; call =next")
		expect(allShards, 0, "acme", process("invoice"))
		announced := w.catalog().StartEventsVersion()
		deploy("acme", "later", leaf)
		w.must(w.catalog().StartEventsVersion() == announced, "a process that a computed call may reach has needed a rollout")
		expect(allShards, 0, "acme", process("later"))
		expect(oneShard, 0, api.DefaultTenant)
	})
	require.Empty(t, w.failures)
}
