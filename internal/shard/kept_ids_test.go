package shard

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// repeatable has requests that each move one instance of a model. One that waits is started beforehand, on another shard than its key.
var repeatable = map[string]struct {
	model   string
	request func(variables []byte) *api.Request
}{
	"a message that starts":       {"start: startEvent; message go", func(doc []byte) *api.Request { return publish("go", "k2", 0, doc) }},
	"a message without a key":     {"start: startEvent; message go", func(doc []byte) *api.Request { return publish("go", "", 0, doc) }},
	"a message that is referred":  {"start: startEvent; message go\ntake: receiveTask; message go k3\nwork -> take", func(doc []byte) *api.Request { return publish("go", "", 0, doc) }},
	"a signal that starts":        {"start: startEvent; signal s2", func(doc []byte) *api.Request { return broadcast("s2", doc) }},
	"a signal that a wait takes":  {"take: boundaryEvent; on work; signal s2; non-interrupting", func(doc []byte) *api.Request { return broadcast("s2", doc) }},
	"an evaluation of conditions": {"start: startEvent; when =true", evaluationOf},
	"a message that a wait takes": {"take: boundaryEvent; on work; message go k2; non-interrupting", func(doc []byte) *api.Request { return publish("go", "k2", 0, doc) }},
}

func evaluationOf(doc []byte) *api.Request {
	return &api.Request{Op: &api.Request_EvaluateConditions{EvaluateConditions: &api.EvaluateConditions{Variables: doc}}}
}

// sendFirst deploys a model of repeatable and sends its request. It returns the answer's key and the instance.
func (c *cluster) sendFirst(name string) (key, instance uint64) {
	c.deploy("p", "work: serviceTask; job work\n"+repeatable[name].model+"\nstart -> work")
	if strings.HasSuffix(name, "that a wait takes") {
		c.must("r", "k1", start("p", "", nil))
		c.settle()
	}
	key = c.must("id", "k2", repeatable[name].request(nil))
	c.settle()
	for _, r := range c.shards {
		for _, instance := range r.listAll() {
			return key, instance
		}
	}
	c.t.Fatal("there is no instance")
	return 0, 0
}

func TestAnIDIsRememberedForAsLongAsItsInstanceIsKept(t *testing.T) {
	for name, test := range repeatable {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.configure(time.Hour, 24*time.Hour)
			key, instance := c.sendFirst(name)
			repeatAfter := func(delay int64) uint64 {
				c.now += delay
				c.settle()
				return c.must("id", "k2", test.request(nil))
			}
			for range 5 {
				require.Equal(t, key, repeatAfter(17*hour), "while the instance is active")
			}
			require.Equal(t, api.Code_REQUEST_ID_REUSED, c.submit(c.command("id", "k2", test.request([]byte(`{"other":1}`)))).Code)
			c.must("cancel", "", cancel(instance))
			require.Equal(t, key, repeatAfter(24*hour-state.Second), "at the end of its retention")
			c.now += 3 * state.Second
			c.settle()
			require.NotEqual(t, key, repeatAfter(2*state.Second), "once it is gone")
			c.mustLeaveNothing()
		})
	}
}

// The instance is gone at once. A node repeats a call for 7 s, and the network can hold an attempt up for longer.
func TestAnIDOutlivesTheRepeatsOfANodeHoweverShortTheWindow(t *testing.T) {
	for name, test := range repeatable {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.configure(time.Second, 0)
			key, instance := c.sendFirst(name)
			c.deploy("plain", "start -> end")
			started := c.must("plain", "k1", start("plain", "", nil))
			c.must("cancel", "", cancel(instance))
			c.now += 50 * state.Second
			c.settle()
			require.Equal(t, key, c.must("id", "k2", test.request(nil)))
			require.Equal(t, started, c.must("plain", "k1", start("plain", "", nil)))
			c.must("cancel", "", cancel(instance))
			c.mustLeaveNothing()
		})
	}
}

// The gateway names the receiver from the message's status.
func TestTheRepeatOfACorrelationCanStillNameItsInstance(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "start: startEvent; message go\nwork: serviceTask; job work\nstart -> work")
	correlate := func() uint64 {
		req := publish("go", "k2", 0, nil)
		req.GetPublish().NeedsReceiver = true
		return c.messageStatus(c.must("id", "", req)).GetDeliveries()[0].InstanceKey
	}
	instance := correlate()
	c.now += 100 * hour
	c.settle()
	require.Equal(t, instance, correlate())
	c.mustLeaveNothing()
}

func TestTheIDOfAMessageThatAnEarlierReleaseKeptIsRememberedAndThenForgotten(t *testing.T) {
	c := newCluster(t)
	c.configure(time.Hour, 24*time.Hour)
	const name = "a message that a wait takes"
	key, instance := c.sendFirst(name)
	c.now += 2 * hour
	c.settle()
	r := c.home(key)
	r.reopenInFormat(4, func() {
		hashed := r.keptIDs.OfMessage(keys.Slot(key), "go", "k2", "id")
		inFull := rows.In(rows.TableKeptID).Slot(keys.Slot(key)).Kind('m').Text("go").Text("k2").Text("id")
		r.Rows.Put(inFull, bytes.Clone(r.Rows.Get(hashed)))
		r.Rows.Delete(hashed)
		r.Sweeps.At(c.now, state.SweepKeptID, inFull)
	})
	c.now += 2 * hour
	c.settle()
	require.Equal(t, key, c.must("id", "k2", repeatable[name].request(nil)))
	c.must("cancel", "", cancel(instance))
	c.outliveEverything()
	require.Empty(t, c.rowCounts())
}
