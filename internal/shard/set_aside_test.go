package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

func TestTheWaitsOfAnInstanceThatIsSetAsideStopNothing(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", `
work: serviceTask; job work
nap: intermediateCatchEvent; duration PT1S
news: intermediateCatchEvent; signal s1
take: receiveTask; message item k2
start -> work
start -> nap
start -> news
start -> take`)
	r := c.shards[0]
	aside := c.must("a", "k1", start("p", "parcel", nil))
	other := c.must("b", "k1", start("p", "", nil))
	c.settle()
	c.commit(r, &record.Command{SetAside: &record.SetAside{Instance: aside}})

	c.must("g", "", broadcast("s1", nil))
	c.must("m", "", publish("item", "k2", hour, nil))
	c.now += state.Second
	c.settle()
	require.Len(t, c.describe(other).Waits, 1, "the other instance has had its timer, the signal and the message")
	require.Equal(t, []uint64{other}, r.listAll())
	require.Equal(t, api.Code_NOT_FOUND, c.submit(c.command("c", "", cancel(aside))).Code)
	var jobs []uint64
	r.Jobs("work", JobPosition{}, func(place JobPosition, instance uint64) bool {
		jobs = append(jobs, instance, place.Key)
		return true
	})
	require.Nil(t, r.Job(jobs[0], jobs[1], nil))
	require.NotNil(t, r.Job(jobs[2], jobs[3], nil))
	require.NotNil(t, r.store.Get(rows.Aux(aside, rows.AuxSetAside)), "its journal is kept")
	c.must("again", "k1", start("p", "parcel", nil))
	c.cancelAll()
	c.outliveEverything()
}

func TestAnEnvelopeThatIsSetAsideIsConfirmedWithoutEffect(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "take: receiveTask; message item k2\nstart -> take")
	key := c.must("a", "k1", start("p", "", nil))
	update := c.shards[0].outbox()[0]
	c.commit(c.shards[1], &record.Command{SetAside: &record.SetAside{Command: identity(c.bound(update))}})
	c.settle()
	c.must("m", "", publish("item", "k2", hour, nil))
	c.settle()
	require.Equal(t, api.State_ACTIVE, c.describe(key).Summary.State)
}

func TestAllTheCommandsThatAreSetAsideForOneEntryStayOutOfIt(t *testing.T) {
	c := newDayLongCluster(t)
	c.deploy("p", "work: serviceTask; job work\nstart -> work")
	first := c.command("a", "k1", start("p", "", nil))
	for n := range uint64(2 * maxSetAsideCommands) {
		c.commit(c.shards[0], &record.Command{SetAside: &record.SetAside{Command: identity(first) + 2*n}})
	}
	require.Equal(t, api.Code_INVALID_STATE, c.submit(first).Code)
	require.Len(t, c.shards[0].Meta.SetAside, maxSetAsideCommands)
}
