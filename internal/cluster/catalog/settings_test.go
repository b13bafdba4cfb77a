package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func foundWith(flags ...[]string) *record.Change {
	members := founders(len(flags), 1, layouts["no zones"])
	for i, member := range members {
		member.SharedFlags = flags[i]
	}
	return Found(7, members)
}

func (c *catalog) set(id string, flags ...string) {
	c.apply(&record.CatalogCommand{RequestId: id, Settings: api.SettingsIn(flags)})
}

func TestAClusterBeginsWithTheLongestOfItsFoundersFlags(t *testing.T) {
	m := new(Map).With(foundWith(
		[]string{"--retention=3s", "--dedup-window=1m", "--backup-keep=0s"}, []string{"--dedup-window=2m"}, []string{"--retention=1h", "--dedup-window=2m"}))
	require.Equal(t, []string{"--retention=168h0m0s", "--dedup-window=2m0s", "--backup-keep=0s"}, m.Settings().Flags())
	require.Equal(t, []string{"--retention=3s", "--dedup-window=1m0s"}, m.IgnoredFlags(m.Member(1)))
	require.Empty(t, m.IgnoredFlags(m.Member(2)))
}

func TestAnUpgradedClusterKeepsWhatAnyOfItsNodesKept(t *testing.T) {
	first := foundWith([]string{"--retention=2160h0m0s", "--dedup-window=1h0m0s"}, []string{"--retention=1h0m0s", "--dedup-window=48h0m0s"}, []string{"--retention=9000h0m0s"})
	first.Settings = nil
	first.Members[2].Gone = true
	first.Members[2].Draining = true
	c := newCatalog(t)
	c.machine.current = new(Map).With(first)
	require.Nil(t, c.machine.current.ShardSettings(), "the shards go on with those that they have")

	c.apply(&record.CatalogCommand{TermStart: &record.TermStart{}})
	c.apply(&record.CatalogCommand{Join: &record.Member{PeerAddress: first.Members[0].PeerAddress, SharedFlags: []string{"--retention=1s"}}})
	c.apply(&record.CatalogCommand{TermStart: &record.TermStart{}})
	require.Equal(t, []string{"--retention=2160h0m0s", "--dedup-window=48h0m0s", "--backup-keep=168h0m0s"}, c.Settings().Flags())
	update, _ := c.StartEvents(keys.Range{Last: keys.Slots - 1}, 0)
	require.Equal(t, c.Settings().GetRetention(), update.Settings.Retention)
	require.NotZero(t, update.CatalogVersion)
}

func TestAChangeOfSettingsReachesAllShardsAndTheAuditLog(t *testing.T) {
	c := newCatalog(t)
	before := c.ShardSettings().Version
	c.set("a", "--retention=1h")
	c.set("b", "--retention=2h", "--dedup-window=24h")
	c.set("a", "--retention=1h")
	require.Equal(t, []string{"--retention=2h0m0s", "--dedup-window=24h0m0s", "--backup-keep=168h0m0s"}, c.Settings().Flags(), "a repeat changes nothing")
	require.Greater(t, c.ShardSettings().Version, before)
	require.Equal(t, &record.Rollout{CatalogVersion: c.ShardSettings().Version, AllSlots: true}, c.rolloutOf(&record.CatalogCommand{Settings: new(api.Settings)}))
	c.Changes[2].LoggedAt = 1
	require.Equal(t, []string{"--retention=2h0m0s"}, c.AuditLog(0, nil).Entries[0].Subjects)

	c.recoverAt(1_800_000_000)
	require.Equal(t, c.Stamp(), c.ShardSettings().Version, "a shard may have settings that the catalog has lost")
}

func TestARestoredClusterKeepsNoLessThanItsBackup(t *testing.T) {
	c := newCatalog(t)
	c.set("a", "--retention=2160h", "--dedup-window=1m")
	earlier := foundWith([]string{"--retention=2160h0m0s", "--dedup-window=1m0s"})
	earlier.Settings = nil
	for name, old := range map[string]*Map{"of this version": c.Map, "of an earlier one": new(Map).With(earlier)} {
		first := foundWith([]string{"--retention=1h", "--dedup-window=1h"})
		Refound(first, "backup", old, []keys.Range{{Last: keys.Slots - 1}}, 1)
		restored := new(Map).With(first).With(old.ResourceChanges()...)
		require.Equal(t, []string{"--retention=2160h0m0s", "--dedup-window=1h0m0s", "--backup-keep=168h0m0s"}, restored.Settings().Flags(), name)
		require.GreaterOrEqual(t, restored.ShardSettings().Version, old.ShardSettings().GetVersion(), name)
	}
}
