package process

import (
	"cmp"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// checkHistory holds the records of each kind to the instance's events and to its present state.
func (h *harness) checkHistory() {
	events, err := h.live.Events(h.journal, 1)
	require.NoError(h.t, err)
	times := func(types ...string) (n int) {
		for _, eventType := range types {
			n += count(events, eventType)
		}
		return n
	}
	history := func(kind api.Search_Kind) ([]*Record, map[string]int) {
		records, err := h.live.History(kind, [][]byte{h.journal})
		require.NoError(h.t, err)
		states := map[string]int{}
		for i, record := range records {
			states[record.Item.GetState()]++
			require.True(h.t, i == 0 || cmp.Or(cmp.Compare(records[i-1].Rank, record.Rank), cmp.Compare(records[i-1].Name, record.Name)) < 0, "a cursor could not tell two records apart")
		}
		return records, states
	}

	elements, states := history(api.Search_ELEMENTS)
	require.Equal(h.t, len(h.live.tokens), states["ACTIVE"])
	require.Equal(h.t, times("ELEMENT_COMPLETED", "MULTI_INSTANCE_COMPLETED"), states["COMPLETED"])
	require.Equal(h.t, times("ELEMENT_TERMINATED", "MULTI_INSTANCE_TERMINATED"), states["TERMINATED"])
	for _, record := range elements {
		require.Equal(h.t, events[record.Rank-1].Time, record.Item.Element.StartedAt)
	}
	scopes, _ := history(api.Search_VARIABLES)
	require.Len(h.t, scopes, len(elements)+1)
	require.False(h.t, slices.ContainsFunc(scopes, func(r *Record) bool { return !r.HasOwner() || r.Owner.Version() != r.Rank }))

	incidents, states := history(api.Search_INCIDENTS)
	require.Len(h.t, incidents, times("INCIDENT_RAISED"))
	require.Equal(h.t, h.live.incidents, states["ACTIVE"])
	require.Equal(h.t, len(incidents)+times("INSTANCE_MIGRATED") > 0, h.live.IsIrregular())

	tasks, states := history(api.Search_USER_TASKS)
	require.Equal(h.t, []int{times("USER_TASK_COMPLETED"), times("USER_TASK_CANCELED")}, []int{states["COMPLETED"], states["CANCELED"]})
	require.Len(h.t, tasks, states["COMPLETED"]+states["CANCELED"]+h.live.Count(UserTaskWait))

	jobs, states := history(api.Search_JOBS)
	require.Len(h.t, jobs, times("JOB_CREATED"))
	require.Equal(h.t, []int{h.live.Count(JobWait), times("JOB_COMPLETED")}, []int{states["CREATED"], states["COMPLETED"]})

	subscriptions, states := history(api.Search_MESSAGE_SUBSCRIPTIONS)
	require.Len(h.t, subscriptions, times("MESSAGE_WAIT_OPENED"))
	require.Equal(h.t, h.live.Count(MessageWait), states["CREATED"])

	correlations, _ := history(api.Search_CORRELATIONS)
	published := slices.DeleteFunc(slices.Clone(events), func(e *api.Event) bool { return e.Type != "MESSAGE_RECEIVED" || e.Key == 0 })
	require.Len(h.t, correlations, len(published))
	history(api.Search_SEQUENCE_FLOWS)
}
