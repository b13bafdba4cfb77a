package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

const toldOfCancellation = "check: userTask; with userTask; listen canceling tell\nstart -> check"

var cancelAtOnce = request((*Runner).Cancel, &api.Cancel{SkipListeners: true})

func TestAResentCancellationLeavesTheCancelingListenersTheirJobs(t *testing.T) {
	h, _ := started(t, toldOfCancellation, "")
	h.must(cancel)
	require.Len(t, h.jobs(), 1)
	_, refusal := h.do(cancel)
	require.Equal(t, api.Code_NOT_FOUND, refusal.Code)
	require.Len(t, h.jobs(), 1)
	h.must(cancelAtOnce)
	require.Equal(t, api.State_TERMINATED, h.live.State)
}

func TestAFirstCancellationCanSkipTheListeners(t *testing.T) {
	h, _ := started(t, toldOfCancellation, "")
	var types []string
	for _, e := range h.must(cancelAtOnce) {
		types = append(types, e.Type)
	}
	require.Equal(t, []string{"USER_TASK_CANCELED", "ELEMENT_TERMINATED", "INSTANCE_TERMINATED"}, types)
}
