package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// afterInspection gives out keys of every kind, stored and computed, once its first job is done.
const afterInspection = `inspect: serviceTask; job inspect
fork: parallelGateway
ship: serviceTask; job ship
wait: receiveTask; message item k2
broken: scriptTask; script x =assert(1, false)
late: boundaryEvent; on ship; duration PT1S; non-interrupting; output y =assert(1, false)
passing: boundaryEvent; on ship; duration PT2S; non-interrupting
start -> inspect -> fork -> ship
fork -> wait
fork -> broken`

// keysAfterInspection returns the keys of all that an instance of that model then waits for, and of the elements since.
func (c *cluster) keysAfterInspection(instance uint64) map[uint64]*api.Wait {
	c.must("inspected", "", complete(c.jobsOf(instance)[0], nil))
	c.settle()
	c.now += minute
	c.settle()
	found := map[uint64]*api.Wait{}
	for _, w := range c.describe(instance).Waits {
		found[w.Key] = w
		found[w.ElementInstanceKey] = w
	}
	delete(found, 0)

	for _, e := range c.history(instance, api.Search_ELEMENTS) {
		if run := e.Item.Element; run.ElementId == "fork" || run.ElementId == "passing" {
			found[run.Key] = &api.Wait{ElementId: run.ElementId}
		}
	}
	require.Len(c.t, found, 9, "a job, two incidents and six elements")
	return found
}

func (c *cluster) history(instance uint64, kind api.Search_Kind) []*process.Record {
	r := c.home(instance)
	r.mustFold(instance)
	var journal [][]byte
	r.instances.Chunks(instance, 1, func(_ uint64, steps []byte) bool {
		journal = append(journal, bytes.Clone(steps))
		return true
	})
	stored := r.instances.Get(instance)
	records, err := stored.History(kind, append(journal, stored.Tail()))
	require.NoError(c.t, err)
	return records
}

var rollbacks = map[string]func(*losingCluster, func()){
	"loss": func(c *losingCluster, lost func()) { c.lose(1, lost) },
	"restore": func(c *losingCluster, lost func()) {
		generation := c.shards[0].Config.Generation
		r := c.forget(1, lost)
		r.Config.Generation = generation + 1
		r.Reload()
	},
}

func TestAnInstanceThatIsRolledBackUsesNoKeyAgain(t *testing.T) {
	for name, rollBack := range rollbacks {
		t.Run(name, func(t *testing.T) {
			c := newLosingCluster(t, afterInspection)
			instance := c.begin("start")
			used := map[uint64]*api.Wait{}
			for range 3 {
				rollBack(c, func() {
					for key, w := range c.keysAfterInspection(instance) {
						require.NotContains(t, used, key, "%v", w)
						owner, _ := c.shards[0].instances.OfMember(key)
						require.Equal(t, instance, owner)
						used[key] = w
					}
				})
			}
		})
	}
}

func TestAnInstanceThatIsRolledBackNumbersNoEvaluationOrSubscriptionAgain(t *testing.T) {
	for name, rollBack := range rollbacks {
		t.Run(name, func(t *testing.T) {
			c := newLosingCluster(t, "inspect: serviceTask; job inspect\n"+decides+"\nwait: receiveTask; message item k1\nstart -> inspect -> rule -> wait")
			c.deployDecisions("fee: =1")
			instance := c.begin("start")
			var used []uint64
			for range 3 {
				rollBack(c, func() {
					c.must("inspected", "", complete(c.jobsOf(instance)[0], nil))
					c.settle()
					open := c.history(instance, api.Search_MESSAGE_SUBSCRIPTIONS)[0].Item
					c.repair()
					c.must(fmt.Sprint("item", len(used)), "", publish("item", "k1", hour, nil))
					c.settle()
					require.Equal(t, open.OwnKey, c.history(instance, api.Search_MESSAGE_SUBSCRIPTIONS)[0].Item.OwnKey)
					require.Equal(t, open.OwnKey, c.history(instance, api.Search_CORRELATIONS)[0].Item.OwnKey)
					for _, number := range []uint64{cmp.Or(open.OwnKey, open.WaitId), c.history(instance, api.Search_DECISION_INSTANCES)[0].Item.EvaluationNumber()} {
						require.NotContains(t, used, number)
						used = append(used, number)
					}
				})
			}
		})
	}
}
