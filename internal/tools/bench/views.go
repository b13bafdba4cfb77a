package bench

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
)

const (
	// questionGap is the time between two pages, and between two counts, from each generator.
	questionGap = 50 * time.Millisecond
	pageLength  = 100
)

// errPartial stands for an answer that lacks a shard or was cut short, which must not pass for a quick one.
var errPartial = &client.Error{Code: client.CodeUnavailable, Outcome: client.Refused, Detail: "the answer is partial"}

// views is the main job, with operators looking on.
func (r *run) views() *meter {
	r.chooseRate(1)
	endpoints, hangUp := r.dialREST()
	defer hangUp()
	t := r.shipmentTrial(r.rate, r.cfg.Duration)
	t.drive = append(t.drive,
		func(m *meter) { r.keepAsking(m, kindPage, questionGap, endpoints, r.firstPage) },
		func(m *meter) { r.keepAsking(m, kindCounts, questionGap, endpoints, r.counts) })
	return r.conduct(t)
}

// dialREST returns an endpoint for each of the generator's nodes, and what closes them.
func (r *run) dialREST() (endpoints []*restEndpoint, hangUp func()) {
	for _, address := range r.servers.http {
		endpoints = append(endpoints, newRESTEndpoint(r.servers.login, address))
	}
	return endpoints, func() {
		for _, d := range endpoints {
			d.Close()
		}
	}
}

// keepAsking puts a question to random nodes at its planned times, whatever became of the earlier ones.
func (r *run) keepAsking(m *meter, k kind, gap time.Duration, endpoints []*restEndpoint, question func(*restEndpoint) error) {
	var unanswered sync.WaitGroup
	defer unanswered.Wait()
	for planned := m.Start; planned.Sub(m.Start) < m.Duration && r.sleepUntil(planned); planned = planned.Add(gap) {
		unanswered.Go(func() {
			err := question(endpoints[r.nodeOf(r.anyNode())])
			m.firstAttempt(k, planned, err)
			if err == nil {
				m.answered(k, planned)
			} else if !transient(err) {
				r.wrong(item{role: waiting}, "%s failed: %v", k, err)
			}
		})
	}
}

// firstPage asks for the newest shipments at one of the two places where residents wait.
func (r *run) firstPage(d *restEndpoint) error {
	type instance struct{ ProcessDefinitionID, State string }
	var reply struct {
		Items         []instance
		Page          struct{ HasMore bool }
		MissingShards []int64
	}
	element := []string{"await-customs", "hold"}[rand.N(2)]
	err := d.call(r.ctx, "/v2/process-instances/search?allowPartial=true", "", object{
		"filter": object{"processDefinitionId": "shipment", "state": "ACTIVE", "elementId": element},
		"sort":   []object{{"field": "startDate", "order": "DESC"}}, "page": object{"limit": pageLength},
	}, &reply)
	// The last residents may still be on their way to their places.
	least := min(pageLength, r.cfg.Residents*residentsOnTimers/100/2)
	switch {
	case err != nil:
		return err
	case len(reply.MissingShards) > 0 || reply.Page.HasMore && len(reply.Items) < pageLength:
		return errPartial
	case len(reply.Items) < least || slices.ContainsFunc(reply.Items, func(i instance) bool { return i != instance{"shipment", "ACTIVE"} }):
		r.wrong(item{role: waiting}, "the first page at %s should have %d active shipments or more, and has %v", element, least, reply.Items)
	}
	return nil
}

// counts asks how many instances are at each element.
func (r *run) counts(d *restEndpoint) error {
	var reply struct {
		Definitions   []struct{ Elements []struct{ Active int } }
		MissingShards []int64
	}
	if err := d.call(r.ctx, "/api/v1/counts", "", nil, &reply); err != nil {
		return err
	}
	if len(reply.MissingShards) > 0 {
		return errPartial
	}
	active := 0
	for _, definition := range reply.Definitions {
		for _, element := range definition.Elements {
			active += element.Active
		}
	}
	if residents := r.cfg.Residents * len(r.servers.all); active < residents {
		r.wrong(item{role: waiting}, "%d elements are counted as active, though there are %d residents", active, residents)
	}
	return nil
}
