package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/model/variables"
)

// These scenarios show whether what is gained on the main job holds for other work.

const (
	// A large shipment's start has so many more variables of this size, which makes it 10 KB.
	extraVariables, extraBytes = 38, 240
	// One dormant shipment in coldEvery takes a step, so that few find another's block in the cache.
	coldEvery = 8

	inspectedProcess = "inspected-shipment"
)

// inspections are the tasks that come before the booking in inspectedProcess, and their jobs' types.
var inspections = strings.Fields("weigh measure label scan seal insure price invoice pack")

func (r *run) large() *meter {
	r.bulky = true
	return r.shipments()
}

// withBulk takes a start's variables.
func (w *workload) withBulk(it item, doc []byte) []byte {
	source := it.random(w.contentSalt, stepBulk)
	doc = slices.Grow(doc, extraVariables*(extraBytes+16))
	value := make([]byte, 0, extraBytes+2)
	for n := range extraVariables {
		value = append(appendNoise(append(value[:0], '"'), source, extraBytes, noiseAlphabet), '"')
		doc = variables.Append(doc, fmt.Append(nil, "parcel", n), value)
	}
	return doc
}

func (r *run) tasks() *meter {
	r.inspected = true
	_, err := r.reader.Deploy(r.ctx, client.DeployRequest{Resources: []client.Resource{{Name: inspectedProcess + ".bpmn", Content: inspectedModel()}}})
	if err != nil {
		r.abort(err)
	}
	return r.atRateOrScore(func(rate float64, duration time.Duration) trial {
		t := r.shipmentTrial(rate, duration)
		t.jobTypes = append(t.jobTypes, inspections...)
		return t
	})
}

// inspectedModel is the main job's with the inspections, one after another.
func inspectedModel() []byte {
	var chain strings.Builder
	from := "created"
	for _, task := range inspections {
		fmt.Fprintf(&chain, `<bpmn:sequenceFlow id="to-%s" sourceRef="%s" targetRef="%[1]s" /><bpmn:serviceTask id="%[1]s">
			<bpmn:extensionElements><zeebe:taskDefinition type="%[1]s" /></bpmn:extensionElements></bpmn:serviceTask>`, task, from)
		from = task
	}
	model := models.Shipment
	for _, change := range [][2]string{
		{`id="shipment"`, `id="` + inspectedProcess + `"`},
		{`sourceRef="created"`, `sourceRef="` + from + `"`},
		{`</bpmn:process>`, chain.String() + `</bpmn:process>`},
	} {
		model = bytes.Replace(model, []byte(change[0]), []byte(change[1]), 1)
	}
	return model
}

// inspectionsOf returns the inspections that an instance goes through.
func (w *workload) inspectionsOf(it item) []string {
	if w.inspected && it.role == travelling {
		return inspections
	}
	return nil
}

// variablesAt returns those that a job should come with, unless it is a reroute.
func (w *workload) variablesAt(it item, jobType string) []byte {
	doc := w.startVariables(it)
	for _, task := range w.inspectionsOf(it) {
		if task == jobType {
			break
		}
		doc = variables.Append(doc, []byte(task), variables.Get(raw(w.result(it, task).Variables), task))
	}
	return doc
}

// cold sends shipments that lie on the disk their message, in no order. They then wait for a month.
func (r *run) cold() *meter {
	r.chooseRate(1)
	s := r.newSchedule(r.rate, r.cfg.Duration)
	all := r.newCohort(dormant, s.count()*coldEvery)
	r.load("dormant shipments", all, spread)
	c := all.part(0, coldEvery)
	r.await(c, loaded)
	r.chill()

	order := rand.New(rand.NewPCG(r.contentSalt, 0)).Perm(len(c.keys))
	return r.conduct(trial{
		rate: r.rate, duration: r.cfg.Duration, start: r.cfg.StartAt,
		drive: []func(*meter){func(m *meter) {
			messages := &cohort{keys: make([]int64, len(order))}
			r.offer(m, s, kindPublish, messages, func(i int, planned time.Time) (int64, error) {
				return r.send(m, r.clearanceRequest(c.item(order[i]), planned))
			})
			r.await(c.tail(), finished)
		}},
		audits: []func(*meter){func(m *meter) {
			r.audit(m, c, finished, func(_ int, got reading) { m.completed(got.cleared) })
		}},
	})
}
