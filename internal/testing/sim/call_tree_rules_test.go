package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// These rules are those of "Calls and start events" in docs/guarantees.md, for a run
// that has come to rest.

type violationList []string

func (c *violationList) unless(ok bool, format string, args ...any) {
	if !ok {
		*c = append(*c, fmt.Sprintf(format, args...))
	}
}

func eventsOf(in *record.Instance, kind string) []record.Event {
	return without(in.Events, func(e record.Event) bool { return e.Type != kind })
}

func judgeCallTrees(instances []*record.Instance, silentFrom record.Time) (c violationList) {
	children := map[record.Key][]*record.Instance{}
	echoes := map[string]int{}
	for _, in := range instances {
		for _, e := range eventsOf(in, "CALL_RECEIVED") {
			children[e.Key] = append(children[e.Key], in)
		}
		for _, e := range eventsOf(in, record.SignalReceived) {
			echoes[e.RequestID]++
		}
	}
	for _, in := range instances {
		last := in.Events[len(in.Events)-1].Type
		c.unless(last == record.InstanceCompleted || last == record.InstanceTerminated, "%s %d is left behind after %s", in.Process, in.Key, last)
		c.judgeCalls(in, children[in.Key])
		if in.Process == "household" {
			var chores []*record.Instance
			for _, errand := range children[in.Key] {
				chores = append(chores, children[errand.Key]...)
			}
			c.judgeThrows(in, chores)
		}
		for _, e := range eventsOf(in, "SIGNAL_THROWN") {
			id := fmt.Sprintf("~%d.%d", in.Key, e.Version)
			c.unless(echoes[id] == 1, "the signal %s has started %d instances", id, echoes[id])
		}
	}

	countdown := ticksOf(instances, "countdown")
	c.unless(len(countdown) == 5, "a cycle of 5 has fired %d times", len(countdown))
	c = append(c, judgeTicks(countdown, 2*time.Second)...)
	for _, id := range tickers {
		ticks := ticksOf(instances, id)
		c.unless(len(ticks) > 0 && ticks[len(ticks)-1].Time < silentFrom, "%s never fired, or fired after its deletion", id)
		c = append(c, judgeTicks(ticks, time.Second)...)
	}
	return c
}

func (c *violationList) judgeCalls(parent *record.Instance, children []*record.Instance) {
	interrupted := len(eventsOf(parent, "ELEMENT_TERMINATED")) > 0
	requested := len(eventsOf(parent, "CHILD_REQUESTED"))
	c.unless(len(children) == requested || interrupted && len(children) < requested, "%d made %d calls and has %d children", parent.Key, requested, len(children))

	items := map[int]bool{}
	known := 0
	results := 0
	for _, child := range children {
		var passed struct{ Item int }
		_ = json.Unmarshal(child.Events[0].Variables, &passed) // Without an item it is complained of.
		c.unless(passed.Item != 0 && !items[passed.Item], "%d has two children for item %d, or passed none down", parent.Key, passed.Item)
		items[passed.Item] = true

		about := func(kind string) int {
			return len(without(eventsOf(parent, kind), func(e record.Event) bool { return e.Key != child.Key }))
		}
		started := about("CHILD_STARTED")
		completed := about("CHILD_COMPLETED")
		didComplete := len(eventsOf(child, record.InstanceCompleted))
		c.unless(completed <= started && started <= 1 && completed <= didComplete && (completed == 1 || interrupted),
			"%d saw %d start %d times and complete %d times, and it completed %d times", parent.Key, child.Key, started, completed, didComplete)
		known = known + started
		results = results + completed
	}
	c.unless(known == len(eventsOf(parent, "CHILD_STARTED")) && results == len(eventsOf(parent, "CHILD_COMPLETED")), "%d names a child that is not its own", parent.Key)
}

// judgeThrows knows that a chore gets to its job only once its escalation has come back.
func (c *violationList) judgeThrows(household *record.Instance, chores []*record.Instance) {
	var escalated, returned, failed int
	for _, chore := range chores {
		escalated += len(eventsOf(chore, "ESCALATION_THROWN"))
		returned += len(eventsOf(chore, record.JobCreated))
		failed += len(eventsOf(chore, "JOB_ERROR_THROWN")) - len(eventsOf(chore, "INCIDENT_RAISED"))
	}
	noted := len(eventsOf(household, "ESCALATION_CAUGHT"))
	lost := len(eventsOf(household, "ERROR_CAUGHT"))
	c.unless(returned <= noted && noted <= escalated, "%d caught %d escalations, of %d thrown and %d returned", household.Key, noted, escalated, returned)
	// One that was neither caught nor returned was overtaken by the end of its time limit, or by a cancellation.
	preempting := slices.ContainsFunc(household.Events, func(e record.Event) bool { return e.Element == "late" && e.Type == "ELEMENT_COMPLETED" })
	overtaken := preempting || len(eventsOf(household, record.InstanceTerminated)) > 0
	c.unless(lost == min(failed, 1) || overtaken && lost == 0, "%d caught %d errors, of %d that did not return", household.Key, lost, failed)
}

// ticksOf returns the firings that started a process's instances, in order.
func ticksOf(instances []*record.Instance, process string) (ticks []record.Event) {
	for _, in := range instances {
		if in.Process == process {
			ticks = append(ticks, eventsOf(in, record.TimerFired)...)
		}
	}
	slices.SortFunc(ticks, func(a, b record.Event) int { return cmp.Compare(a.DueAt, b.DueAt) })
	return ticks
}

// judgeTicks tells a process's versions apart by their start events.
func judgeTicks(ticks []record.Event, period time.Duration) (c violationList) {
	replaced := map[string]bool{}
	for n, tick := range ticks {
		c.unless(tick.Time >= tick.DueAt, "%s fired at %s for %s", tick.Element, tick.Time, tick.DueAt)
		c.unless(!replaced[tick.Element], "%s fired for %s, after a later version had", tick.Element, tick.DueAt)
		if n == 0 {
			continue
		}
		if before := ticks[n-1]; before.Element != tick.Element {
			replaced[before.Element] = true
		} else {
			c.unless(tick.DueAt.Sub(before.DueAt) == period, "%s fired for %s and then for %s", tick.Element, before.DueAt, tick.DueAt)
		}
	}
	return c
}
