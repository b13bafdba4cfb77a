package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/short"
)

// Each story is told with and without a suspension of the whole call tree around it, and must leave the same jobs. Only
// a held throw changes them, to those behind the bar. A step is a job and its result, a write to the parent, or one of
// the requests in the table.
func TestASuspensionOfACallTreeLeavesTheSameJobs(t *testing.T) {
	short.Skip(t)
	const pay = "pay: serviceTask; job pay\nstart -> pay\n"
	const call = "leg: callActivity; call q\nship: serviceTask; job ship\nleg -> ship\n"
	const review = "review: userTask; with userTask\nstart -> review\n"
	const hold = "hold: serviceTask; job hold\nstop -> hold\n"
	const behindEach = "first: serviceTask; job first\nsecond: serviceTask; job second\nstart -> a -> first\nstart -> b -> second\n"
	const sharing = "a: intermediateCatchEvent; when =x > 0; output x =x - 1\nb: intermediateCatchEvent; when =x > 0; output x =x - 1\n" + behindEach
	onEvent := func(job, trigger, first string) string {
		return fmt.Sprintf("%[1]s-sub: eventSubProcess\n  %[1]s-on: startEvent; %[2]s\n  %[1]s-first: %[3]s\n  %[1]s: serviceTask; job %[1]s\n  %[1]s-on -> %[1]s-first -> %[1]s\n", job, trigger, first)
	}
	for name, story := range map[string]struct{ parent, child, steps, jobs string }{
		"a parent takes a signal before its new child": {
			pay + "leg: callActivity; call q\npay -> leg\n" + onEvent("reroute", "signal s2", "task"), "hear: intermediateCatchEvent; signal s2\nstart -> hear", "pay signal", "reroute",
		},
		"a new child does not get an earlier throw": {
			pay + call + "pay -> leg\ncheck: serviceTask; job check\nfailed: intermediateThrowEvent; signal s2\nstart -> check -> failed",
			"hear: intermediateCatchEvent; signal s2\nstart -> hear", "check pay", "|ship",
		},
		"a condition follows a child's result": {call + "start -> leg\nstop: boundaryEvent; on leg; when =x > 0\n" + hold, pay, `pay {"x":1}`, "ship"},
		"a user task follows a child's result": {
			call + review + "start -> leg\nstop: boundaryEvent; on ship; when =x > 0\n" + hold, pay, "pay review", "hold",
		},
		"a user task follows the parent's signal": {call + "start -> leg\nstop: boundaryEvent; on leg; signal s2\n" + hold, review, "signal review", "hold"},
		"a moved token follows the parent's signal": {
			call + "start -> leg\nstop: boundaryEvent; on leg; signal s2\n" + hold, pay + "on: task\nlast: task\npay -> on -> last", "signal move", "hold",
		},
		"a restored write follows an older condition": {
			pay + "pack: serviceTask; job pack\npay -> pack\nstop: boundaryEvent; on pack; when =x > 0\n" + onEvent("recall", "when =x > 0", "task"), pay, `pay{"x":0} {"x":1}`, "recall",
		},
		"one write has all its events": {
			pay + "pack: serviceTask; job pack\npay -> pack\n" + onEvent("inspect", "when =x > 0; non-interrupting", "scriptTask; script x =0") +
				onEvent("notify", "when =x > 0; non-interrupting", "task"), pay, `pay {"x":1}`, "inspect notify pack",
		},
		"an event makes the next one's condition false": {sharing, pay, `{"x":1}`, "first"},
		"an event leaves the next one's condition true": {sharing, pay, `{"x":2}`, "first second"},
		"a later write takes back neither event":        {sharing, pay, `{"x":2} {"x":0}`, "first second"},
		"a second write is for the second event":        {sharing, pay, `{"x":1} {"x":5}`, "first second"},
		"an event does not take back that of a later write": {
			"a: intermediateCatchEvent; when =x > 0; output y =0\nb: intermediateCatchEvent; when =y > 0\n" + behindEach, pay, `{"x":1} {"y":1}`, "first second",
		},
		"a second write's events share its value": {
			"c: intermediateCatchEvent; when =y > 0\nstart -> c\n" + sharing, pay, `{"y":1} {"x":1}`, "first",
		},
		"a write repeats a result at a new wait": {
			pay + review + "pack: serviceTask; job pack\nreview -> pack\nstop: boundaryEvent; on pack; when =y = 1; non-interrupting\n" + hold, pay, `review pay{"y":1} {"y":1}`, "hold pack",
		},
		"a write is restored at a new wait": {
			pay + review + "pack: serviceTask; job pack\nreview -> pack\nstop: boundaryEvent; on pack; when =y = 1; non-interrupting\n" + hold, pay, `review pay{"y":0} {"y":1}`, "hold pack",
		},
		"a migrated wait stays the older": {
			pay + "take: receiveTask; message m k2\npay -> take\n" + onEvent("handle", "message m k2", "task"), pay, "pay migrate message", "handle",
		},
	} {
		for _, suspends := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", suspends), func(t *testing.T) {
				withEitherClock(t, func(t *testing.T, c *cluster) {
					c.deploy("q", story.child)
					c.deploy("p", story.parent)
					c.deploy("copy", story.parent)
					want, ifHeld, throws := strings.Cut(story.jobs, "|")
					if throws && suspends {
						want = ifHeld
					}
					require.Equal(t, want, c.tellCallTree(strings.Fields(story.steps), suspends))
					c.mustLeaveNothing()
				})
			})
		}
	}
}

// tellCallTree returns the elements of the parent's jobs at the end. The message, and what was refused, is sent after the resumption.
func (c *cluster) tellCallTree(steps []string, suspends bool) string {
	key := c.tell("r", start("p", "", []byte(`{"x":0,"y":0}`)))
	members := slices.SortedFunc(slices.Values(c.allInstances()), byAge)
	open := c.openJobs()
	var task uint64
	for _, member := range members {
		for _, w := range c.describe(member).Waits {
			if w.Kind == "USER_TASK" {
				task = w.Key
			}
		}
		if suspends {
			c.tell("suspend", suspension(member, false))
		}
	}
	var refused []*api.Request
	for n, step := range steps {
		job, _, _ := strings.Cut(step, "{")
		req := map[string]*api.Request{
			"": set(key, []byte(step)), "signal": broadcast("s2", nil), "message": publish("m", "k2", hour, nil), "move": moveToken(members[len(members)-1], "pay", "on"),
			"migrate": {Op: &api.Request_Migrate{Migrate: &api.Migrate{InstanceKey: key, DefinitionKey: c.definitions["copy"], MapUnchanged: true}}},
			"review":  {Op: &api.Request_CompleteUserTask{CompleteUserTask: &api.CompleteUserTask{UserTaskKey: task, Variables: []byte(`{"x":1}`)}}},
		}[job]
		if req == nil {
			req = complete(open[job], []byte(step[len(job):]))
		}
		if job == "message" || c.submit(c.command(fmt.Sprint(n), "", req)).Code != api.Code_OK {
			refused = append(refused, req)
		}
		c.carryAll()
		if !c.shards[0].ClockMayStand {
			c.now += 1000
		}
	}
	if suspends {
		c.resumeByBatch(members, c.settle)
	}
	for _, req := range refused {
		c.submit(c.command("again", "", req))
	}
	c.settle()
	var jobs []string
	for _, w := range c.describe(key).Waits {
		if w.Kind == "JOB" {
			jobs = append(jobs, w.ElementId)
		}
	}
	slices.Sort(jobs)
	return strings.Join(jobs, " ")
}
