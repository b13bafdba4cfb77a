package bench

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/security/login"
)

func testRun(t *testing.T) *run {
	return newRun(t.Context(), *testWorkload(), Config{Generators: 1, Progress: io.Discard})
}

// scriptedRun has one node, which answers with each status in turn and then with key 42.
func scriptedRun(t *testing.T, statuses ...int) *run {
	script := make(chan int, len(statuses))
	for _, status := range statuses {
		script <- status
	}
	close(script)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if status, more := <-script; more {
			w.WriteHeader(status)
		}
		_, _ = io.WriteString(w, `{"processInstanceKey":"42"}`)
	}))
	t.Cleanup(node.Close)
	r := testRun(t)
	r.endpoints = []endpoint{newRESTEndpoint(login.Login{}, node.URL)}
	return r
}

func TestStartOutcomes(t *testing.T) {
	for _, c := range []struct {
		name     string
		statuses []int
		key      int64
		figures  [2]int64 // Refused and timed out.
		wrong    int
	}{
		{"acknowledged", nil, 42, [2]int64{0, 0}, 0},
		{"a refusal is final", []int{503}, 0, [2]int64{1, 0}, 0},
		{"an unknown outcome is pursued through refusals", []int{504, 503}, 42, [2]int64{0, 1}, 0},
		{"a conflict is wrong", []int{409}, 0, [2]int64{1, 0}, 1},
	} {
		r := scriptedRun(t, c.statuses...)
		m := newMeter()
		key, _ := r.send(m, r.startRequest(item{travelling, 1}, time.Now().Add(-time.Second), false))
		r.pending.Wait()
		figures := m.Requests[kindStart].figures()
		require.Equal(t, c.key, key, c.name)
		require.Equal(t, c.figures, [2]int64{figures.Refused, figures.TimedOut}, c.name)
		require.Equal(t, c.wrong, r.wrongCount, c.name)
		require.GreaterOrEqual(t, max(figures.MaxMs, figures.RefusalP99Ms), 1000.0, "%s: latency runs from the planned time", c.name)
	}
}

func TestAStartInDoubtNeverEndsAsRefused(t *testing.T) {
	r := scriptedRun(t, 504, 503, 503)
	late := r.startRequest(item{travelling, 1}, time.Now().Add(-2*stallTimeout), false)
	attempt := late.attempt
	late.attempt = func(d endpoint) (int64, error) {
		_, err := attempt(d)
		if r.ctx.Err() != nil { // The run has given up, and the last attempt is refused.
			err = &client.Error{Code: client.CodeResourceExhausted, Outcome: client.Refused}
		}
		return 0, err
	}
	_, err := r.send(newMeter(), late)
	require.Equal(t, client.Unknown, client.OutcomeOf(err))
}

func TestDuplicateMustGetTheFirstAnswer(t *testing.T) {
	r := scriptedRun(t, 422, 503)
	m := newMeter()
	for i, c := range []struct {
		first      int64
		wrongSoFar int
	}{{42, 1}, {42, 1}, {42, 1}, {43, 2}} {
		r.duplicate(m, r.startRequest(item{travelling, 1}, time.Now(), false), r.endpoints[0], c.first)
		require.Equal(t, c.wrongSoFar, r.wrongCount, "duplicate %d", i)
	}
}

func TestForeignJobIsLeftAlone(t *testing.T) {
	r := scriptedRun(t)
	m := newMeter()
	r.work(m, client.Job{Type: bookCarrier, BusinessID: "KP-000001"}, time.Now(), func() {})
	require.Empty(t, m.Requests)
	require.EqualValues(t, 1, m.Counts[countForeignJobs])
}

func TestEarlyTimersAreWrong(t *testing.T) {
	r := testRun(t)
	m := newMeter()
	r.timerFired(m, item{travelling, 1}, 0)
	r.timerSeen(m, item{travelling, 1}, 0)
	require.Zero(t, r.wrongCount)
	r.timerFired(m, item{travelling, 1}, -time.Millisecond)
	r.timerSeen(m, item{stored, 1}, -90*time.Millisecond)
	require.Equal(t, 2, r.wrongCount)
	require.EqualValues(t, 2, newReport(Setting{}, m).TimerEarlyCount)
}

func TestCensusFindsLostSharedAndUnknownKeys(t *testing.T) {
	r := testRun(t)
	copy(r.newCohort(travelling, 5).keys, []int64{20, refused, 30, 30, 50})
	require.Equal(t, []int64{40}, r.crossOff([]int64{10, 20, 30, 40}, []int64{10}))
	require.Len(t, r.examples, 2)
	require.Contains(t, r.examples[0], "key 30 was given to another start")
	require.Contains(t, r.examples[1], "instance 50 was acknowledged, but no shard lists it")
}
