package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

func TestASearchBySignalGoesOnToTheChildrenOnlyOfARootThatMayHaveAny(t *testing.T) {
	const caller = 3
	f := newFixture(t)
	f.deploy(caller, "caller", bpmntest.Sketch("caller", "pack: serviceTask; job pack\ncall: callActivity; call order\nstart -> pack -> call -> end"))
	f.start(order, "alone", `{}`)
	f.start(caller, "caller", `{}`)
	f.settle()
	for id, want := range map[string]bool{"alone": false, "caller": true} {
		conditions := []*api.Condition{is(api.FieldBusinessID, id), is(api.FieldSignalKey, uint64(7))}
		page := f.page(&api.Search{Conditions: conditions, WithoutChildren: true, Limit: 1})
		require.Equal(t, want, page.MayHaveChildren, id)
		require.Empty(t, page.Items)
	}
}

func TestASearchBySignalReflectsItsPosition(t *testing.T) {
	const ship = 3
	f := newFixture(t)
	f.deploy(ship, "ship", bpmntest.Sketch("ship", "open: intermediateCatchEvent; signal open\nsail: serviceTask; job sail\nstart -> open -> sail"))
	key := f.start(ship, "", `{}`)
	before := f.coverage(f.shard.LastChange()).Position
	signal := f.must(f.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "open"}}}))
	f.commit(&record.Command{Work: &record.Work{Deliveries: 256}})
	after := f.coverage(f.shard.LastChange()).Position
	f.setVariables(key, `{"port":"Oslo"}`)
	f.settle()

	reached := []*api.Condition{is(api.FieldSignalKey, signal)}
	require.Empty(t, f.page(&api.Search{Conditions: reached, AsOf: before, Limit: 1}).Items)
	require.Len(t, f.page(&api.Search{Conditions: reached, AsOf: after, Limit: 1}).Items, 1)
}

func TestASignalIsKnownForAsLongAsTheInstancesThatItReached(t *testing.T) {
	const ship = 3
	f := newFixture(t)
	f.deploy(ship, "ship", bpmntest.Sketch("ship", "open: intermediateCatchEvent; signal open\nsail: serviceTask; job sail\nstart -> open -> sail"))
	key := f.start(ship, "", `{}`)
	signal := f.must(f.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "open"}}}))
	f.commit(&record.Command{Work: &record.Work{Deliveries: 256}})
	f.start(ship, "", `{}`)
	passRetention := func() {
		f.pass(retention + 2*hour)
		f.start(order, "", `{}`)
		f.settle()
	}
	for n := range 4 {
		passRetention()
		if n == 2 {
			f.restore() // The statistics are counted anew.
			f.settle()
		}
		require.Equal(t, []uint64{key}, instancesOf(f.find(api.Search_INSTANCES, is(api.FieldSignalKey, signal))), n)
	}
	f.cancel(key)
	passRetention()
	require.Empty(t, f.statistics.serving.PagesReached(signal, 0, 1))
}
