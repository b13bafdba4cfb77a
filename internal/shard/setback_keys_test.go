package shard

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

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

	r := c.home(instance)
	r.mustFold(instance)
	var journal [][]byte
	r.instances.Chunks(instance, 1, func(_ uint64, steps []byte) bool {
		journal = append(journal, bytes.Clone(steps))
		return true
	})
	stored := r.instances.Get(instance)
	elements, err := stored.History(api.Search_ELEMENTS, append(journal, stored.Tail()))
	require.NoError(c.t, err)
	for _, e := range elements {
		if run := e.Item.Element; run.ElementId == "fork" || run.ElementId == "passing" {
			found[run.Key] = &api.Wait{ElementId: run.ElementId}
		}
	}
	require.Len(c.t, found, 9, "a job, two incidents and six elements")
	return found
}

func TestAnInstanceThatIsSetBackUsesNoKeyAgain(t *testing.T) {
	for name, setBack := range map[string]func(*losingCluster, func()){
		"loss": func(c *losingCluster, lost func()) { c.lose(1, lost) },
		"restore": func(c *losingCluster, lost func()) {
			generation := c.shards[0].Config.Generation
			r := c.forget(1, lost)
			r.Config.Generation = generation + 1
			r.Reload()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLosingCluster(t, afterInspection)
			instance := c.begin("start")
			used := map[uint64]*api.Wait{}
			for range 3 {
				setBack(c, func() {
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
