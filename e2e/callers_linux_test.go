package e2e

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var restlessCallers = flag.Int("restless-callers", 0, "how many callers never pause, in the test that needs a core and three minutes to itself")

// repeat has each caller send a request on a connection of its own, again and again, for as long as goOn says so of the last answer.
func (d endpoint) repeat(callers int, r request, goOn func(status int, body []byte) bool) {
	var all sync.WaitGroup
	var ids atomic.Int64
	for range callers {
		all.Go(func() {
			own := &http.Client{Transport: new(http.Transport)}
			defer own.CloseIdleConnections()
			for more := true; more; {
				req, _ := http.NewRequest(r.method, "http://"+d.address+r.path, strings.NewReader(r.body))
				req.Header.Set("Idempotency-Key", fmt.Sprintf("%p-%d", &ids, ids.Add(1)))
				req.Header.Set("Content-Type", "application/json")
				resp, err := own.Do(req)
				if err != nil {
					more = goOn(0, nil)
					continue
				}
				body, _ := io.ReadAll(resp.Body)
				_ = resp.Body.Close()
				more = goOn(resp.StatusCode, body)
			}
		})
	}
	all.Wait()
}

// loadStorm returns a node with so many instances, whose timers are all due at one moment at least ten seconds ahead.
// That moment is in the model, so a machine that is too slow for it begins again, on a new node and with a later one.
func loadStorm(t *testing.T, cores []int, timers int) (d endpoint, due time.Time, started [][]byte) {
	for lead := 45 * time.Second; ; lead *= 2 {
		c := launch(t, localcluster.Config{Nodes: 1, CPUs: cores, Flags: []string{"--memory", "4GiB"}})
		d = c.endpoint(0)
		due = time.Now().Add(lead)
		d.must(deployment(
			string(bpmntest.Sketch("nap", "doze: intermediateCatchEvent; date "+due.UTC().Format(time.RFC3339Nano)+"\nstart -> doze -> end")),
			string(bpmntest.Sketch("busy", "work: scriptTask; script n =count(for i in 1..3000 return i)\nstart -> work -> end"))))
		var mu sync.Mutex
		started = nil
		d.repeat(200, post(object{"processDefinitionId": "nap"}, "/v2/process-instances"), func(status int, body []byte) bool {
			mu.Lock()
			defer mu.Unlock()
			if status == http.StatusOK {
				started = append(started, body)
			}
			return len(started) < timers && time.Until(due) > 10*time.Second
		})
		if len(started) >= timers {
			return d, due, started
		}
		t.Logf("only %d instances were started for a storm in %s", len(started), lead)
		require.Less(t, lead, hangTimeout, "the test needs the whole storm")
		c.killAll()
	}
}

func TestAStormOfTimersIsOnTimeBesideCallersThatNeverPause(t *testing.T) {
	const timers = 120_000
	if *restlessCallers == 0 {
		t.Skip("this test needs -restless-callers, and runs in make soak")
	}
	cores := localcluster.AllowedCPUs()
	require.GreaterOrEqual(t, len(cores), 3, "the node needs one core, and the callers two")
	require.NoError(t, localcluster.PinSelf(cores[1:]))
	defer func() { require.NoError(t, localcluster.PinSelf(cores)) }()

	for name, flood := range map[string]struct {
		request
		// These are the statuses that must come, and the others that may.
		required, allowed []int
	}{
		"refused starts": {post(object{"processDefinitionId": "busy"}, "/v2/process-instances"), []int{http.StatusOK, http.StatusServiceUnavailable}, []int{http.StatusGatewayTimeout}},
		"reads":          {get("/v2/process-instances/12345"), []int{http.StatusNotFound}, []int{http.StatusServiceUnavailable}},
	} {
		t.Run(name, func(t *testing.T) {
			d, due, started := loadStorm(t, cores[:1], timers)
			time.Sleep(time.Until(due) - 8*time.Second)
			var mu sync.Mutex
			answers := map[int]int{}
			d.repeat(*restlessCallers, flood.request, func(status int, _ []byte) bool {
				mu.Lock()
				defer mu.Unlock()
				answers[status]++
				return time.Since(due) < 20*time.Second
			})
			t.Logf("the callers got these statuses, where 0 is no answer: %v", answers)
			statuses := slices.Sorted(maps.Keys(answers))
			require.Subset(t, statuses, flood.required)
			require.Subset(t, slices.Concat(flood.required, flood.allowed), statuses)

			var latest time.Duration
			for _, body := range started[len(started)-500:] { // The youngest fire last.
				events := d.journal(decode[rest.Started](t, string(body)).ProcessInstanceKey)
				end := slices.IndexFunc(events, func(e rest.Event) bool { return e.Type == "INSTANCE_COMPLETED" })
				require.GreaterOrEqual(t, end, 0, "a timer has not fired after 20 s")
				endedAt, err := time.Parse(time.RFC3339, string(events[end].Time))
				require.NoError(t, err)
				latest = max(latest, endedAt.Sub(due))
			}
			t.Logf("the last instance moved on after %s", latest)
			require.LessOrEqual(t, latest, 5*time.Second)
		})
	}
}
