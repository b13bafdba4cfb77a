package view

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/view/hourly"
)

// A run is what a journal shows of one that has ended, or of an incident.
type run struct {
	process, element, outcome, size string
	endedAt, took                   int64
}

func (f *fixture) journal(key uint64) (events []*api.Event) {
	for {
		read := &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key, From: uint64(len(events) + 1)}}
		page := f.shard.Read(&api.Request{Op: read}, f.now).GetJournal().GetEvents()
		if len(page) == 0 {
			return events
		}
		events = append(events, page...)
	}
}

// runsIn reads journals as a client would. The runs of one element must end in the order in which they began.
func (f *fixture) runsIn(instances ...uint64) (runs []run) {
	for _, key := range instances {
		process := f.instance(key).GetSummary().GetDefinition().GetProcessId()
		began := map[string][]int64{}
		variables := struct{ Size json.RawMessage }{}
		for _, e := range f.journal(key) {
			if len(e.Variables) > 0 {
				require.NoError(f.t, json.Unmarshal(e.Variables, &variables))
			}
			subject, outcome, _ := strings.Cut(e.Type, "_")
			r := run{process, e.ElementId, outcome, cmp.Or(string(variables.Size), "null"), e.Time, 0}
			switch {
			case e.Type == "INSTANCE_STARTED":
				began[""] = []int64{e.Time}
				began[e.ElementId] = []int64{e.Time}
			case e.Type == "ELEMENT_ACTIVATED":
				began[e.ElementId] = append(began[e.ElementId], e.Time)
			case e.Type == "INCIDENT_RAISED":
				ofInstance := r
				ofInstance.element = ""
				runs = append(runs, r, ofInstance)
			case (subject == "ELEMENT" || subject == "INSTANCE") && (outcome == "COMPLETED" || outcome == "TERMINATED"):
				r.took = e.Time - began[e.ElementId][0]
				began[e.ElementId] = began[e.ElementId][1:]
				runs = append(runs, r)
			}
		}
	}
	return runs
}

func (f *fixture) readStatistics(q *api.StatisticsQuery) *api.Statistics {
	read := f.ReadStatistics(&api.Count{Statistics: q}, f.now)
	for !f.StatisticsReflect(f.shard.LastChange()) || read.AwaitsIndex() {
		f.Advance()
	}
	for {
		if response := read.Step(); response != nil {
			require.Equal(f.t, f.shard.LastChange(), response.GetCounts().Coverage.Position[0].Change)
			return response.GetCounts().Statistics
		}
	}
}

func (f *fixture) requireStatistics(runs []run, q *api.StatisticsQuery) {
	want := new(api.Statistics)
	for _, r := range runs {
		begins := r.endedAt / hour * hour
		inTime := begins+hour > max(q.From, f.now-retention) && (q.To == 0 || begins < q.To)
		isOfElement := r.element == q.ElementId || q.ElementId == "" && q.GroupBy == api.StatisticsQuery_ELEMENT
		if r.process != q.ProcessId || !inTime || !isOfElement || q.Value != "" && q.Value != r.size {
			continue
		}
		one := &api.Runs{Terminated: uint64(once(r.outcome == "TERMINATED")), Incidents: uint64(once(r.outcome == "RAISED"))}
		if r.outcome == "COMPLETED" {
			one.AddCompleted(uint64(r.took))
		}
		want.AddToGroup([]int64{0, begins, 1, 0}[q.GroupBy], []string{r.element, "", "", r.size}[q.GroupBy], one)
	}
	require.Equal(f.t, fmt.Sprint(want.Groups), fmt.Sprint(f.readStatistics(q).Groups), "%v", q)
}

func (w *walk) compareStatistics() {
	runs := w.runsIn(w.started...)
	moment := w.now - w.rand.Int64N(retention)
	queries := []*api.StatisticsQuery{
		{ProcessId: "order"}, {ProcessId: "parcel", From: moment}, {ProcessId: "parcel", To: moment},
		{ProcessId: "parcel", ElementId: "label", GroupBy: api.StatisticsQuery_HOUR}, {ProcessId: "order", GroupBy: api.StatisticsQuery_VERSION},
	}
	if len(w.shard.ProcessSettings().GetIndexes()) > 0 {
		queries = append(queries, &api.StatisticsQuery{ProcessId: "order", Variable: "size", Value: "7"},
			&api.StatisticsQuery{ProcessId: "order", ElementId: "pack", Variable: "size", GroupBy: api.StatisticsQuery_VALUE})
	}
	for _, q := range queries {
		q.From = max(q.From, w.now-retention+hour) // The oldest hour can have runs whose journals are gone.
		w.requireStatistics(runs, q)
	}
}

