package millracetest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/client"
)

// An Instance is a process instance under test. An assertion that fails prints its waits and its journal.
type Instance struct {
	Key    int64
	engine *Engine
}

// State reads the instance's state, variables and waits.
func (i *Instance) State() (state client.Instance) {
	i.engine.t.Helper()
	i.engine.do("read the instance", func(ctx context.Context) (err error) {
		state, err = i.engine.client.Instance(ctx, i.Key)
		return err
	})
	return state
}

// Journal reads the instance's whole history.
func (i *Instance) Journal() (events []client.Event) {
	i.engine.t.Helper()
	i.engine.do("read the journal", func(ctx context.Context) error {
		for from := int64(1); ; from = events[len(events)-1].Version + 1 {
			page, err := i.engine.client.Journal(ctx, i.Key, from, 0)
			if err != nil || len(page.Events) == 0 {
				return err
			}
			events = append(events, page.Events...)
		}
	})
	return events
}

// Path returns the ids of the elements that have completed, in that order. Interrupted ones are left out.
func (i *Instance) Path() (elementIDs []string) {
	i.engine.t.Helper()
	for _, event := range i.Journal() {
		if event.Type == "ELEMENT_COMPLETED" {
			elementIDs = append(elementIDs, event.ElementID)
		}
	}
	return elementIDs
}

// CompleteJob completes the open job at an element, for a test that takes one step at a time.
func (i *Instance) CompleteJob(elementID string, variables any) {
	i.engine.t.Helper()
	job := i.wait("JOB", elementID)
	i.engine.act("complete the job at "+elementID, func(ctx context.Context) error {
		return i.engine.client.CompleteJob(ctx, client.CompleteJobRequest{JobKey: job.Key, Variables: variables})
	})
}

// CompleteUserTask completes the open user task at an element.
func (i *Instance) CompleteUserTask(elementID string, variables any) {
	i.engine.t.Helper()
	task := i.wait("USER_TASK", elementID)
	i.engine.act("complete the user task at "+elementID, func(ctx context.Context) error {
		return i.engine.client.CompleteUserTask(ctx, client.CompleteUserTaskRequest{UserTaskKey: task.Key, Variables: variables})
	})
}

// Suspend suspends the instance. No token enters the elements with these ids until [Instance.Resume].
func (i *Instance) Suspend(holdBefore ...string) {
	i.engine.t.Helper()
	i.engine.act("suspend the instance", func(ctx context.Context) error {
		return i.engine.client.Suspend(ctx, client.SuspendRequest{InstanceKey: i.Key, HoldBefore: holdBefore})
	})
}

// Resume releases all that [Instance.Suspend] has held back.
func (i *Instance) Resume() {
	i.engine.t.Helper()
	i.engine.act("resume the instance", func(ctx context.Context) error {
		return i.engine.client.Resume(ctx, client.ResumeRequest{InstanceKey: i.Key})
	})
}

// AssertCompleted checks that the instance has run to its end.
func (i *Instance) AssertCompleted() {
	i.engine.t.Helper()
	if state := i.State().State; state != client.Completed {
		i.fail("it is %s, and should have completed", state)
	}
}

// AssertWaitsAt checks that the instance waits at each of these elements, and that none of them has an
// incident. It may wait at others too, such as their boundary events.
func (i *Instance) AssertWaitsAt(elementIDs ...string) {
	i.engine.t.Helper()
	waits := i.State().Waits
	for _, id := range elementIDs {
		if slices.ContainsFunc(waits, func(w client.Wait) bool { return w.ElementID == id && w.Kind == "INCIDENT" }) {
			i.fail("it has an incident at %s", id)
		}
		if !slices.ContainsFunc(waits, func(w client.Wait) bool { return w.ElementID == id }) {
			i.fail("it does not wait at %s", id)
		}
	}
}

