package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

var (
	watchers     = flag.Int("watchers", 100, "how many streams watch one node, each of an instance of its own")
	scansPerSec  = flag.Int("watched-writes", 100, "how many writes a second go to their instances")
	watchedPhase = flag.Duration("watched-phase", time.Second, "how long the writes go on before and after each upset")
)

// A watcher reads server-sent events as a browser does.
type watcher struct {
	key    rest.Key
	lastID string
	// arrivals has the time at which each of the events came.
	events     []rest.Event
	arrivals   []time.Time
	reconnects int
}

// stream reads until the connection ends, and reports whether the instance has.
func (w *watcher) stream(ctx context.Context, url string, seen func()) (hasEnded bool) {
	req, _ := http.NewRequestWithContext(ctx, "GET", url, nil)
	req.Header.Set("Accept", "text/event-stream")
	req.Header.Set("Last-Event-ID", w.lastID)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	id := ""
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		var event rest.Event
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "id":
			id = value
		case field == "data" && id != "" && json.Unmarshal([]byte(value), &event) == nil:
			w.events = append(w.events, event)
			w.arrivals = append(w.arrivals, time.Now())
			w.lastID = id
			id = ""
			seen()
		case field == "event" && value == "end":
			return true
		}
	}
	return resp.StatusCode == http.StatusNoContent
}

func inParallel(count int, do func(n int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	for range 32 {
		all.Go(func() {
			for n := int(next.Add(1)); n <= count; n = int(next.Add(1)) {
				do(n - 1)
			}
		})
	}
	all.Wait()
}

// It logs two delays, because a commit lies between an event's time and the acknowledgement of its write.
func TestWatchersSeeEveryEventOnceThroughAFailoverAndASplit(t *testing.T) {
	t.Parallel()
	c := launch(t, localcluster.Config{Nodes: 3, Spares: 2, Flags: []string{"--max-connections", fmt.Sprint(*watchers + 1000)}})
	d := c.endpoint(0)
	d.must(deployment(orderModel))
	all := make([]watcher, *watchers)
	var watching, connected sync.WaitGroup
	inParallel(len(all), func(n int) {
		w := &all[n]
		businessID := fmt.Sprint("parcel-", n)
		body := object{"processDefinitionId": "order", "businessId": businessID, "variables": object{"ref": businessID, "queue": "q"}}
		w.key = answer[rest.Started](d, post(body, "/v2/process-instances")).ProcessInstanceKey
		url := fmt.Sprintf("http://%s/api/v1/instances/%d/journal", d.address, w.key)
		if n%2 == 1 {
			url = fmt.Sprintf("http://%s/api/v1/journal?businessId=%s", d.address, businessID)
		}
		connected.Add(1)
		seen := sync.OnceFunc(connected.Done)
		watching.Go(func() {
			for ; t.Context().Err() == nil && !w.stream(t.Context(), url, seen); w.reconnects++ {
				time.Sleep(100 * time.Millisecond)
			}
		})
	})
	connected.Wait()

	var scans atomic.Int64
	var acknowledged sync.Map
	type phase struct {
		name        string
		from, until time.Time
	}
	var phases []phase
	during := func(name string, upset func()) {
		from := time.Now()
		var isOver atomic.Bool
		var writes sync.WaitGroup
		writes.Go(func() {
			for n := 0; !isOver.Load(); n++ {
				time.Sleep(time.Until(from.Add(time.Duration(n) * time.Second / time.Duration(*scansPerSec))))
				scan := scans.Add(1)
				writes.Go(func() {
					r := write("PUT", object{"variables": object{"at": scan}}, "/v2/element-instances/%d/variables", all[int(scan)*7919%len(all)].key)
					d.must(r)
					acknowledged.Store(r.id, time.Now())
				})
			}
		})
		upset()
		time.Sleep(*watchedPhase)
		isOver.Store(true)
		writes.Wait()
		phases = append(phases, phase{name, from, time.Now()})
	}
	during("calm", func() {})
	during("failover", c.Nodes[1].Kill)
	c.revive(c.Nodes[1])
	shards := len(d.cluster().Shards)
	during("split", func() {
		_, err := c.Grow(2)
		require.NoError(t, err)
		require.Greater(t, len(c.awaitBalance(0, 5).Shards), shards)
	})
	inParallel(len(all), func(n int) { d.must(post(nil, "/v2/process-instances/%d/cancellation", all[n].key)) })
	watching.Wait()

	inParallel(len(all), func(n int) { require.Equal(t, d.journal(all[n].key), all[n].events) })
	reconnects := 0
	for _, w := range all {
		reconnects += w.reconnects
	}
	t.Logf("%d watchers connected again %d times", len(all), reconnects)
	for series := range strings.Lines(d.must(get("/metrics")).body) {
		if strings.HasPrefix(series, "millrace_request_failures_total") && !strings.HasSuffix(series, " 0\n") {
			t.Log(strings.TrimSpace(series))
		}
	}
	for _, p := range phases {
		var sinceEvent, sinceAck []time.Duration
		for _, w := range all {
			for n, e := range w.events {
				at, _ := time.Parse(time.RFC3339, string(e.Time))
				if ack, isScan := acknowledged.Load(string(e.RequestID)); isScan && at.After(p.from) && at.Before(p.until) {
					sinceEvent = append(sinceEvent, w.arrivals[n].Sub(at))
					sinceAck = append(sinceAck, w.arrivals[n].Sub(ack.(time.Time)))
				}
			}
		}
		require.NotEmpty(t, sinceEvent, p.name)
		t.Logf("%s: %d events in %s; since their time %s; since their acknowledgement %s",
			p.name, len(sinceEvent), p.until.Sub(p.from).Round(time.Second), spreadOf(sinceEvent), spreadOf(sinceAck))
	}
}

func spreadOf(delays []time.Duration) string {
	slices.Sort(delays)
	at := func(percent int) time.Duration {
		return delays[(len(delays)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %s, p99 %s, at most %s", at(50), at(99), at(100))
}
