package process

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/api"
	"github.com/millrace-io/millrace/internal/variables"
)

type dice struct{ *rand.Rand }

func (d dice) pick(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d dice) variable() string { return d.pick("a", "b", "c", "d") }

func (d dice) document() (doc []byte) {
	for _, name := range []string{"a", "b", "c", "d", `e"`} {
		if d.IntN(3) == 0 {
			value := d.pick(`1`, `"x"`, `"new"`, `"PT1S"`, `true`, `false`, `null`, `{"b":2}`, `"`+strings.Repeat("long", 300)+`"`)
			doc = variables.Append(doc, []byte(name), []byte(value))
		}
	}
	return doc
}

func (d dice) mappings(kinds ...string) (properties string) {
	for _, kind := range kinds {
		for d.IntN(4) == 0 {
			properties += fmt.Sprintf("; %s %s%s =%s", kind, d.variable(), d.pick("", ".b"), d.pick("1", d.variable(), "assert(a, a != null)"))
		}
	}
	return properties
}

// trigger takes a name that no other event of the same task or gateway has.
func (d dice) trigger(name string) string {
	return d.pick("duration PT1S", "duration =c", "message "+name+" k", "message =b =a", "signal "+name, "signal =a")
}

// model returns a sketch of any shape: it may loop, fork without end and deadlock.
func (d dice) model() string {
	var lines []string
	size := 2 + d.IntN(6)
	anywhere := func() string { return fmt.Sprint("n", d.IntN(size)) }
	add := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	add("start -> n0")
	for i := range size {
		id := fmt.Sprint("n", i)
		kind := d.pick("serviceTask; job j", "serviceTask; job =b", "receiveTask; message x k", "scriptTask; script a =b",
			"intermediateCatchEvent; "+d.trigger("x"), "exclusiveGateway", "parallelGateway", "eventBasedGateway")
		if strings.HasSuffix(kind, "Gateway") {
			add("%s: %s", id, kind)
		} else {
			add("%s: %s%s", id, kind, d.mappings("input", "output"))
		}
		for j, name := range []string{"y", "z"} {
			switch {
			case kind == "exclusiveGateway":
				add("%s -> %s if =%s", id, anywhere(), d.pick("a = 1", "b != 1", "d"))
			case kind == "eventBasedGateway":
				add("%s%s: intermediateCatchEvent; %s%s", id, name, d.trigger(name), d.mappings("output"))
				add("%s -> %[1]s%s -> %s", id, name, anywhere())
			case j == 0 && i+1 < size:
				add("%s -> n%d", id, i+1)
			case d.IntN(5) == 0:
				add("%s -> %s", id, anywhere())
			}
			if strings.Contains(kind, "Task") && d.IntN(3) == 0 {
				add("%s%s: boundaryEvent; on %[1]s; %[3]s%s%s", id, name, d.trigger(name), d.pick("", "; non-interrupting"), d.mappings("output"))
				add("%s%s -> %s", id, name, anywhere())
			}
		}
	}
	return strings.Join(lines, "\n")
}

func (d dice) input(inst *Instance) input {
	// Recent keys, so that most are in use and some are stale or of the wrong kind.
	key, doc := max(testKey, inst.lastKey-d.Uint64N(4)), d.document()
	switch n := d.IntN(100); {
	case n < 40 && len(inst.waits) > 0:
		return end(inst.waits[d.IntN(len(inst.waits))], doc)
	case n < 55:
		return request((*Runner).ResolveIncident, &api.ResolveIncident{IncidentKey: key})
	case n < 65:
		return request((*Runner).Send, &api.SendMessage{Name: d.pick("x", "y", "z"), Variables: doc})
	case n < 70:
		return request((*Runner).SetVariables, &api.SetVariables{ScopeKey: testKey, Variables: doc})
	case n < 80:
		return request((*Runner).SetVariables, &api.SetVariables{ScopeKey: key, Variables: doc, Local: d.IntN(2) == 0})
	case n < 88:
		return request((*Runner).FailJob, &api.FailJob{JobKey: key, Retries: d.Int32N(3) - 1, RetryBackOff: d.Int64N(3) - 1, Variables: doc})
	case n < 91:
		return request((*Runner).ThrowError, &api.ThrowError{JobKey: key, ErrorCode: "E", Variables: doc})
	case n < 95:
		return request((*Runner).UpdateJob, &api.UpdateJob{JobKey: key, Retries: d.Int32N(3)})
	case n < 99:
		return request((*Runner).CompleteJob, &api.CompleteJob{JobKey: key, Variables: doc})
	}
	return cancel
}

// wander runs random inputs on a random model. The harness does the checking.
func wander(t testing.TB, seed uint64) *harness {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	h := newHarness(t, sketch(t, d.model()))
	h.start(d.document())
	for i := 0; i < 80 && h.live.Version < 3000; i++ {
		h.now += d.Int64N(2000)
		h.do(d.input(h.live))
	}
	return h
}

func FuzzRandomModels(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		h := wander(t, seed)
		whole := h.blank()
		require.NoError(t, whole.Replay(h.journal))
		require.Equal(t, h.live.Snapshot(), whole.Snapshot())
	})
}

// FuzzReplay gives the decoders damaged journals and snapshots.
func FuzzReplay(f *testing.F) {
	var runs []*harness
	for seed := range uint64(16) {
		h := wander(f, seed)
		runs = append(runs, h)
		f.Add(uint8(seed), h.journal)
		f.Add(uint8(seed), h.live.Snapshot())
	}
	f.Fuzz(func(t *testing.T, run uint8, data []byte) {
		h := runs[int(run)%len(runs)]
		if restored, err := Restore(testKey, h.live.Model, data); err == nil {
			restored.Describe()
			restored.Snapshot()
		}
		for range Receipts(testKey, data) {
		}
		definition, definitionErr := DefinitionOf(data)
		inst := h.blank()
		events, eventsErr := inst.Events(data, 1)
		if err := inst.Replay(data); err != nil || len(data) == 0 {
			return
		}
		require.NoError(t, eventsErr)
		require.NoError(t, definitionErr)
		require.Equal(t, inst.DefinitionKey, definition)
		require.Len(t, events, int(inst.Version))
		inst.Describe()
		inst.Snapshot()
	})
}
