package millracetest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/millracetest"
)

// publishBriefly publishes a message without a time to live, and returns its state.
func publishBriefly(t *testing.T, engine *millracetest.Engine, name, id string) string {
	key, err := engine.Client().Publish(t.Context(), client.PublishRequest{Name: name, CorrelationKey: "a", RequestID: id})
	require.NoError(t, err)
	engine.Settle()
	status, err := engine.Client().MessageStatus(t.Context(), key)
	require.NoError(t, err)
	return status.State
}

func TestAMessageWithoutATimeToLiveReachesOnlyTheWaitsBeforeIt(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("order", `
		pack: serviceTask; job pack
		paid: receiveTask; message paid ="a"
		start -> pack -> paid -> end`))
	order := engine.Start("order", nil)
	require.Equal(t, "EXPIRED", publishBriefly(t, engine, "paid", "1"))
	order.CompleteJob("pack", nil)
	order.AssertWaitsAt("paid")

	require.Equal(t, "DELIVERED", publishBriefly(t, engine, "paid", "1"), "a repeat renews it")
	order.AssertCompleted()
}

// Such a publication is logged twice, and the second time renews it.
func TestAMessageWithoutATimeToLiveReachesNoWaitThatATimerOpensLater(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("order", `
		nap: intermediateCatchEvent; duration PT0.001S
		paid: receiveTask; message paid ="a"
		start -> nap -> paid -> end`))
	order := engine.Start("order", nil)
	require.Equal(t, "EXPIRED", publishBriefly(t, engine, "paid", "1"))
	engine.Advance(time.Millisecond)
	order.AssertWaitsAt("paid")

	require.Equal(t, "DELIVERED", publishBriefly(t, engine, "paid", "2"))
	order.AssertCompleted()
}

func TestAMessageWithoutATimeToLiveStartsNothingLater(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("case", `
		opened: startEvent; message open ="a"
		handle: serviceTask; job handle
		opened -> handle -> end`))
	require.Equal(t, "DELIVERED", publishBriefly(t, engine, "open", "1"))
	require.Equal(t, "EXPIRED", publishBriefly(t, engine, "open", "2"))
	engine.Instances("case")[0].CompleteJob("handle", nil)
	require.Len(t, engine.Instances("case"), 1)

	require.Equal(t, "DELIVERED", publishBriefly(t, engine, "open", "3"))
	require.Len(t, engine.Instances("case"), 2)
}

func TestTheJobsOfOneMomentComeOldestFirst(t *testing.T) {
	engine := millracetest.New(t)
	engine.Deploy(sketch("order", "pack: serviceTask; job pack\nstart -> pack -> end"))
	var started, served []int64
	for range 20 {
		started = append(started, engine.Start("order", nil).Key)
	}
	jobs, err := engine.Client().ActivateJobs(t.Context(), client.ActivateJobsRequest{Type: "pack", Timeout: time.Minute, MaxJobs: 20})
	require.NoError(t, err)
	for _, job := range jobs {
		served = append(served, job.InstanceKey)
	}
	require.Equal(t, started, served)
}