// AssertIncident checks that an element has an open incident whose message contains some text.
func (i *Instance) AssertIncident(elementID, text string) {
	i.engine.t.Helper()
	if message := i.wait("INCIDENT", elementID).ErrorMessage; !strings.Contains(message, text) {
		i.fail("the incident at %s says %q, which does not contain %q", elementID, message, text)
	}
}

// AssertPassed checks that these elements have completed in this order. Others may lie between them.
func (i *Instance) AssertPassed(elementIDs ...string) {
	i.engine.t.Helper()
	path := i.Path()
	rest := path
	for _, id := range elementIDs {
		at := slices.Index(rest, id)
		if at < 0 {
			i.fail("its path is %v, which lacks %s of %v", path, id, elementIDs)
		}
		rest = rest[at+1:]
	}
}

// AssertNotPassed checks that none of these elements has completed.
func (i *Instance) AssertNotPassed(elementIDs ...string) {
	i.engine.t.Helper()
	path := i.Path()
	for _, id := range elementIDs {
		if slices.Contains(path, id) {
			i.fail("it has passed %s", id)
		}
	}
}

// AssertVariable checks that a variable of the instance has the same JSON value as want.
func (i *Instance) AssertVariable(name string, want any) {
	i.engine.t.Helper()
	var variables map[string]json.RawMessage
	if err := json.Unmarshal(i.State().Variables, &variables); err != nil {
		i.fail("its variables cannot be read: %v", err)
	}
	wanted, err := json.Marshal(want)
	if err != nil {
		i.fail("the value wanted for %s is not JSON: %v", name, err)
	}
	found, ok := variables[name]
	if !ok {
		i.fail("it has no variable %s", name)
	}
	if !reflect.DeepEqual(decode(found), decode(wanted)) {
		i.fail("its variable %s is %s, and should be %s", name, found, wanted)
	}
}

// decode takes valid JSON.
func decode(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return withPlainNumbers(value)
}

// withPlainNumbers makes equal numbers look alike. Whole ones keep every digit, and fractions have the precision of a test's float64.
func withPlainNumbers(value any) any {
	switch v := value.(type) {
	case []any:
		for i := range v {
			v[i] = withPlainNumbers(v[i])
		}
	case map[string]any:
		for name := range v {
			v[name] = withPlainNumbers(v[name])
		}
	case json.Number:
		if exact, ok := new(big.Rat).SetString(v.String()); ok && exact.IsInt() {
			return json.Number(exact.RatString())
		} else if rounded, err := v.Float64(); err == nil {
			return rounded
		}
	}
	return value
}

func (i *Instance) wait(kind, elementID string) client.Wait {
	i.engine.t.Helper()
	waits := i.State().Waits
	at := slices.IndexFunc(waits, func(w client.Wait) bool { return w.Kind == kind && w.ElementID == elementID })
	if at < 0 {
		i.fail("it has no open %s at %s", kind, elementID)
	}
	return waits[at]
}

// fail ends the test, and shows how the instance came to be where it is.
func (i *Instance) fail(format string, args ...any) {
	i.engine.t.Helper()
	state := i.State()
	var report strings.Builder
	fmt.Fprintf(&report, "instance %d of %s: %s\n", i.Key, state.Definition.ProcessID, fmt.Sprintf(format, args...))
	fmt.Fprintf(&report, "the time is %s\nvariables: %s\nwaits:\n", stamp(i.engine.Now()), state.Variables)
	for _, w := range state.Waits {
		fmt.Fprintf(&report, "  %s\n", words(w.Kind, w.ElementID, w.Name, w.CorrelationKey, stamp(w.DueAt), w.ErrorMessage))
	}
	report.WriteString("journal:\n")
	for _, e := range i.Journal() {
		fmt.Fprintf(&report, "  %3d %s\n", e.Version, words(stamp(e.Time), e.Type, e.ElementID, e.Name, e.CorrelationKey, stamp(e.DueAt), e.ErrorMessage, string(e.Variables)))
	}
	i.engine.t.Fatal(report.String())
}

func stamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339Nano)
}

// words joins the parts that are not empty.
func words(parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), " ")
}