// Both instances have snapshots, which lack the times at which their elements began. One journal takes several slices to replay.
func TestLongAndWideInstancesAreCountedOnce(t *testing.T) {
	const loop, wide, items = 3, 4, 300
	f := newFixture(t)
	f.deploy(loop, "order", bpmntest.Sketch("order", "pack: serviceTask; job pack\nstart -> pack -> pack"))
	f.deploy(wide, "pallet", bpmntest.Sketch("pallet", fmt.Sprintf("box: serviceTask; job box; each n =for i in 1..%d return i\nstart -> box -> end", items)))
	f.setIndex(1, true)
	instances := []uint64{f.start(loop, "long", `{}`), f.start(wide, "wide", `{}`)}
	for n := range items {
		f.pass(int64(1 + n*n))
		f.setVariables(instances[0], fmt.Sprintf(`{"size":%d,"ballast":"%s"}`, n%7, strings.Repeat("x", 12_000)))
		f.complete(f.jobs(instances[0])[0])
		f.complete(f.jobs(instances[1])[0])
		switch n % 50 {
		case 10, 40:
			f.settle()
			f.Rebuild()
		case 12, 20, 23:
			f.reopen()
		}
		if n%50 != 21 && n%50 != 22 {
			f.Advance()
		}
		if n%50 == 19 || n%50 == 49 {
			runs := f.runsIn(instances...)
			f.requireStatistics(runs, &api.StatisticsQuery{ProcessId: "pallet"})
			f.requireStatistics(runs, &api.StatisticsQuery{ProcessId: "order", ElementId: "pack", Variable: "size", GroupBy: api.StatisticsQuery_VALUE})
		}
	}
	require.EqualValues(t, items, f.readStatistics(&api.StatisticsQuery{ProcessId: "pallet", ElementId: "box"}).Total.Completed)
}

func (f *fixture) rowsOfStatistics() (rows int) {
	f.store.Scan([]byte{store.Local | store.Ordered | 2}, nil, func(_, _ []byte) bool {
		rows++
		return true
	})
	return rows
}

var startsBySize = &api.StatisticsQuery{ProcessId: "order", ElementId: "start", Variable: "size", GroupBy: api.StatisticsQuery_VALUE}

func TestOnlySoManyValuesAreCountedApartAndOnlyForTheRetention(t *testing.T) {
	const values = 4 * hourly.MaxValues
	f := newFixture(t)
	f.setIndex(1, true)
	f.start(order, "long", fmt.Sprintf(`{"size":"%s"}`, strings.Repeat("x", api.MaxGroupedValue)))
	for n := range values {
		f.start(order, fmt.Sprint(n), fmt.Sprintf(`{"size":%d.0}`, n))
	}
	f.settle()
	bySize := f.readStatistics(startsBySize)
	require.Len(t, bySize.Groups, hourly.MaxValues)
	require.EqualValues(t, 1+values-hourly.MaxValues, bySize.Others().Completed)
	require.Equal(t, hourly.MaxValues+2, f.rowsOfStatistics())
	for value, isKnown := range map[string]bool{"3": true, "1000": false} {
		one := f.readStatistics(&api.StatisticsQuery{ProcessId: "order", Variable: "size", Value: value})
		require.Equal(t, !isKnown, one.Partial)
		require.EqualValues(t, once(isKnown), one.Total.Completed)
	}
	f.pass(retention + hour)
	f.settle()
	require.Zero(t, f.rowsOfStatistics())
	require.True(t, f.Idle())
}

func TestAnErasedInstanceLeavesTheStatistics(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newFixture(t)
		f.setIndex(1, true)
		f.start(order, "stays", `{"size":1}`)
		key := f.start(order, "goes", `{"size":"private"}`)
		f.cancel(key)
		require.Len(t, f.readStatistics(startsBySize).Groups, 2)
		f.must(f.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}}))
		if restarts {
			f.reopen()
		}
		for !f.Idle() {
			f.Advance()
		}
		groups := f.readStatistics(startsBySize).Groups
		require.Len(t, groups, 1)
		require.Equal(t, "1", groups[0].Text)
	}
}

func TestANewLeaderHurriesTheRecountThatItOwes(t *testing.T) {
	f := newFixture(t)
	f.setIndex(1, true)
	key := f.start(order, "goes", `{"size":"private"}`)
	f.cancel(key)
	f.settle()
	require.Equal(t, f.StatisticsGeneration(), f.HurryRecount())
	f.must(f.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: key}}}))
	f.FollowStatistics()
	owed := f.HurryRecount()
	require.Less(t, f.StatisticsGeneration(), owed)
	f.settle()
	require.Equal(t, owed, f.StatisticsGeneration())
	require.Empty(t, f.readStatistics(startsBySize).Groups)
}

