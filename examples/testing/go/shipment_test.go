package shipment

import (
	"testing"
	"time"

	"github.com/millrace-io/millrace/millracetest"
)

func TestAShipmentClosesAfterItsHoldAndItsReturnWindow(t *testing.T) {
	engine := millracetest.New(t)
	engine.DeployFiles("../../models/shipment.bpmn")
	engine.Stub("book-carrier", map[string]any{"customsRef": "C-1"})

	shipment := engine.Start("shipment", map[string]any{"port": "Oslo", "hold": "PT48H", "returnWindow": "P7D"})
	shipment.AssertWaitsAt("await-customs")
	engine.Publish("customs-cleared", "C-1", nil)

	engine.Advance(47 * time.Hour)
	shipment.AssertWaitsAt("hold")
	engine.Advance(time.Hour)
	shipment.AssertWaitsAt("return-window")
	engine.Advance(7 * 24 * time.Hour)

	shipment.AssertCompleted()
	shipment.AssertNotPassed("reroute")
}
