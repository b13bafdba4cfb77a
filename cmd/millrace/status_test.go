package main

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

func TestTheWarningAboutAZoneSaysWhatItsLossWouldCost(t *testing.T) {
	const quarter = math.MaxInt64 / 4
	c := rest.Cluster{Shards: []rest.Shard{{ID: 1, LastKey: quarter}, {ID: 2, FirstKey: quarter + 1, LastKey: math.MaxInt64}}}
	var text strings.Builder
	describeZoneRisks(&text, c)
	require.Empty(t, text.String())

	c.ZoneRisks = []rest.ZoneRisk{{Zone: "west", Shards: []uint64{2}, Catalog: true}}
	describeZoneRisks(&text, c)
	require.Contains(t, text.String(), `the loss of zone "west" would stop 1 of 2 shards and the catalog, and so 75% of the keys`)
	require.Contains(t, text.String(), "would lose the writes that only it has")
}
