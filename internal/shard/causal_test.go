package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A span has the earliest and the latest true time at which something can have taken effect.
type span struct{ from, until int64 }

func (s span) isBefore(other span) bool { return s.until < other.from }

func (s span) String() string { return fmt.Sprint(s.from-epoch, "..", min(s.until-epoch, hour)) }

// A lineage is what has led a token to where it is: the ids of those inputs, and the span of the last.
type lineage struct {
	span
	ids []string
}

func (l lineage) and(other lineage) lineage {
	return lineage{span{max(l.from, other.from), max(l.until, other.until)}, slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.ids, other.ids))))}
}

// A critic works out from the plots and the journals when each token would have reached each wait without any lag or suspension.
// It shares no code with the shards. The wait must then have had what was sent later, and nothing that was over before or that has led to it.
type critic struct {
	*drama
	journals map[uint64][]*api.Event
	// causedUntil has the end of the span of what led to each thrown signal. A reply may be held for its consequences until then.
	causedUntil map[string]int64
	// waits are judged at the end, when the spans of the thrown signals are known.
	waits []judgedWait
	seen  map[string]bool
}

type judgedWait struct {
	plotStep
	lineage
	instance, root uint64
	// took is the id of its input, if it has had one.
	took string
}

func newCritic(d *drama) *critic {
	c := &critic{drama: d, journals: map[uint64][]*api.Event{}, causedUntil: map[string]int64{}, seen: map[string]bool{}}
	for _, key := range d.allInstances() {
		c.journals[key] = d.journal(key, 1)
	}
	return c
}

func (c *critic) eventsAt(key uint64, s plotStep, eventType string) []*api.Event {
	return slices.DeleteFunc(slices.Clone(c.journals[key]), func(e *api.Event) bool { return e.ElementId != s.id || e.Type != eventType })
}

var eventThatEnds = map[string]string{"job": "JOB_COMPLETED", "message": "MESSAGE_RECEIVED", "signal": "SIGNAL_RECEIVED", "timer": "TIMER_FIRED", "throw": "SIGNAL_THROWN"}

func (c *critic) after(l lineage, id string) lineage {
	return l.and(lineage{c.sent[id].span, []string{id}})
}

// follow returns the lineage of a token after some steps, and reports false if it has not got so far.
func (c *critic) follow(root, key uint64, steps []plotStep, l lineage) (_ lineage, isDone bool) {
	for _, s := range steps {
		l, isDone = c.followStep(root, key, s, l)
		if !isDone {
			return l, false
		}
		c.seen[s.kind] = true
	}
	return l, true
}

func (c *critic) followStep(root, key uint64, s plotStep, before lineage) (l lineage, isDone bool) {
	l = before
	isDone = true
	join := func(other lineage, otherIsDone bool) {
		l = l.and(other)
		isDone = isDone && otherIsDone
	}
	for _, branch := range s.branches {
		join(c.follow(root, key, branch, before))
	}
	children := c.eventsAt(key, s, "CHILD_STARTED")
	require.Len(c.t, children, map[string]int{"call": 1, "spread": 2}[s.kind], "the children of %s in %d", s.id, key)
	for _, child := range children {
		join(c.follow(root, child.Key, c.plots[s.name].steps, before))
	}
	if eventThatEnds[s.kind] == "" {
		return l, isDone
	}
	ends := c.eventsAt(key, s, eventThatEnds[s.kind])
	require.LessOrEqual(c.t, len(ends), 1)
	end := cmp.Or(ends...)
	if s.kind == "message" || s.kind == "signal" {
		c.waits = append(c.waits, judgedWait{s, l, key, root, end.GetRequestId()})
	}
	switch {
	case s.kind == "throw":
		id := api.ThrownSignalID(key, end.Version)
		c.sent[id] = &cue{Request: broadcast(s.name, nil), span: span{l.from, state.Never}, input: new(outsideInput)}
		c.causedUntil[id] = l.until
		return l, true
	case end == nil:
		return l, false
	case s.kind == "job": // This and a timer are new inputs. What led to them can come again only while it is unacknowledged.
		return c.after(lineage{span: l.span}, end.RequestId), true
	case s.kind == "timer":
		l.ids = nil
		fired := end.Time - c.home(key).skew
		return l.and(lineage{span: span{c.eventsAt(key, s, "TIMER_SCHEDULED")[0].DueAt - c.home(key).skew, fired}}), true
	case api.IsThrownSignalID(end.RequestId):
		// It counts from its own cause or from its arrival, depending on whether a reply was held for it.
		c.seen["a thrown signal"] = true
		return l.and(lineage{span{until: max(end.Time-c.home(key).skew, c.causedUntil[end.RequestId])}, []string{end.RequestId}}), true
	}
	return c.after(l, end.RequestId), true
}

// cuesFor returns the ids of the stored inputs that a step is for.
func (c *critic) cuesFor(s plotStep) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.sent)), func(id string) bool {
		cue := c.sent[id]
		if cue.input.result.Code != api.Code_OK {
			return true
		}
		return cue.GetBroadcast().GetName() != s.name && cue.GetPublish().GetName() != s.name
	})
}

// takersOf returns the instances of a process that have had an input, once for each time.
func (c *critic) takersOf(id, processID string) (takers []uint64) {
	for key, events := range c.journals {
		for _, e := range events {
			if e.RequestId == id && strings.HasSuffix(e.Type, "_RECEIVED") && c.processOf(key) == processID {
				takers = append(takers, key)
			}
		}
	}
	return takers
}

