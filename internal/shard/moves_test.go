package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// Each path has one result. Only "d" has an incoming flow.
func TestAModificationPairsItsActivationsWithTheAdHocPathsThatItVacates(t *testing.T) {
	for _, story := range []struct{ heads, targets, results string }{
		{`["a","a"]`, "bb", "[1,1]"}, {`["a","a"]`, "dd", "[1,1]"}, {`["a"]`, "bc", "[1,1]"}, {`["a"]`, "b", "[1]"}, {`["a"]`, "dd", "[1]"}, {`["a","a"]`, "bbc", "[1,1,1]"},
	} {
		c := newDayLongCluster(t)
		c.deploy("p", "tools: adHocSubProcess; with adHoc activeElementsCollection ="+story.heads+" outputCollection all outputElement =1\n"+
			"  a: serviceTask; job a\n  b: serviceTask; job b\n  c: serviceTask; job c\n  d: serviceTask; job d\n  a -> d\nstart -> tools")
		key := c.tell("r", start("p", "", nil))
		move := &api.Modify{InstanceKey: key, Terminate: []*api.Termination{{ElementId: "a"}}}
		for _, target := range story.targets {
			move.Activate = append(move.Activate, &api.Activation{ElementId: string(target)})
		}
		c.tell("move", &api.Request{Op: &api.Request_Modify{Modify: move}})
		for _, w := range c.describe(key).Waits {
			c.tell(fmt.Sprint(w.Key), complete(w.Key, nil))
		}
		require.Equal(t, story.results, c.variable(key, "all"), story)
	}
}

// A capital moves the timer far ahead, and a small letter to the present. The model's date has passed before the token is moved back.
func TestADateThatWasMovedFiresOnce(t *testing.T) {
	for _, moves := range []string{"n", "Fn", "F", "FF"} {
		c := newDayLongCluster(t)
		c.deploy("p", "work: serviceTask; job work\nstart -> work\nremind: eventSubProcess\n  due: startEvent; non-interrupting; date "+time.UnixMilli(c.now+minute).UTC().Format(time.RFC3339)+
			"\nhold: eventSubProcess\n  told: startEvent; message m k2\n  check: serviceTask; job check\n  told -> check")
		key := c.tell("r", start("p", "", nil))
		for n, move := range moves {
			op := &api.MoveTimer{InstanceKey: key, ElementId: "due", DueAt: map[rune]int64{'F': c.now + hour}[move]}
			c.tell(fmt.Sprint(n), &api.Request{Op: &api.Request_MoveTimer{MoveTimer: op}})
		}
		c.now += 2 * minute
		c.settle()
		c.tell("m", send(key, "m", nil))
		c.tell("back", moveToken(key, "check", "work"))
		c.now += minute
		c.settle()
		require.Equal(t, 1, c.countEvents(key, "TIMER_FIRED"), moves)
	}
}

func TestAModificationDoesNotGuessWhichAdHocPathEachActivationIsFor(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "tools: adHocSubProcess; with adHoc activeElementsCollection =[\"b\",\"a\"]\n"+
		"  a: serviceTask; job a\n  b: serviceTask; job b\n  c: serviceTask; job c\n  d: serviceTask; job d\n  a -> c\n  b -> d\nstart -> tools")
	move := &api.Modify{
		InstanceKey: c.tell("r", start("p", "", nil)),
		Terminate:   []*api.Termination{{ElementId: "a"}, {ElementId: "b"}}, Activate: []*api.Activation{{ElementId: "c"}, {ElementId: "d"}},
	}
	require.Equal(t, api.Code_INVALID_ARGUMENT, c.submit(c.command("move", "", &api.Request{Op: &api.Request_Modify{Modify: move}})).Code)
}
