package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/testing/knownissue"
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

func TestADateThatWasMovedAndHasFiredDoesNotFireAgain(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nstart -> work\nremind: eventSubProcess\n  due: startEvent; non-interrupting; date "+time.UnixMilli(c.now+minute).UTC().Format(time.RFC3339)+
		"\nhold: eventSubProcess\n  told: startEvent; message m k2\n  check: serviceTask; job check\n  told -> check")
	key := c.tell("r", start("p", "", nil))
	c.tell("now", &api.Request{Op: &api.Request_MoveTimer{MoveTimer: &api.MoveTimer{InstanceKey: key, ElementId: "due"}}})
	c.now += 2 * minute
	c.tell("m", send(key, "m", nil))
	require.Equal(t, 1, c.countEvents(key, "TIMER_FIRED"))
	c.tell("back", moveToken(key, "check", "work"))
	c.now += minute
	c.settle()
	fired := c.countEvents(key, "TIMER_FIRED")
	require.LessOrEqual(t, fired, 2, knownissue.Worse)
	knownissue.Expect(t, "moved-date-fires-again", func(t testing.TB) { require.Equal(t, 1, fired) })
}
