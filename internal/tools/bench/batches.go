package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/client"
)

const (
	// batchLimit is for the p99 of the shipments' requests beside a batch operation and a killed node.
	batchLimit = 250 * time.Millisecond
	// batchLookGap is the time between two reads of an operation's progress.
	batchLookGap = 100 * time.Millisecond
	// downtime is how long the killed node stays down.
	downtime = 3 * time.Second
)

// A batchPlan is a batch operation on orders.
type batchPlan struct {
	route string
	// body lacks the filter.
	body object
	// event is what the operation adds to the journal of each order that it selects.
	event   string
	selects func(item) bool
}

func (r *run) batchResolve() *meter {
	r.chooseRate(1)
	orders := r.loadOrders()
	r.raiseIncidents(orders)
	return r.besideBatch(orders, batchPlan{"incident-resolution", object{}, "INCIDENT_RESOLVED", item.isFaulty})
}

func (r *run) batchMigrate() *meter {
	r.chooseRate(1)
	orders := r.loadOrders()
	migration := object{
		"targetProcessDefinitionKey": fmt.Sprint(r.deployOrders("second version")),
		"mappingInstructions":        []object{{"sourceElementId": "pack", "targetElementId": "pack"}},
	}
	return r.besideBatch(orders, batchPlan{"migration", object{"migrationPlan": migration}, "INSTANCE_MIGRATED", func(item) bool { return true }})
}

// besideBatch is the main job, a third of the way into which a batch operation begins.
func (r *run) besideBatch(orders *cohort, plan batchPlan) *meter {
	crash := r.setVictimAside()
	during := &window{meter: newMeter()}
	var reported int
	t := r.shipmentTrial(r.rate, r.cfg.Duration)
	t.drive = append(t.drive, func(m *meter) {
		began := m.Start.Add(r.eventOffset())
		r.sleepUntil(began)
		during.from = began
		m.window.Store(during)
		reported = r.runBatch(plan, crash)
		ended := time.Now()
		during.until.Store(&ended)
		m.time(batchTime, ended.Sub(began))
		m.time(batchOverrun, max(0, ended.Sub(m.Start.Add(m.Duration))))
	})
	t.audits = append(t.audits, func(m *meter) { r.auditBatch(m, orders, plan, reported) })
	m := r.conduct(t)
	m.ServerCPU = 0 // That of the killed node is lost.
	m.sample(batchP99, during.worstP99())
	return m
}

// setVictimAside stops sending to the last of the run's own nodes, as a load balancer would once that is down.
// It returns what kills that node and starts it again. Other people's nodes, and too few, are left alone.
func (r *run) setVictimAside() (crash func()) {
	s := r.servers
	if s.own == nil || len(s.all) < 3 {
		return func() { r.say("no node is killed: that needs --nodes 3 or more") }
	}
	last := len(s.all) - 1
	s.http = s.http[:last]
	s.grpc = s.grpc[:last]
	if err := r.openEndpoints(r.cfg.Protocol); err != nil {
		r.abort(err)
	}
	r.reconnect()
	return func() {
		victim := s.own.Nodes[last]
		r.say("killing %s", victim.Name)
		s.stopGuard()
		victim.Kill()
		r.sleepUntil(time.Now().Add(downtime))
		err := victim.Start()
		if err == nil {
			err = r.guard(s)
		}
		if err != nil {
			r.abort(err)
		}
	}
}

// runBatch takes an operation to its end, and returns how many instances it says that it has changed.
// It sets crash off once it has seen the operation change any.
func (r *run) runBatch(plan batchPlan, crash func()) (changed int) {
	d := newRESTEndpoint(r.servers.login, r.servers.http[0])
	defer d.Close()
	var created struct{ BatchOperationKey string }
	plan.body["filter"] = object{"processDefinitionId": r.orderProcess()}
	if err := d.call(r.ctx, "/v2/process-instances/"+plan.route, r.run, plan.body, &created); err != nil {
		r.abort(fmt.Errorf("begin the batch operation: %w", err))
	}
	watch := newVigil()
	for r.sleepUntil(time.Now().Add(batchLookGap)) {
		var status struct {
			State, EndDate           string
			OperationsCompletedCount int
		}
		err := d.call(r.ctx, "/v2/batch-operations/"+created.BatchOperationKey, "", nil, &status)
		if status.OperationsCompletedCount > changed {
			if changed == 0 {
				r.say("the operation is %s, and has changed %d instances", status.State, status.OperationsCompletedCount)
				r.pending.Go(crash)
			}
			changed = status.OperationsCompletedCount
			watch.arrived()
		}
		if status.EndDate != "" {
			return status.OperationsCompletedCount
		}
		if !watch.goesOn() {
			r.abort(fmt.Errorf("the batch operation has stood still for %s (error: %v)", stallTimeout, err))
		}
	}
	return changed
}

// auditBatch reads every order's journal, which must show the change once if the order was selected, and otherwise never.
func (r *run) auditBatch(m *meter, orders *cohort, plan batchPlan, reported int) {
	var total atomic.Int64
	r.each("reading the orders' journals", len(orders.keys), func(i int) {
		it := orders.item(i)
		journal, err := ask(r, func(ctx context.Context) (client.Journal, error) { return r.reader.Journal(ctx, orders.keys[i], 1, 0) })
		changes := 0
		for _, event := range journal.Events {
			if event.Type == plan.event {
				changes++
			}
		}
		want := 0
		if plan.selects(it) {
			want = 1
		}
		if err != nil || changes != want {
			r.wrong(it, "its journal has %d events %s, and should have %d (error: %v)", changes, plan.event, want, err)
		}
		total.Add(int64(changes))
	})
	m.add(countJournals, len(orders.keys))
	m.add(countBatchChanges, int(total.Load()))
	if int(total.Load()) != reported {
		r.wrongAbout("the batch operation", "it says that it has changed %d instances, but the journals show %d changes", reported, total.Load())
	}
}

// A window tallies apart the requests that were planned in some period, such as that of a batch operation.
type window struct {
	*meter
	from time.Time
	// until is nil while the period lasts.
	until atomic.Pointer[time.Time]
	// These two are nil unless the period is that of a fault.
	previous *window
	trouble  *trouble
}

// windowAt returns the window that covers a time, or nil.
func (m *meter) windowAt(planned time.Time) *window {
	w := m.window.Load()
	for w != nil && !w.covers(planned) {
		w = w.previous
	}
	return w
}

func (w *window) covers(planned time.Time) bool {
	until := w.until.Load()
	return !planned.Before(w.from) && (until == nil || planned.Before(*until))
}