func TestARunCountsForTheDefinitionInWhichItEnded(t *testing.T) {
	f := newFixture(t)
	const later = 3
	f.deploy(later, "later", bpmntest.Sketch("later", "pack: serviceTask; job pack\nstart -> pack -> end"))
	key := f.start(order, "", `{}`)
	f.pass(20)
	require.Empty(t, f.migrate(key, later, "pack").Detail)
	f.pass(30)
	f.complete(f.jobs(key)[0])
	for range 2 {
		f.requireStatistics([]run{{process: "order", element: "start", outcome: "COMPLETED", endedAt: epoch}}, &api.StatisticsQuery{ProcessId: "order"})
		f.requireStatistics([]run{{process: "later", element: "pack", outcome: "COMPLETED", endedAt: f.now, took: 50}}, &api.StatisticsQuery{ProcessId: "later", ElementId: "pack"})
		f.Rebuild()
		f.settle()
	}
}

// BenchmarkAWeekOfStatistics reads a shard that has had 200 values of a variable in each hour of a week. The
// estimate is what the reads are charged, and they get a quarter of the shard's time.
func BenchmarkAWeekOfStatistics(b *testing.B) {
	const hours, values = 7 * 24, 200
	f := newFixture(b)
	f.commit(&record.Command{Settings: &record.Settings{Retention: hours * hour}})
	f.setIndex(1, true)
	var started []uint64
	for n := range hours * values * 3 {
		f.now += hour / values / 3
		started = append(started, f.start(order, fmt.Sprint(n), fmt.Sprintf(`{"size":%d}`, n%values)))
		if jobs := f.jobs(started[max(0, n-n*n%997)]); len(jobs) > 0 {
			f.complete(jobs[0])
		}
		if n%values == 0 {
			f.Advance()
		}
	}
	f.settle()
	f.checkpoint()
	f.checkpoint()
	for name, q := range map[string]*api.StatisticsQuery{
		"by element": {}, "of one value": {Variable: "size", Value: "7"},
		"by value": {ElementId: "pack", Variable: "size", GroupBy: api.StatisticsQuery_VALUE},
	} {
		b.Run(name, func(b *testing.B) {
			var cost time.Duration
			for b.Loop() {
				read := f.ReadStatistics(&api.Count{Statistics: q}, f.now)
				for done := false; !done; cost += read.Cost() {
					done = read.Step() != nil
				}
			}
			b.ReportMetric(float64(cost)/float64(b.N), "estimated-ns/op")
		})
	}
	b.Run("recount", func(b *testing.B) {
		for b.Loop() {
			f.statistics.beginRecount()
			f.settle()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(started)), "ns/instance")
	})
}

func TestARecountGoesOnWhereListingTheInstancesTakesAWholeSlice(t *testing.T) {
	const instances = 300
	f := newFixture(t)
	for n := range instances {
		f.start(order, fmt.Sprint(n), fmt.Sprintf(`{"ballast":"%s"}`, strings.Repeat("x", 3000)))
	}
	f.Rebuild()
	for slices := 0; f.Rebuilding(); slices++ {
		require.Less(t, slices, 50)
		f.Advance()
	}
	require.EqualValues(t, instances, f.readStatistics(&api.StatisticsQuery{ElementId: "start"}).Total.Completed)
}

func TestARunCountsFromTheEndOfItsHold(t *testing.T) {
	for _, fromSnapshot := range []bool{false, true} {
		f := newFixture(t)
		const held = 77
		f.deploy(held, "held", bpmntest.Sketch("held", "book: serviceTask; job book\npack: serviceTask; job pack\nstart -> book -> pack -> end"))
		suspend := func(req *api.Suspend) { f.must(f.command(&api.Request{Op: &api.Request_Suspend{Suspend: req}})) }
		resumed := f.start(held, "", `{}`)
		canceled := f.start(held, "", `{}`)
		for _, key := range []uint64{resumed, canceled} {
			job := f.jobs(key)[0]
			suspend(&api.Suspend{InstanceKey: key, HoldBefore: []string{"pack"}})
			f.complete(job)
		}
		f.pass(3000)
		f.cancel(canceled)
		suspend(&api.Suspend{InstanceKey: resumed, Resume: true})
		f.pass(0)
		if fromSnapshot {
			f.lengthen(resumed)
			f.reopen()
		}
		f.pass(500)
		f.complete(f.jobs(resumed)[0])
		runs := f.readStatistics(&api.StatisticsQuery{ProcessId: "held", ElementId: "pack"}).Total
		require.EqualValues(t, []uint64{1, 0}, []uint64{runs.Completed, runs.Terminated})
		require.InDelta(t, 500, runs.Percentile(50), 100)
	}
}
