//go:build clients

package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/rest"
	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// A desk is Kestrel's order desk and its workers, on a stock client. They reach the
// cluster through its first node for as long as that lives.
type desk struct {
	session
	cluster *cluster
	// witness is a node that is not harmed, and front is what the desk's calls go through.
	witness endpoint
	front   *balancer
	keys    []rest.Key
}

func openDesk(t *testing.T, client stockClient) *desk {
	c := launch(t, localcluster.Config{Nodes: 3})
	web := balance(t, c.HTTPAddresses(), false)
	rpc := balance(t, c.GRPCAddresses(), true)
	d := &desk{session: client.open(t, client.addressing("http", web.address, rpc.address)), cluster: c, witness: c.endpoint(2), front: rpc}
	if client.rest {
		d.front = web
	}
	// The workers lose their node too, but not their replies, which would only make them wait out leases.
	env := client.addressing("http", balance(t, c.HTTPAddresses(), false).address, balance(t, c.GRPCAddresses(), true).address)
	for _, worker := range client.workers {
		keepRunning(t, program(t, append(env, client.env...), worker...))
	}
	return d
}

// Each kind of write takes effect, loses its reply, and is sent again. The start
// loses it because its node, a leader, is killed.
func TestStockClientsCarryOnThroughAKilledLeader(t *testing.T) {
	t.Parallel()
	forEach(t, stockClients, func(t *testing.T, client stockClient) {
		d := openDesk(t, client)
		d.insist("deploy", object{"files": []string{"../examples/models/shipment.bpmn"}})
		for range 8 {
			d.keys = append(d.keys, d.insist("start", d.nextStart()).Key)
		}
		d.killLeaderDuringStart()
		for range 16 {
			d.keys = append(d.keys, d.insist("start", d.nextStart()).Key)
		}
		d.closePort()
		d.cancel(d.keys[0], client.header)
		d.clearCustoms()

		d.cluster.revive(d.cluster.Nodes[0])
		require.ElementsMatch(t, d.keys, d.cluster.endpoint(0).census())
		require.Equal(t, "TERMINATED", d.witness.instance(d.keys[0]).State)
		for i, key := range d.keys[1:] {
			d.witness.awaitState(key, "COMPLETED")
			journal := d.witness.journal(key)
			for _, id := range []string{fmt.Sprint("start-", i+1), "closure", fmt.Sprint("cleared-", i+1)} {
				require.Equal(t, 1, causedBy(journal, id), "%s in the journal of %d", id, key)
			}
			require.Len(t, eventsOf(journal, "JOB_COMPLETED"), 2)
		}
	})
}

func (d *desk) nextStart() object {
	variables := shipment(fmt.Sprint("KP-", len(d.keys)))
	variables[gateway.RequestIDVariable] = fmt.Sprint("start-", len(d.keys))
	return object{"process": "shipment", "variables": variables}
}

// loseReply makes a call whose reply is lost once it has taken effect. It returns
// what the client ended with: some send again by themselves, and the others fail.
func (d *desk) loseReply(call string, args object, tookEffect func() bool, fault ...func()) reply {
	d.t.Helper()
	d.insist("topology", nil) // A client that has yet to notice an earlier fault would not send the call.
	d.front.muted.Store(true)
	first := make(chan reply, 1)
	go func() { first <- d.try(call, args) }()
	await(d.t, call+" has taken effect", tookEffect)
	require.Empty(d.t, first, "the reply got through")
	for _, strike := range fault {
		strike()
	}
	d.front.hangUp()
	return <-first
}

// again returns the answer to a call whose reply was lost.
func (d *desk) again(first reply, call string, args object) reply {
	if first.Error == "" {
		return first
	}
	return d.insist(call, args)
}

func (d *desk) killLeaderDuringStart() {
	doomed := d.cluster.endpoint(0).cluster().Self
	await(d.t, "the first node leads a shard", func() bool {
		return slices.ContainsFunc(d.witness.cluster().Shards, func(s rest.Shard) bool { return s.Leader != nil && *s.Leader == doomed })
	})
	start := d.nextStart()
	all := []rest.Key(nil)
	first := d.loseReply("start", start, func() bool {
		all = d.witness.census()
		return len(all) > len(d.keys)
	}, d.cluster.Nodes[0].Kill)
	d.keys = append(d.keys, d.again(first, "start", start).Key)
	require.ElementsMatch(d.t, all, d.keys, "the repeat was not answered with the first attempt's instance")
}

func (d *desk) closePort() {
	for _, key := range d.keys {
		d.witness.waitOf(key, "SIGNAL")
	}
	closure := object{"name": "port-closed-Rotterdam", "variables": object{gateway.RequestIDVariable: "closure"}}
	d.repeatEvent("broadcast", closure, d.keys[0], "SIGNAL_RECEIVED")
	for _, key := range d.keys {
		await(d.t, "the shipment is rerouted", func() bool { return len(eventsOf(d.witness.journal(key), "JOB_COMPLETED")) == 2 })
	}
}

func (d *desk) clearCustoms() {
	clearance := func(n int) object {
		return object{"name": "customs-cleared", "correlationKey": fmt.Sprint("CUSTOMS-KP-", n), "id": fmt.Sprint("cleared-", n)}
	}
	d.repeatEvent("publish", clearance(1), d.keys[1], "MESSAGE_RECEIVED")
	for n := 2; n < len(d.keys); n++ {
		d.insist("publish", clearance(n))
	}
}

// repeatEvent requires that a repeat is answered with the key that an instance has already heard of.
func (d *desk) repeatEvent(call string, args object, instance rest.Key, eventType string) {
	var heard []rest.Event
	first := d.loseReply(call, args, func() bool {
		heard = eventsOf(d.witness.journal(instance), eventType)
		return len(heard) > 0
	})
	require.Equal(d.t, heard[0].Key, d.again(first, call, args).Key)
}

// cancel has no variables to carry an id. Without one, a repeat finds the instance ended.
func (d *desk) cancel(key rest.Key, withID bool) {
	args := object{"key": key, "id": "cancellation"}
	if !withID {
		d.insist("topology", nil)
		d.must("cancel", args)
		return
	}
	first := d.loseReply("cancel", args, func() bool { return d.witness.instance(key).State == "TERMINATED" })
	d.again(first, "cancel", args)
	require.Equal(d.t, 1, causedBy(d.witness.journal(key), "cancellation"))
}

func eventsOf(journal []rest.Event, eventType string) []rest.Event {
	return slices.DeleteFunc(slices.Clone(journal), func(e rest.Event) bool { return e.Type != eventType })
}
