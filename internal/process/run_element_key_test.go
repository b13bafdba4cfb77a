package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestWaitingElementKeepsOneKeyByWhichItCanBeChanged(t *testing.T) {
	for _, element := range []string{"intermediateCatchEvent; duration P9D", "intermediateCatchEvent; signal go", `receiveTask; message paid ="k"`} {
		h, _ := started(t, "wait: "+element+"; output x =assert(x, x = null)\nship: serviceTask; job ship\nstart -> wait -> ship", "")
		key := h.live.Describe().Waits[0].ElementInstanceKey
		require.NotZero(t, key)

		h.must(request((*Runner).SetVariables, &api.SetVariables{ScopeKey: key, Local: true, Variables: []byte(`{"x":1}`)}))
		h.must(end(h.live.waits[0], nil))
		incident := h.live.Describe().Waits[0]
		require.Equal(t, []any{"INCIDENT", key}, []any{incident.Kind, incident.ElementInstanceKey})

		h.must(request((*Runner).Modify, &api.Modify{Terminate: []*api.Termination{{ElementInstanceKey: key}}, Activate: []*api.Activation{{ElementId: "ship"}}}))
		records, err := h.live.History(api.Search_ELEMENTS, [][]byte{h.journal})
		require.NoError(t, err)
		states := map[uint64]string{}
		for _, record := range records {
			states[record.Item.Element.Key] = record.Item.State
		}
		require.Len(t, states, 3)
		require.NotContains(t, states, uint64(0))
		require.Equal(t, "TERMINATED", states[key])
	}
}
