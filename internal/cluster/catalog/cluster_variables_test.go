package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestShardsGetTheClusterVariablesAfterOtherSettingsAndInANewEra(t *testing.T) {
	m := new(Map).With(founding(), &record.Change{ClusterVariable: &api.SetClusterVariable{Name: "limit", Global: true, Value: []byte("5")}})
	for _, change := range []*record.Change{{Index: &api.IndexVariable{ProcessId: "p", Variable: "v"}}, {Era: 2}} {
		before := m.Stamp()
		m = m.With(change)
		update, _ := m.StartEvents(keys.Range{Last: keys.Slots - 1}, before)
		require.Greater(t, update.ProcessSettings.Version, before)
		require.Len(t, update.ProcessSettings.ClusterVariables, 1)
	}
}
