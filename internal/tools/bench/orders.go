package bench

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/client"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
)

// Orders are what an operator works on in the scenarios batch-resolve, batch-migrate and by-variable. There are
// as many as residents. Each waits for a job that no worker completes, and has an indexed variable.
const (
	orderSketch  = "pack: serviceTask; job =queue\nstart -> pack -> end"
	orderIndex   = `<extensionElements><z:properties><z:property name="millrace:index" value="orderId"/></z:properties></extensionElements>`
	endOfProcess = "</process>"
)

// orderProcess is the run's own, so that a filter by it finds nobody else's instances.
func (w *workload) orderProcess() string { return "order-" + w.run }

// isFaulty holds for every other order. Those have a job type of their own, so that their jobs can be failed.
func (it item) isFaulty() bool { return it.number%2 == 1 }

func (w *workload) orderJobType(isFaulty bool) string {
	if isFaulty {
		return w.run + "-pack-faulty"
	}
	return w.run + "-pack"
}

// deployOrders deploys a version of the orders' process, and returns its key. Another remark makes another version.
func (r *run) deployOrders(remark string) int64 {
	model := bpmntest.Sketch(r.orderProcess(), orderSketch)
	model = bytes.Replace(model, []byte(endOfProcess), []byte(orderIndex+"<!-- "+remark+" -->"+endOfProcess), 1)
	request := client.DeployRequest{Resources: []client.Resource{{Name: "order.bpmn", Content: model}}}
	deployed, err := ask(r, func(ctx context.Context) (client.Deployment, error) { return r.reader.Deploy(ctx, request) })
	if err != nil {
		r.abort(err)
		return 0
	}
	return deployed.Definitions[0].Key
}

func (r *run) loadOrders() *cohort {
	if r.cfg.Generators > 1 || r.cfg.Residents == 0 {
		r.abort(errors.New("this scenario needs one generator, and --residents above 0"))
	}
	r.deployOrders("first version")
	total, _ := r.residents()
	orders := r.newCohort(ordered, total)
	offClock := unmeasured()
	r.each("loading orders", total, func(i int) {
		it := orders.item(i)
		start := client.StartRequest{
			ProcessID: r.orderProcess(), BusinessID: r.trackingNumber(it), RequestID: r.id(it, stepStart),
			Variables: object{"orderId": r.id(it, stepReference), "queue": r.orderJobType(it.isFaulty())},
		}
		orders.keys[i], _ = r.send(offClock, request{kindStart, it, time.Now(), true, func(d endpoint) (int64, error) {
			started, err := d.Start(r.callContext(), start)
			return started.InstanceKey, err
		}})
	})
	return orders
}

// raiseIncidents fails the job of each faulty order, leaving it no retries.
func (r *run) raiseIncidents(orders *cohort) {
	total := int64(len(orders.keys) / 2)
	var raised atomic.Int64
	defer every(progressInterval, func() { r.say("raising incidents: %d of %d", raised.Load(), total) })()
	watch := newVigil()
	var workers sync.WaitGroup
	for range callsPerEndpoint {
		workers.Go(func() {
			for raised.Load() < total && r.ctx.Err() == nil {
				if failed := r.failFaultyJobs(); failed > 0 {
					raised.Add(failed)
					watch.arrived()
				} else if !watch.goesOn() {
					r.abort(errors.New("the jobs of some orders were never handed out"))
				}
			}
		})
	}
	workers.Wait()
}

// failFaultyJobs polls once, and returns how many of the jobs it has failed.
func (r *run) failFaultyJobs() (failed int64) {
	poll := client.ActivateJobsRequest{Type: r.orderJobType(true), Timeout: lease, MaxJobs: jobsPerPoll, RequestTimeout: pollWait}
	jobs, _ := ask(r, func(ctx context.Context) ([]client.Job, error) { return r.reader.ActivateJobs(ctx, poll) })
	for _, job := range jobs {
		failure := client.FailJobRequest{JobKey: job.Key, ErrorMessage: "the warehouse did not answer"}
		// A job that was handed out twice is refused the second time.
		if _, err := ask(r, func(ctx context.Context) (any, error) { return nil, r.reader.FailJob(ctx, failure) }); err == nil {
			failed++
		}
	}
	return failed
}

// byVariable is the main job, while an operator finds orders by their indexed variable.
func (r *run) byVariable() *meter {
	r.chooseRate(1)
	orders := r.loadOrders()
	endpoints, hangUp := r.dialREST()
	defer hangUp()
	t := r.shipmentTrial(r.rate, r.cfg.Duration)
	t.drive = append(t.drive, func(m *meter) {
		r.keepAsking(m, kindByVariable, questionGap, endpoints, func(d *restEndpoint) error {
			it := orders.item(rand.N(len(orders.keys)))
			variable := object{"name": "orderId", "value": `"` + r.id(it, stepReference) + `"`}
			return r.findOnly(d, it, object{"processDefinitionId": r.orderProcess(), "variables": []object{variable}})
		})
	})
	return r.conduct(t)
}
