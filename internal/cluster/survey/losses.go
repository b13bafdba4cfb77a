package survey

import (
	"slices"

	"github.com/millrace-io/millrace/internal/cluster/catalog"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// lossRepair says what the repair of an accepted loss waits for. It returns nil if there is nothing to repair.
func lossRepair(m *catalog.Map, shards []*api.Shard, reports map[uint64]*wire.Report) *api.LossRepair {
	version := m.UnrepairedLoss()
	if version == 0 {
		return nil
	}
	repair := new(api.LossRepair)
	for _, shard := range shards {
		if m.HasUnrepairedLoss(keys.Range{First: keys.Slot(shard.FirstKey), Last: keys.Slot(shard.LastKey)}) {
			repair.LosingShards = append(repair.LosingShards, shard.Id)
		}
		if !slices.ContainsFunc(reports[shard.Leader].GetLeads(), func(lead *wire.Leadership) bool { return lead.Group == shard.Id && lead.LossReported >= version }) {
			repair.AwaitedShards = append(repair.AwaitedShards, shard.Id)
		}
	}
	return repair
}
