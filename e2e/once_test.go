package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/gateway/rest"
)

// A repeater sends each write through every node, and keeps it to send again.
type repeater struct {
	*cluster
	sent map[request]string
}

// everywhere races a request through all nodes, and returns the one answer.
func (r *repeater) everywhere(req request) string {
	r.t.Helper()
	answers := make([]response, len(r.Nodes))
	var race sync.WaitGroup
	for i := range answers {
		race.Go(func() { answers[i] = r.endpoint(i).try(req) })
	}
	race.Wait()
	first := r.endpoint(0).must(req).body
	for _, a := range answers {
		if a.final() {
			require.Equal(r.t, first, a.body, req.path)
		}
	}
	r.sent[req] = first
	return first
}

func TestTheSameWriteThroughEveryNodeHasOneEffect(t *testing.T) {
	t.Parallel()
	r := &repeater{found(t, 3), map[request]string{}}
	d := r.endpoint(1)
	o := order{ref: "o-1", hold: "PT1H"}
	var writes []request
	once := func(req request) string {
		writes = append(writes, req)
		return r.everywhere(req)
	}
	key := decode[rest.Started](t, once(o.start())).ProcessInstanceKey
	job := d.waitOf(key, "JOB").Key
	once(post(object{"retries": 2, "errorMessage": "jammed"}, "/v2/jobs/%d/failure", job))
	once(post(object{"errorCode": "no-box"}, "/v2/jobs/%d/error", job))
	once(write("PATCH", object{"changeset": object{"retries": 5}}, "/v2/jobs/%d", job))
	once(post(nil, "/v2/incidents/%d/resolution", d.waitOf(key, "INCIDENT").Key))
	once(write("PUT", object{"variables": object{"note": "fragile"}}, "/v2/element-instances/%d/variables", key))
	once(completion(job))
	once(post(object{"name": "remark"}, "/api/v1/instances/%d/messages", key))
	signal := post(object{"signalName": "recall-o-1"}, "/v2/signals/broadcast")
	once(signal)
	await(t, "the signal has arrived", func() bool { return causedBy(d.journal(key), signal.id) > 0 })
	once(o.payment(object{"price": 2}))
	d.waitOf(key, "TIMER")
	once(post(nil, "/v2/process-instances/%d/cancellation", key))

	// A deployment that took effect again would become version 4.
	r.everywhere(deployment(orderModel + "<!-- 2 -->"))
	d.must(deployment(orderModel + "<!-- 3 -->"))
	// A message that was published again would reach this one.
	bystander := d.start(o)
	d.pack(bystander)

	r.killAll()
	r.revive(r.Nodes...)
	for req, first := range r.sent {
		require.Equal(t, first, r.endpoint(2).must(req).body, req.path)
	}
	journal := d.journal(key)
	for _, req := range writes {
		require.Equal(t, 1, causedBy(journal, req.id), req.path)
	}
	require.ElementsMatch(t, []rest.Key{key, bystander}, d.census())
	d.must(post(nil, "/v2/process-instances/%d/cancellation", bystander))
	for _, req := range writes {
		require.Zero(t, causedBy(d.journal(bystander), req.id), req.path)
	}
	require.EqualValues(t, 3, answer[rest.Started](d, o.start()).ProcessDefinitionVersion)
}

func TestIDsAreRefusedForOtherContent(t *testing.T) {
	t.Parallel()
	c := found(t, 3)
	o := order{ref: "o-1"}
	key := c.endpoint(0).start(o)
	for i, req := range []request{
		o.start(), o.payment(object{"from": "o-1 "}), deployment(orderModel + "<!-- o-1 -->"),
		post(object{"signalName": "s", "variables": object{"from": "o-1 "}}, "/v2/signals/broadcast"),
		post(object{"name": "remark", "variables": object{"from": "o-1 "}}, "/api/v1/instances/%d/messages", key),
	} {
		c.endpoint(i).must(req)
		req.body = strings.NewReplacer("o-1 ", "o-2 ", `"count":3`, `"count":4`).Replace(req.body)
		require.Equal(t, 422, c.endpoint(i+1).send(req).status, req.path)
	}

	named := func() request {
		return post(object{"processDefinitionId": "order", "businessId": "B-1", "variables": o.variables()}, "/v2/process-instances")
	}
	holder := answer[rest.Started](c.endpoint(0), named()).ProcessInstanceKey
	conflict := c.endpoint(1).send(named())
	require.Equal(t, 409, conflict.status)
	require.Contains(t, conflict.body, fmt.Sprintf(`"processInstanceKey":"%d"`, holder))
	c.endpoint(2).must(post(nil, "/v2/process-instances/%d/cancellation", holder))
	require.NotEqual(t, holder, answer[rest.Started](c.endpoint(1), named()).ProcessInstanceKey)
}
