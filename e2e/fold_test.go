package e2e

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A folding is an instance as docs/events.md says to read it from its journal. It
// shares no code with the engine.
type folding struct {
	state     string
	variables map[string]json.RawMessage
	waits     []wait
	inbox     []rest.Event
}

type wait struct {
	kind, element, name, correlationKey string
	key                                 rest.Key
	dueAt                               rest.Time
}

var (
	// attachedTo is all that folding needs to know of orderModel.
	attachedTo = map[string]string{"recalled": "pay"}
	opens      = map[string]string{
		"JOB_CREATED": "JOB", "TIMER_SCHEDULED": "TIMER", "JOB_BACKOFF_STARTED": "TIMER", "JOB_RETRIED": "JOB",
		"MESSAGE_WAIT_OPENED": "MESSAGE", "SIGNAL_WAIT_OPENED": "SIGNAL", "INCIDENT_RAISED": "INCIDENT",
	}
)

func newWait(kind, element string, s rest.Subject) wait {
	if kind == "JOB" {
		s.Name = "" // A retry does not repeat the type.
	}
	return wait{kind, element, s.Name, s.CorrelationKey, s.Key, s.DueAt}
}

func (f *folding) apply(t *testing.T, e rest.Event) {
	switch e.Type {
	case "INSTANCE_COMPLETED", "INSTANCE_TERMINATED":
		f.state = strings.TrimPrefix(e.Type, "INSTANCE_")
	case "MESSAGE_RECEIVED":
		if e.ElementID == "" {
			f.inbox = append(f.inbox, e)
		}
	case "MESSAGE_CONSUMED":
		at := slices.IndexFunc(f.inbox, func(m rest.Event) bool { return m.Name == e.Name })
		e.Variables = f.inbox[at].Variables
		f.inbox = slices.Delete(f.inbox, at, at+1)
	case "ELEMENT_COMPLETED", "ELEMENT_TERMINATED", "JOB_FAILED", "JOB_ERROR_THROWN", "JOB_RETRIED", "INCIDENT_RESOLVED":
		if attachedTo[e.ElementID] == "" {
			f.waits = slices.DeleteFunc(f.waits, func(w wait) bool { return w.element == e.ElementID || attachedTo[w.element] == e.ElementID })
		}
	}
	if kind := opens[e.Type]; kind != "" {
		f.waits = append(f.waits, newWait(kind, e.ElementID, e.Subject))
	}
	if len(e.Variables) > 0 && !e.Local {
		maps.Copy(f.variables, decode[map[string]json.RawMessage](t, string(e.Variables)))
	}
}

// requireFolds compares an instance that is at rest with its journal, and returns that.
func requireFolds(d endpoint, key rest.Key) []rest.Event {
	t := d.t
	stored := d.instance(key)
	journal := d.journal(key)
	t.Helper()
	f := folding{state: "ACTIVE", variables: map[string]json.RawMessage{}}
	for i, e := range journal {
		require.EqualValues(t, i+1, e.Version)
		f.apply(t, e)
	}
	var waits []wait
	for _, w := range stored.Waits {
		waits = append(waits, newWait(w.Kind, w.ElementID, w.Subject))
	}
	require.EqualValues(t, len(journal), stored.JournalVersion)
	require.Equal(t, f.state, stored.State)
	require.Equal(t, f.variables, decode[map[string]json.RawMessage](t, string(stored.Variables)))
	require.ElementsMatch(t, f.waits, waits, "%+v", journal)
	require.Equal(t, stored.View, read[rest.View](d, "/v2/process-instances/%d?minVersion=%d", key, len(journal)))
	return journal
}

// fates each bring a new order to rest in another state.
var fates = map[string]func(d endpoint, key rest.Key, o order){
	"unpacked": func(endpoint, rest.Key, order) {},
	"unpaid":   func(d endpoint, key rest.Key, _ order) { d.pack(key) },
	"closed":   endpoint.finish,
	"backing-off": func(d endpoint, key rest.Key, _ order) {
		failure := object{"retries": 1, "retryBackOff": 3_600_000, "variables": object{"tried": 1}}
		d.must(post(failure, "/v2/jobs/%d/failure", d.waitOf(key, "JOB").Key))
	},
	"retried": func(d endpoint, key rest.Key, _ order) {
		d.must(post(object{"retries": 1}, "/v2/jobs/%d/failure", d.waitOf(key, "JOB").Key))
	},
	"recalled": func(d endpoint, key rest.Key, o order) {
		d.pack(key)
		signal := post(object{"signalName": "recall-" + o.ref, "variables": object{"batch": []int{7}}}, "/v2/signals/broadcast")
		d.must(signal)
		await(d.t, "the signal has arrived", func() bool { return causedBy(d.journal(key), signal.id) > 0 })
	},
	"prepaid": func(d endpoint, key rest.Key, _ order) {
		d.must(post(object{"name": "paid", "variables": object{"price": 1.5, "hold": "PT1H"}}, "/api/v1/instances/%d/messages", key))
		d.must(write("PUT", object{"variables": object{"price": 99}}, "/v2/element-instances/%d/variables", key))
		d.pack(key)
		require.Contains(d.t, string(d.instance(key).Variables), `"total":4.5`)
	},
	"unpriced": func(d endpoint, key rest.Key, o order) {
		d.pack(key)
		d.must(o.payment(nil))
		d.waitOf(key, "INCIDENT")
	},
	"cancelled": func(d endpoint, key rest.Key, _ order) {
		d.pack(key)
		d.must(post(nil, "/v2/process-instances/%d/cancellation", key))
	},
}

func TestFoldingAJournalGivesTheStoredState(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	journals := map[rest.Key][]rest.Event{}
	for name, fate := range fates {
		d := c.endpoint(len(journals))
		o := order{ref: name}
		key := d.start(o)
		fate(d, key, o)
		journals[key] = requireFolds(d, key)
	}
	// Each node in turn is away, so that other replicas answer, and from their disks.
	for i, n := range c.Nodes {
		require.NoError(t, n.Stop())
		for key, journal := range journals {
			require.Equal(t, journal, requireFolds(c.endpoint(i+1), key))
		}
		c.revive(n)
	}
}
