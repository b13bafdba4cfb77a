package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// The storm has crashes, lost disks, splits, and views that are stalled and rebuilt.
func TestStatisticsEqualTheJournalsAfterFaultsAndSplits(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(max(1, *seedCount/50)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := simulate(t, drawMovingPlan(seed), logs(), func(w *world) {
				w.storm()
				w.compareStatistics()
				w.compareSignalsReach()
			})
			require.Empty(t, w.failures, "%s", w.plan)
		})
	}
}

// askAllShards repeats a search or a count until no shard is missing.
func (w *world) askAllShards(req *api.Request) (response *api.Response) {
	whole := w.eventually(time.Minute, func() bool {
		_, response = w.exchange(w.anyNode(), proto.CloneOf(req))
		return response != nil && response.Code == api.Code_OK && len(response.GetFound().GetCoverage().GetMissingShards())+len(response.GetCounts().GetCoverage().GetMissingShards()) == 0
	})
	w.must(whole, "a healthy cluster answers %v with %v", req, response)
	return response
}

func (w *world) allPages(op *api.Search) (items []*api.Item) {
	for {
		page := w.askAllShards(&api.Request{Op: &api.Request_Search{Search: op}}).GetFound()
		items = append(items, page.GetItems()...)
		op.From = page.GetNext()
		if op.From == nil {
			return items
		}
	}
}

// compareStatistics takes the runs from a search of elements, which replays every journal.
func (w *world) compareStatistics() {
	want := map[string]*api.Statistics{}
	count := func(in *api.View, element string, runs *api.Runs) {
		if want[in.Definition.ProcessId] == nil {
			want[in.Definition.ProcessId] = new(api.Statistics)
		}
		want[in.Definition.ProcessId].AddToGroup(0, element, runs)
	}
	run := func(state string, took int64) (one *api.Runs) {
		if state == "TERMINATED" {
			return &api.Runs{Terminated: 1}
		}
		one = new(api.Runs)
		one.AddCompleted(uint64(took))
		return one
	}
	for _, item := range w.allPages(&api.Search{Kind: api.Search_ELEMENTS, Limit: 1000}) {
		if item.EndedAt != 0 && item.Element.Type != "MULTI_INSTANCE_BODY" {
			count(item.Instance, item.Element.ElementId, run(item.State, item.EndedAt-item.Element.StartedAt))
		}
	}
	for _, item := range w.allPages(&api.Search{Kind: api.Search_INCIDENTS}) {
		count(item.Instance, item.Element.ElementId, &api.Runs{Incidents: 1})
		count(item.Instance, "", &api.Runs{Incidents: 1})
	}
	ended := w.allPages(&api.Search{ByEnd: true, NewestFirst: true, Limit: 17, Conditions: []*api.Condition{{Field: api.FieldEndDate, Operator: api.Condition_PRESENT}}})
	for n, item := range ended {
		in := item.Instance
		w.must(in.EndedAt <= ended[max(0, n-1)].Instance.EndedAt, "instance %d comes after one that ended earlier", in.InstanceKey)
		count(in, "", run(in.State.String(), in.EndedAt-in.StartedAt))
	}
	w.must(len(want) > 0, "no run has ended")
	for _, process := range slices.Sorted(maps.Keys(want)) {
		op := &api.Count{Statistics: &api.StatisticsQuery{ProcessId: process}}
		got := w.askAllShards(&api.Request{Op: &api.Request_Count{Count: op}}).GetCounts().GetStatistics().GetGroups()
		w.must(fmt.Sprint(got) == fmt.Sprint(want[process].Groups), "the statistics of %q are\n%v, and its journals have\n%v", process, got, want[process].Groups)
	}
}

func (w *world) compareSignalsReach() {
	reached := map[uint64][]uint64{}
	for _, item := range w.allPages(&api.Search{Limit: 1000}) {
		key := item.Instance.InstanceKey
		_, response := w.ask(&api.Request{Op: &api.Request_GetJournal{GetJournal: &api.GetJournal{InstanceKey: key, Limit: 10_000}}})
		for _, e := range response.GetJournal().GetEvents() {
			if e.Type == "SIGNAL_RECEIVED" && !slices.Contains(reached[e.Key], key) {
				reached[e.Key] = append(reached[e.Key], key)
			}
		}
	}
	for _, signal := range slices.Sorted(maps.Keys(reached)) {
		var found []uint64
		for _, item := range w.allPages(&api.Search{Limit: 5, Conditions: []*api.Condition{keyIs(api.FieldSignalKey, signal)}}) {
			found = append(found, item.Instance.InstanceKey)
		}
		w.must(slices.Equal(found, reached[signal]), "signal %d is in the journals of %v, and a search finds %v", signal, reached[signal], found)
	}
}
