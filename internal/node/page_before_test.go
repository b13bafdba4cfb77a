package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEndedInstancesArePagedBackInTheOrderOfTheirEnds(t *testing.T) {
	m := newModeler(t)
	m.deploy("p", "work: serviceTask; job work\nstart -> work -> end")
	var started []string
	for range 11 {
		started = append(started, m.start(`"variables":{}`))
	}
	for n := range started { // They end in another order, some in the same millisecond.
		require.NoError(t, m.box.Pin(t.Context(), m.box.Now().Add(time.Duration(n%2)*time.Second)))
		m.call(204, "POST /v2/process-instances/%s/cancellation", started[n*4%11])
	}
	for _, order := range []string{"ASC", "DESC"} {
		turn := func(direction string, cursor any, limit int) ([]any, members) {
			found := m.call(200, `POST /v2/process-instances/search {"filter":{"state":"TERMINATED"},"sort":[{"field":"endDate","order":%q}],"page":{%q:%q,"limit":%d}}`,
				order, direction, cursor, limit)
			return found["items"].([]any), found["page"].(members)
		}
		want, page := turn("after", "", 10)
		require.Len(t, want, 10)
		_, page = turn("after", page["endCursor"], 3)
		for len(want) > 0 {
			var got []any
			require.NotNil(t, page["startCursor"])
			got, page = turn("before", page["startCursor"], 3)
			first := max(0, len(want)-3)
			require.Equal(t, want[first:], got)
			want = want[:first]
		}
		got, _ := turn("before", page["startCursor"], 3)
		require.Empty(t, got)
	}
}
