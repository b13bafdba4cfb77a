package process

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func calledBy(t *testing.T, model string, caller Caller) *harness {
	h := newHarness(t, sketch(t, model))
	h.must(func(r *Runner, _ *Instance, c Cause) (*Instance, []byte, *Refusal) {
		inst := h.blank()
		if caller.Instance != 0 {
			return inst, r.StartByCall(inst, testDefinition, c, caller, "", nil), nil
		}
		step, refusal := r.Start(inst, testDefinition, c, &api.Start{})
		return inst, step, refusal
	})
	return h
}

func TestOnlyTheCallsInTheOutermostParallelItemsSpread(t *testing.T) {
	const items = "; each x =[1]"
	member := Caller{Instance: testParent, CallTree: 7}
	for name, c := range map[string]struct {
		clauses  string
		caller   Caller
		callTree uint64
		inItem   bool
		items    int
	}{
		"a plain call":                 {callTree: testKey},
		"a member's call":              {caller: member, callTree: 7},
		"a sequential item":            {clauses: items + "; sequential", callTree: testKey},
		"a parallel item":              {clauses: items, inItem: true},
		"a member's item":              {clauses: items, caller: member, inItem: true},
		"an item with a deadline":      {clauses: items + "\nlate: boundaryEvent; on call; duration PT1S", callTree: testKey, items: 1},
		"an item with a reminder":      {clauses: items + "\nlate: boundaryEvent; on call; duration PT1S; non-interrupting", inItem: true},
		"an item below a deadline":     {clauses: items, caller: Caller{Instance: testParent, CallTree: 7, HasDeadline: true, Path: "12345678"}, callTree: 7, items: 2},
		"an item of a spread child":    {clauses: items, caller: Caller{Instance: testParent, InItem: true}, callTree: testKey, inItem: true, items: 1},
		"an item below a spread child": {clauses: items, caller: Caller{Instance: testParent, CallTree: 7, InItem: true}, callTree: 7, inItem: true, items: 1},
		"an item of version 1's child": {clauses: items, caller: Caller{Instance: testParent}, callTree: testKey, inItem: true, items: 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := calledBy(t, "call: callActivity; call q"+c.clauses+"\nstart -> call", c.caller)
			require.Equal(t, c.caller, h.restore(h.replayed.Snapshot()).Caller)
			w := h.waitAt("call")
			child, _, _ := h.runner.Call(h.live, w)
			require.Equal(t, []any{c.callTree, c.inItem, 8 * c.items}, []any{child.CallTree, child.InItem, len(child.Path)})
			require.Equal(t, c.callTree != 0, h.restore(h.live.Snapshot()).Wait(w.ID).InCallTree)
		})
	}
}

func TestAPathNamesTheParallelItemsAroundAWait(t *testing.T) {
	const model = `
outer: subProcess; each x =[1,2]
  inner: serviceTask; job work; each y =[1,2]
  late: boundaryEvent; on inner; signal late
  inner-start -> inner
start -> outer`
	for above, distinct := range map[string]int{"": 4, "12345678": 4, strings.Repeat("12345678", 3): 2} {
		h := calledBy(t, model, Caller{Instance: testParent, CallTree: testParent, Path: above})
		first := h.live.PathOf(h.waitAt("late"))
		require.Equal(t, above, first[:len(first)-8])
		paths := map[string]bool{}
		inFirst := 0
		for _, job := range h.jobs() {
			path, exists := h.live.PathOfKey(job.Key)
			require.True(t, exists)
			require.Equal(t, h.live.PathOf(job), path)
			paths[path] = true
			inFirst += int(bit(strings.HasPrefix(path, first)))
		}
		require.Len(t, paths, distinct)
		require.Equal(t, 2, inFirst)
		_, exists := h.live.PathOfKey(testChild)
		require.False(t, exists)
	}
}