func (c *critic) judgeWait(w judgedWait) {
	where := fmt.Sprintf("%s of %d, which counts from %v,", w.id, w.instance, w.span)
	processID := c.processOf(w.instance)
	took := c.sent[w.took]
	for _, id := range c.cuesFor(w.plotStep) {
		cue := c.sent[id]
		takers := c.takersOf(id, processID)
		isOwed := w.isBefore(cue.span) && !slices.Contains(takers, w.instance)
		if w.kind == "message" {
			require.LessOrEqual(c.t, len(takers), 1, "%s has reached %s twice", id, processID)
			isOwed = len(takers) == 0 && (w.isBefore(cue.span) || cue.GetPublish().TimeToLive > 0) && !c.hasOvertaken(w.instance, cue)
		}
		require.False(c.t, isOwed && (took == nil || cue.isBefore(took.span)), "%s has missed %s", where, id)
	}
	if took == nil || took.GetPublish().GetTimeToLive() > 0 {
		return
	}
	require.NotContains(c.t, w.ids, w.took, "%s has had what caused it", where)
	require.False(c.t, took.isBefore(w.span) && !c.mayBeExtended(w), "%s has had %s, which was over before", where, w.took)
	if opened := c.eventsAt(w.instance, w.plotStep, strings.ToUpper(w.kind)+"_WAIT_OPENED")[0]; opened.Time-c.home(w.instance).skew > took.until {
		c.seen[map[string]string{"signal": "a signal that came before its wait", "message": "an expired message"}[w.kind]] = true
	}
}

// hasOvertaken reports whether an instance has had a later message of the same name, and so may not take this one.
func (c *critic) hasOvertaken(key uint64, message *cue) bool {
	first := c.sent[c.journals[key][1].RequestId]
	return c.journals[key][1].Type == "MESSAGE_RECEIVED" && first.GetPublish().Name == message.GetPublish().Name && message.from < first.from
}

// mayBeExtended reports whether a message can have been in line for another wait of the same process in its tree of calls.
func (c *critic) mayBeExtended(w judgedWait) bool {
	return w.kind == "message" && slices.ContainsFunc(c.waits, func(other judgedWait) bool {
		isKin := other.root == w.root && c.processOf(other.instance) == c.processOf(w.instance)
		return isKin && other.name == w.name && other.took != "" && other.took != w.took && !c.sent[w.took].isBefore(other.span)
	})
}

// judgeVariable expects the value of a write that no other has come after.
func (c *critic) judgeVariable(key uint64) {
	var writes []*cue
	for _, e := range c.journals[key] {
		require.NotEqual(c.t, "INCIDENT_RAISED", e.Type, e.ErrorMessage)
		require.False(c.t, e.Type == "MESSAGE_MAY_HAVE_BEEN_MISSED" && !c.hadOutage, "%d has passed a wait without an outage", key)
		require.False(c.t, e.Type == "INPUT_LAPSED" && !strings.HasPrefix(e.Name, "signal"), "%s has lapsed in %d", e.Name, key)
		if e.Type == "JOB_COMPLETED" || e.Type == "VARIABLES_UPDATED" {
			writes = append(writes, c.sent[e.RequestId])
		}
		if e.Type == "VARIABLES_SET" && strings.HasPrefix(string(e.Variables), `{"n"`) {
			c.seen["a restored write"] = true
		}
	}
	last := c.sent["r"+c.variable(key, "n")]
	for _, write := range writes {
		require.False(c.t, last.isBefore(write.span), "%d has the value of %s, although %s came later", key, last.RequestId, write.RequestId)
	}
}

// judgeStarts follows the instances that events have started. A correlation key has one at a time, so each is like a wait behind the last.
func (c *critic) judgeStarts(p *plot, started []uint64) (complaints []string) {
	var free lineage
	isFree := true
	for _, key := range started {
		c.seen["started by "+p.start.kind] = true
		id := c.journals[key][1].RequestId
		if p.start.kind == "message" && p.start.key != "" {
			require.True(c.t, isFree, "%d has started beside another", key)
			isOver := c.sent[id].isBefore(free.span) || slices.Contains(free.ids, id)
			require.False(c.t, isOver && c.sent[id].GetPublish().TimeToLive == 0, "%s has started %d too late", id, key)
			free, isFree = c.follow(key, key, p.steps, c.after(free, id))
		} else {
			c.follow(key, key, p.steps, c.after(lineage{}, id))
		}
	}
	for _, id := range c.cuesFor(p.start) {
		cue := c.sent[id]
		isOwed := isFree && (free.isBefore(cue.span) || cue.GetPublish().GetTimeToLive() > 0)
		if isOwed && len(c.takersOf(id, p.id)) == 0 {
			complaints = append(complaints, id+" has started nothing")
		}
	}
	return complaints
}

// judge returns what has happened in the drama.
func (c *critic) judge() map[string]bool {
	var roots, started []uint64
	for _, key := range slices.SortedFunc(maps.Keys(c.journals), func(a, b uint64) int { return cmp.Compare(keys.Age(a), keys.Age(b)) }) {
		switch c.processOf(key) {
		case "root":
			roots = append(roots, key)
		case "started":
			started = append(started, key)
		}
		c.judgeVariable(key)
	}
	var complaints []string
	for known := map[string]int64(nil); known == nil || !maps.Equal(known, c.causedUntil); { // A taker may be followed before its thrower.
		known = maps.Clone(c.causedUntil)
		c.waits = nil
		for _, key := range roots {
			c.follow(key, key, c.plots["root"].steps, c.after(lineage{}, c.journals[key][0].RequestId))
		}
		complaints = c.judgeStarts(c.plots["started"], started)
	}
	require.Empty(c.t, complaints)
	for _, w := range c.waits {
		c.judgeWait(w)
	}
	return c.seen
}
