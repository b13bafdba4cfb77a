package process

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

func packedIfLarge(doc []byte) variables.Packed {
	if packed, ok := variables.Pack(nil, doc); ok {
		return packed
	}
	return variables.Plain(doc)
}

// A packedReplica takes each of a harness's inputs with its variables packed, and must not differ in anything else.
type packedReplica struct {
	inst    *Instance
	journal []byte
	// packedJobs counts the jobs that it has described without unpacking.
	packedJobs int
}

func (p *packedReplica) check(h *harness, in input, c Cause, step []byte, events []*api.Event, work int) {
	if p == nil {
		return
	}
	r := h.otherRunner()
	for _, e := range events {
		if packed, ok := variables.Pack(nil, e.Variables); ok {
			r.UsePacked(e.Variables, packed)
			break
		}
	}
	inst, own, refusal := in(r, p.inst, c)
	require.Nil(h.t, refusal)
	unpacked, err := Unpacked(testKey, own)
	require.NoError(h.t, err)
	require.True(h.t, bytes.Equal(step, unpacked), "packing has changed a step")
	require.InDelta(h.t, len(step), len(own)+inst.TakeSaving(), float64(2*len(events)+2), "only the lengths of lengths may differ")
	require.Equal(h.t, work, r.Work())
	shown, err := inst.Events(own, events[0].Version)
	require.NoError(h.t, err)
	require.True(h.t, proto.Equal(&api.Journal{Events: events}, &api.Journal{Events: shown}), "packing has changed the events")
	p.journal = append(p.journal, own...)
	p.inst = inst
	require.Equal(h.t, smallValues(h.live), smallValues(inst))
	if h.steps%4 == 1 && len(p.journal) < 16<<10 {
		p.inst = h.blank()
		require.NoError(h.t, p.inst.Replay(p.journal))
	}
	for w := range h.live.Waits() {
		if w.Kind == JobWait && len(h.live.waits) < 16 {
			job := p.inst.PackedJob(w.Key, nil)
			p.packedJobs += min(1, job.Document().Saved())
			require.NoError(h.t, job.Unpack())
			require.True(h.t, proto.Equal(h.live.Job(w.Key, nil), job), "packing has changed a job")
		}
	}
	require.True(h.t, bytes.Equal(h.live.Snapshot(), p.inst.Snapshot()), "packing has changed the state")
	require.Equal(h.t, h.live.Weight(), p.inst.Weight())
}

func smallValues(inst *Instance) (all []string) {
	for milestone, value := range inst.SmallValues("a", 100) {
		all = append(all, fmt.Sprint(milestone, string(value)))
	}
	return all
}

func TestRandomModelsHandOutPackedJobs(t *testing.T) {
	short.Skip(t)
	packedJobs := 0
	for seed := range uint64(60) {
		packedJobs += wander(t, seed).packed.packedJobs
	}
	require.Greater(t, packedJobs, 5)
}
