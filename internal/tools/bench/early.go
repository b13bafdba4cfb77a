package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/millrace-io/millrace/client"
)

const (
	// One shipment in strayEvery is joined by a message that nobody waits for, which makes those one message in ten.
	strayEvery = 9
	// returnsPerNode instances of the second process wait throughout.
	returnsPerNode = 100

	returnProcess = "returned-shipment"
	returnSketch  = "await-customs: receiveTask; message customs-cleared =customsRef\nstart -> await-customs -> end"
)

// early is the main job with the messages of a real business. A search first finds the score of the main job itself.
func (r *run) early() *meter {
	var plainRate float64
	if r.cfg.Rate == 0 {
		plainRate, _ = r.search(r.shipmentTrial, r.cfg.Duration)
	}
	r.deploySketches(map[string]string{returnProcess: returnSketch})
	returns := r.newCohort(returning, r.cfg.share(returnsPerNode*len(r.servers.all)))
	r.load("the instances of a second process", returns, whole)
	r.publishesEarly = true
	m := r.atRateOrScore(r.earlyTrial)
	if plainRate > 0 {
		m.sample(shareOfShipments, r.rate/plainRate)
	}

	r.audit(m, returns, loaded, func(int, reading) {})
	r.clearResidents(returns)
	r.pending.Wait()
	r.audit(m, returns, finished, func(int, reading) {})
	return m
}

// clearsEarly reports whether a shipment's message is sent, and acknowledged, before the result of its job.
func (w *workload) clearsEarly(it item) bool {
	return w.publishesEarly && it.role == travelling && it.random(w.contentSalt, stepEarly).Uint64()%2 == 0
}

func (r *run) earlyTrial(rate float64, duration time.Duration) trial {
	t := r.shipmentTrial(rate, duration)
	s := r.newSchedule(rate/strayEvery, duration)
	strays := r.newCohort(stray, s.count())
	t.drive = append(t.drive, func(m *meter) {
		// These are requests of the trial, but not among the arrivals that it offers.
		apart := unmeasured()
		apart.Start = m.Start
		apart.givenUp = m.givenUp
		r.offer(apart, s, kindPublish, strays, func(i int, planned time.Time) (int64, error) {
			return r.send(m, r.clearanceRequest(strays.item(i), planned))
		})
	})
	t.audits = append(t.audits, func(*meter) {
		r.each("reading messages", len(strays.keys), func(i int) {
			if key := strays.keys[i]; key > 0 {
				status, err := ask(r, func(ctx context.Context) (client.MessageStatus, error) { return r.reader.MessageStatus(ctx, key) })
				err = cmp.Or(err, r.checkStray(strays.item(i), status))
				if err != nil {
					r.wrong(strays.item(i), "message %d: %v", key, err)
				}
			}
		})
	})
	return t
}

// checkStray returns an error unless a message that has no taker is still kept.
func (w *workload) checkStray(it item, status client.MessageStatus) error {
	sent := w.clearance(it)
	kept := status.State == "BUFFERED" || status.State == "EXPIRED" && time.Since(status.PublishedAt) >= messageLife
	if !kept || len(status.Deliveries) > 0 || status.Name != sent.Name || status.CorrelationKey != sent.CorrelationKey {
		return fmt.Errorf("nobody waits for the key %s, but its status reads %+v", sent.CorrelationKey, status)
	}
	return nil
}

// A returnCourse waits for a message of the shipments' name, under a key of its own.
type returnCourse struct{ *workload }

func (c returnCourse) start(it item) client.StartRequest {
	return c.startOf(it, returnProcess, []byte(`{"customsRef":"`+c.id(it, stepReference)+`"}`))
}

func (c returnCourse) story(it item, s stage) story {
	told := begun(c.start(it))
	if s == loaded {
		return told
	}
	return append(told.withMessage(c.clearance(it)), milestone{event: instanceCompleted})
}

func (returnCourse) serve(item, client.Job) (client.CompleteJobRequest, error) {
	return client.CompleteJobRequest{}, errors.New("its process has no jobs")
}
