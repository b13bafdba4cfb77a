package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// withClocks runs a script on a cluster that is ready and has the process "nap". The checker does not judge the run,
// because it allows only one wrong clock.
func withClocks(t *testing.T, size int, script func(*world)) {
	t.Parallel()
	w := simulate(t, reliablePlan(*firstSeed, size), logs(), func(w *world) {
		w.awaitReady()
		w.deploy(sketched("nap", "doze: intermediateCatchEvent; duration PT1S\nstart -> doze -> end"))
		script(w)
	})
	require.Empty(t, w.failures)
}

func (w *world) setClockErrors(d time.Duration) {
	for _, n := range w.nodes {
		n.clockError = d
	}
}

func startNap() *api.Request {
	return &api.Request{Op: &api.Request_Start{Start: &api.Start{ProcessId: "nap"}}}
}

// napsOnTime reports whether the timers of some new instances fire within their bound.
func (w *world) napsOnTime() bool {
	var naps []uint64
	for range 12 {
		naps = append(naps, w.command(startNap()).Key)
	}
	w.sleep(6 * time.Second)
	for _, key := range naps {
		response := w.command(&api.Request{Op: &api.Request_GetInstance{GetInstance: &api.GetInstance{InstanceKey: key}}})
		if response.GetInstance().GetSummary().GetState() == api.State_ACTIVE {
			return false
		}
	}
	return true
}

func TestAShortJumpOfAllClocksDoesNotStopTimers(t *testing.T) {
	for name, size := range map[string]int{"one node": 1, "three nodes": 3} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, size, func(w *world) {
				w.setClockErrors(365 * 24 * time.Hour)
				w.sleep(time.Second)
				all(w, make([]int, 12), func(int) { w.exchange(w.anyNode(), startNap()) })
				w.setClockErrors(0)
				w.sleep(time.Second)
				w.must(w.napsOnTime(), "timers have stopped")
			})
		})
	}
}

// A node that boots cannot tell a wrong clock from a long outage.
func TestALoneNodeThatBootedWithItsClockAhead(t *testing.T) {
	var onTime bool
	withClocks(t, 1, func(w *world) {
		n := w.nodes[0]
		n.kill()
		n.clockError = time.Hour
		n.revive()
		w.command(startNap())
		n.clockError = 0
		w.sleep(2 * time.Second)
		health, _ := n.health()
		w.must(strings.Contains(health.Trouble, "ahead of the clocks"), "the node's trouble is %q", health.Trouble)
		onTime = w.napsOnTime()
		w.sleep(64 * time.Minute) // Meanwhile the time runs on at a sixteenth of its speed, which keeps the inputs in order.
		w.must(w.napsOnTime(), "timers are late even after the clock has caught up")
	})
	knownissue.Expect(t, "lasting-clock-jump", "new timers wait for an hour", func(t testing.TB) { require.True(t, onTime, "new timers wait for an hour") })
}

// This fails if a shard's time follows its clock back.
func TestASignalReachesALateWaitThroughACorrectionOfTheClock(t *testing.T) {
	withClocks(t, 1, func(w *world) {
		w.deploy(sketched("hearer", "go: receiveTask; message go =box\nhear: intermediateCatchEvent; signal news\nstart -> go -> hear"))
		n := w.nodes[0]
		n.kill()
		n.clockError = time.Hour
		n.revive()
		key := w.command(startAt("hearer", "id", "box")).Key
		w.command(&api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: key}}})
		w.command(&api.Request{Op: &api.Request_SendMessage{SendMessage: &api.SendMessage{InstanceKey: key, Name: "go"}}})
		n.clockError = 0
		w.sleep(2 * time.Second)
		w.command(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "news"}}})
		w.command(&api.Request{Op: &api.Request_Suspend{Suspend: &api.Suspend{InstanceKey: key, Resume: true}}})
		w.sleep(time.Second)
		w.must(len(w.eventsOf(key, "SIGNAL_RECEIVED")) == 1, "the wait has missed a signal that was sent after its cause")
	})
}

func TestAWrongClockDoesNotMakeALiveMessageReadExpired(t *testing.T) {
	withClocks(t, 3, func(w *world) {
		wrong := w.nodes[0]
		wrong.kill()
		wrong.clockError = time.Hour
		wrong.revive()
		w.awaitReady()
		var messages []uint64
		for range 24 {
			publish := &api.Publish{Name: "m", CorrelationKey: w.fresh("key"), TimeToLive: (30 * time.Minute).Milliseconds()}
			messages = append(messages, w.command(&api.Request{Op: &api.Request_Publish{Publish: publish}}).Key)
		}
		w.nodes[1].kill()
		answers := 0
		all(w, messages, func(key uint64) {
			for range 40 {
				w.sleep(250 * time.Millisecond)
				_, response := w.exchange(w.nodes[2], &api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: key}}})
				if status := response.GetMessage(); status != nil {
					answers++
					w.must(status.State == api.MessageStatus_BUFFERED, "a message with 30 minutes to live is %s", status.State)
				}
			}
		})
		w.must(answers > 0, "no read was answered")
	})
}

func TestExpressionsGoByTheAgreedTime(t *testing.T) {
	withClocks(t, 3, func(w *world) {
		w.nodes[0].clockError = 72 * time.Hour
		for _, n := range w.nodes {
			_, response := w.exchange(n, &api.Request{Op: &api.Request_EvaluateExpression{EvaluateExpression: &api.EvaluateExpression{Expression: "=today()"}}})
			today := string(response.GetExpressionResult().GetValue())
			w.must(today == w.trueTime().UTC().Format(`"2006-01-02"`), "%s says that today is %s", n, today)
		}
	})
}
