package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/deployment"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

func TestUnheardWaitersAreThoseWithAWaitBehindATimerOrBesideAJob(t *testing.T) {
	const nap, take, work = "nap: intermediateCatchEvent; duration PT1S\n", "take: receiveTask; message m k\n", "work: serviceTask; job work\n"
	for name, test := range map[string]struct {
		// sketches are those of the processes p0, p1 and so on.
		sketches []string
		want     []string
	}{
		"a timer before the wait":      {[]string{nap + take + "start -> nap -> take"}, []string{"p0"}},
		"a timer after it":             {[]string{nap + take + "start -> take -> nap"}, nil},
		"a job between them":           {[]string{nap + work + take + "start -> nap -> work -> take"}, nil},
		"a deadline":                   {[]string{take + "late: boundaryEvent; on take; duration PT1S\nstart -> take\nlate -> end"}, nil},
		"a deadline that reopens it":   {[]string{take + "late: boundaryEvent; on take; duration PT1S\nstart -> take\nlate -> take"}, []string{"p0"}},
		"a buffered message between":   {[]string{nap + take + "first: receiveTask; message other k\nstart -> nap -> first -> take"}, []string{"p0"}},
		"a name that is an expression": {[]string{nap + "take: receiveTask; message =name k\nstart -> nap -> take"}, []string{"p0"}},
		"a boundary event of a job":    {[]string{nap + work + "on: boundaryEvent; on work; message m k\nstart -> nap -> work\non -> end"}, []string{"p0"}},
		"a timer start event":          {[]string{"start: startEvent; cycle R/PT1H\n" + take + "start -> take"}, []string{"p0"}},
		"a buffered message for the process's own event subprocess": {[]string{
			"start: startEvent; cycle R/PT1H\n" + nap + "sub: eventSubProcess\n  on: startEvent; message other k\n  " + take + "  on -> take\nstart -> nap",
		}, []string{"p0"}},
		"a called process":         {[]string{take + "start -> take", nap + "call: callActivity; call p0\nstart -> nap -> call"}, []string{"p0"}},
		"one that a request calls": {[]string{take + "start -> take", nap + "call: callActivity; call p0\nstart -> call -> nap"}, nil},
		"a parent":                 {[]string{nap + "start -> nap -> end", take + "call: callActivity; call p0\nstart -> call -> take"}, []string{"p1"}},
		"a parent that catches an error": {[]string{
			nap + "end: endEvent; error E\nstart -> nap -> end",
			take + "call: callActivity; call p0\non: boundaryEvent; on call; error E\nstart -> call\non -> take",
		}, []string{"p1"}},
		"a parent whose child ends by a job": {[]string{nap + work + "start -> nap -> work", take + "call: callActivity; call p0\nstart -> call -> take"}, nil},
		"a signal that only clients send":    {[]string{take + "hear: intermediateCatchEvent; signal s\nstart -> hear -> take", nap + "start -> nap"}, nil},
		"a signal, and then a call": {[]string{
			take + "start -> take",
			"start: startEvent; signal s\ncall: callActivity; call p0\nstart -> call",
			nap + "end: endEvent; signal s\nstart -> nap -> end",
		}, []string{"p0"}},
		"the next instance of a key": {[]string{"start: startEvent; message go\n" + take + nap + "start -> take -> nap"}, []string{"p0"}},

		"a job before the wait":          {[]string{work + take + "start -> work -> take"}, nil},
		"a job after it":                 {[]string{work + take + "start -> take -> work -> take"}, nil},
		"a job in its place":             {[]string{work + take + "or: exclusiveGateway\nstart -> or\nor -> take by default\nor -> work if =a"}, nil},
		"a job on a parallel path":       {[]string{work + take + "start -> work\nstart -> take"}, []string{"p0"}},
		"a parallel path without a job":  {[]string{nap + take + "start -> nap\nstart -> take"}, nil},
		"a job that it is attached to":   {[]string{work + "on: boundaryEvent; on work; message m k\nstart -> work\non -> end"}, []string{"p0"}},
		"a call that it is attached to":  {[]string{"call: callActivity; call q\non: boundaryEvent; on call; message m k\nstart -> call\non -> end"}, []string{"p0"}},
		"a job in the scope that it has": {[]string{work + "sub: eventSubProcess\n  on: startEvent; message m k\nstart -> work"}, []string{"p0"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCatalog(t)
			for n, sketch := range test.sketches {
				id := fmt.Sprint("p", n)
				sources, err := deployment.Parse([]*api.Resource{{Name: id + ".bpmn", Content: bpmntest.Sketch(id, sketch)}})
				require.NoError(t, err)
				c.deployResources(id, sources...)
			}
			require.ElementsMatch(t, test.want, c.UnheardWaiters("m"))
			c.reopen()
			require.ElementsMatch(t, test.want, c.UnheardWaiters("m"))
		})
	}
}

func TestTheShardsHearOfEachDeploymentThatChangesTheUnheardWaits(t *testing.T) {
	const take = "take: receiveTask; message m k\n"
	c := newCatalog(t)
	for n, step := range []struct {
		id, sketch string
		changes    bool
	}{
		{"plain", "work: serviceTask; job work\nstart -> work", false},
		{"child", take + "start -> take", true},
		{"child", take + "start -> take -> end", false},
		{"plain", "nap: intermediateCatchEvent; duration PT1S\ncall: callActivity; call child\nstart -> nap -> call", true},
	} {
		before := c.StartEventsVersion()
		sources, err := deployment.Parse([]*api.Resource{{Name: step.id + ".bpmn", Content: bpmntest.Sketch(step.id, step.sketch)}})
		require.NoError(t, err)
		c.deployResources(fmt.Sprint(n), sources...)
		require.Equal(t, step.changes, c.StartEventsVersion() > before, "deployment %d", n)
	}
	events := c.StartEvents(keys.Range{}).Events
	require.Len(t, events, 1)
	require.Equal(t, []string{"child"}, events[0].UnheardWaiters)
}
