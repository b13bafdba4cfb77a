package process

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// shipmentSteps are the five steps of one shipment of the main workload.
type shipmentSteps struct {
	model                    *bpmn.Process
	runner                   *Runner
	start, booking, clearing []byte
}

func newShipmentSteps(t testing.TB, padding int) *shipmentSteps {
	return &shipmentSteps{
		model: shipment(t), runner: NewRunner(quietHost{}),
		start: fmt.Appendf(nil, `{"sender":"%s","recipient":"%[1]s","contents":"%[1]s","port":"port-017","hold":"PT2S","returnWindow":"PT2S"}`,
			strings.Repeat("x", padding)),
		booking:  []byte(`{"customsRef":"0123456789abcdef"}`),
		clearing: fmt.Appendf(nil, `{"clearance":"%s"}`, strings.Repeat("y", padding)),
	}
}

const carriedKey = 0x12345 << 45

func (c *shipmentSteps) carry(journal []byte) (*Instance, []byte) {
	const requestID = "0123456789abcdef"
	r := c.runner
	job := api.CompleteJob{JobKey: carriedKey + 2, Variables: c.booking}
	inst := New(carriedKey, c.model)
	step, _ := r.Start(inst, testDefinition, Cause{Time: epoch, RequestID: requestID}, &api.Start{BusinessId: "KP0000012345", Variables: c.start})
	journal = append(journal, step...)
	step, _ = r.CompleteJob(inst, Cause{Time: epoch + 10, RequestID: requestID, DedupRecord: DedupRecord{job.JobKey, 1 << 60}}, &job)
	journal = append(journal, step...)
	w := inst.waits[1]
	journal = append(journal, r.Correlate(inst, Cause{Time: epoch + 1000, RequestID: requestID}, w.ID, Message{0x54321 << 45, w.Name, w.CorrelationKey, c.clearing, ""})...)
	for len(inst.waits) > 0 {
		journal = append(journal, r.FireTimer(inst, Cause{Time: inst.waits[0].DueAt}, inst.waits[0].ID)...)
	}
	return inst, journal
}

// TestStoredFormat fails when the bytes change. Stored journals outlive releases,
// so that calls for a new formatVersion, and for a decoder of the old one.
func TestStoredFormat(t *testing.T) {
	inst, journal := newShipmentSteps(t, 1).carry(nil)
	datadriven.RunTest(t, "testdata/format", func(_ *testing.T, d *datadriven.TestData) string {
		if d.Cmd == "journal" {
			return hex.Dump(journal)
		}
		return hex.Dump(inst.Snapshot())
	})
}

func TestTruncationIsNoticed(t *testing.T) {
	c := newShipmentSteps(t, 1)
	inst, journal := c.carry(nil)
	wholeSteps := 0
	for n := 1; n <= len(journal); n++ {
		if New(carriedKey, c.model).Replay(journal[:n]) == nil {
			wholeSteps++
		}
	}
	require.Equal(t, 5, wholeSteps)
	snapshot := inst.Snapshot()
	for n := range snapshot {
		_, err := Restore(carriedKey, c.model, snapshot[:n])
		require.ErrorIs(t, err, errCorrupt)
	}
}

// The harness checks that replay offsets are right, and this that they are made and spare the fold.
func TestAReplayOffsetSkipsWhatIsOver(t *testing.T) {
	c := newShipmentSteps(t, 1)
	inst := New(carriedKey, c.model)
	step, _ := c.runner.Start(inst, testDefinition, Cause{Time: epoch}, &api.Start{Variables: c.start})
	journal := slices.Clone(step)
	step, _ = c.runner.CompleteJob(inst, Cause{Time: epoch}, &api.CompleteJob{JobKey: carriedKey + 2, Variables: c.booking})
	stepAt := len(journal)
	journal = append(journal, step...)
	replayOffset, ok := inst.AppendReplayOffset(nil, journal, stepAt)
	require.True(t, ok)

	journal[stepAt-1] = 0xFF // The job's creation no longer decodes.
	require.ErrorIs(t, New(carriedKey, c.model).Replay(journal), errCorrupt)
	resumed := New(carriedKey, c.model)
	require.NoError(t, resumed.Resume(journal, replayOffset))
	require.Equal(t, inst.Snapshot(), resumed.Snapshot())
	require.ErrorIs(t, New(carriedKey, c.model).Resume(journal, replayOffset[:len(replayOffset)-1]), errCorrupt)
}

func BenchmarkShipment(b *testing.B) {
	c := newShipmentSteps(b, 100)
	_, journal := c.carry(nil)
	b.Run("run", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			c.carry(journal[:0])
		}
		b.ReportMetric(float64(len(journal)), "journal-bytes")
		b.ReportMetric(float64(len(c.start)+len(c.booking)+len(c.clearing)), "variable-bytes")
	})
	b.Run("fold", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if err := New(carriedKey, c.model).Replay(journal); err != nil {
				b.Fatal(err)
			}
		}
	})
}
