package replay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// BenchmarkShipment replays a whole shipment from the bytes of its journal's page, without the network.
func BenchmarkShipment(b *testing.B) {
	shipment := &api.Resource{Name: "shipment.bpmn", Content: models.Shipment}
	e := newEngine(b, shipment)
	key := e.start("shipment", "KP-1", `{"customsRef": "C-1", "port": "Hull", "hold": "PT1H", "returnWindow": "P14D"}`)
	require.True(b, e.endAt(key, "book-carrier", `{"carrier": "Tern"}`))
	require.True(b, e.endAt(key, "await-customs", `{"cleared": true}`))
	e.jump(time.Hour)
	e.jump(14 * 24 * time.Hour)
	require.Empty(b, e.waits(key))
	page := e.must("GET", fmt.Sprintf("/api/v1/instances/%d/journal", key), "")

	source := e.source()
	c := e.config(shipment)
	recorded := &library{source: source}
	root := Instance{Key: uint64(key)}
	require.NoError(b, source.identify(b.Context(), &root))
	_, err := recorded.file(b.Context(), root.DefinitionKey, false)
	require.NoError(b, err)
	source.Call = func(context.Context, string, string, []byte) ([]byte, error) { return page, nil }
	b.ReportAllocs()
	for b.Loop() {
		if f, _, err := c.judge(b.Context(), recorded, new(root)); f != nil || err != nil {
			b.Fatal(f, err)
		}
	}
}
