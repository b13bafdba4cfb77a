package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAWatcherGetsNoEventOfAnotherHistory(t *testing.T) {
	for _, restores := range []bool{true, false} {
		c := newLosingCluster(t, takesNotes)
		key := c.must("r", "k1", start("p", "", nil))
		c.settle()
		watch := func(key, from, history uint64) *api.Response {
			op := &api.GetJournal{InstanceKey: key, From: from, History: history, Await: &api.Await{Timeout: 1}}
			return c.shards[0].Read(&api.Request{Op: &api.Request_GetJournal{GetJournal: op}}, c.now)
		}
		scan := func(ids ...string) {
			for _, id := range ids {
				c.acknowledged(id, &api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: key, Variables: []byte(`{"at":"` + id + `"}`)}}})
			}
		}
		for round := range 2 {
			var seen *api.Journal
			lost := func() {
				scan("lost")
				seen = watch(key, 1, 0).GetJournal()
			}
			if restores {
				r := c.forget(1, lost)
				r.Config.Generation = uint32(round + 1)
				r.Reload()
			} else {
				c.lose(1, lost)
			}
			scan("first"+string(rune('a'+round)), "second"+string(rune('a'+round)))
			anew := watch(key, 1, seen.History).GetJournal()
			require.Greater(t, anew.JournalVersion, seen.JournalVersion)
			require.Equal(t, api.Code_INVALID_STATE, watch(key, seen.JournalVersion+1, seen.History).Code)
			require.Len(t, watch(key, anew.JournalVersion, anew.History).GetJournal().GetEvents(), 1)
		}
		later := c.must("later", "k1", start("p", "", nil))
		require.Equal(t, api.Code_OK, watch(later, 2, 0).Code, "an instance that began afterwards has only one history")
	}
}
