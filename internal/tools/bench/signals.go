package bench

import (
	"context"
	"time"

	"github.com/millrace-io/millrace/client"
)

// signalWatchGap is how many narrow signals go by for each that is followed from outside.
const signalWatchGap = 100

func (r *run) fanout() *meter {
	r.chooseRate(1)
	subscribers := r.loadSubscribers()
	r.chill()
	return r.conduct(r.withClosure(r.shipmentTrial(r.rate, r.cfg.Duration), subscribers))
}

func (r *run) loadSubscribers() *cohort {
	c := r.newCohort(stranded, r.cfg.share(r.cfg.Subscribers))
	// A signal is owed only to waits that are open, so every one is seen to be.
	r.load("the closure's subscribers", c, whole)
	return c
}

// withClosure adds the signal that c waits for to a trial.
func (r *run) withClosure(t trial, c *cohort) trial {
	var sent time.Time
	t.burstTypes = append(t.burstTypes, reroute)
	t.drive = append(t.drive, func(m *meter) {
		sent = m.Start.Add(r.eventOffset())
		r.closePort(m, item{closure, 0}, sent)
		r.await(c.tail(), finished)
	})
	t.audits = append(t.audits, func(m *meter) {
		m.add(countSubscribers, len(c.keys))
		r.audit(m, c, finished, func(_ int, got reading) { m.delivered(sent, got) })
	})
	return t
}

// closePort is called by every generator alike, and the request id makes it one signal.
func (r *run) closePort(m *meter, signal item, planned time.Time) {
	r.sleepUntil(planned)
	// One request has no p99, so it is kept apart from those of the shipments.
	key, err := r.sendSignal(newMeter(), signal, planned)
	if err != nil {
		return
	}
	m.time(signalAck, time.Since(planned))
	r.checkSignal(m, signal, key, r.cfg.Subscribers)
	m.time(signalSeen, time.Since(planned))
	r.say("the closure was reported complete after %s", time.Since(planned).Round(time.Millisecond))
}

func (m *meter) delivered(sent time.Time, got reading) {
	if !got.signalled.IsZero() { // An instance that was checked by its view does not say.
		m.time(signalDelivery, got.signalled.Sub(sent))
	}
}

// awaitSignal returns a signal's status once it is complete, or stallTimeout has passed.
func (r *run) awaitSignal(key int64) (client.SignalStatus, error) {
	for since := time.Now(); ; {
		status, err := ask(r, func(ctx context.Context) (client.SignalStatus, error) { return r.watcher.SignalStatus(ctx, key) })
		if err != nil || status.Complete || time.Since(since) > stallTimeout || !r.sleepUntil(nextLook(since)) {
			return status, err
		}
	}
}

func (r *run) checkSignal(m *meter, signal item, key int64, owed int) bool {
	status, err := r.awaitSignal(key)
	switch {
	case err != nil:
		r.wrong(signal, "the status of signal %d: %v", key, err)
	case !status.Complete || status.Delivered != int64(owed):
		r.wrong(signal, "it is owed to %d instances, but its status reads %+v", owed, status)
	default:
		m.sample(signalShards, float64(status.Shards))
		return true
	}
	return false
}

func (r *run) signals() *meter { return r.atRateOrScore(r.signalTrial) }

// signalTrial loads fresh subscribers for each signal that it will send.
func (r *run) signalTrial(rate float64, duration time.Duration) trial {
	s := r.newSchedule(rate, duration)
	each := r.cfg.Subscribers
	signals := r.newCohort(narrow, s.count())
	subscribers := r.newCohort(listening, len(signals.keys)*each)
	r.load("subscribers", subscribers, whole)

	owed := subscribers.part(0, 1)
	sent := make([]time.Time, len(signals.keys))
	acknowledged := make([]time.Time, len(signals.keys))
	drive := func(m *meter) {
		r.offer(m, s, kindBroadcast, signals, func(i int, planned time.Time) (int64, error) {
			key, err := r.sendSignal(m, signals.item(i), planned)
			sent[i] = planned
			acknowledged[i] = time.Now()
			if err == nil && i%signalWatchGap == 0 {
				_, _ = r.awaitSignal(key) // The audit judges it.
				m.trend(signalSeen, planned, time.Since(planned))
			}
			return key, err
		})
		for i := range owed.keys {
			if signals.keys[i/each] <= 0 {
				owed.keys[i] = notSent
			}
		}
		r.await(owed.tail(), finished)
	}
	audit := func(m *meter) {
		r.audit(m, owed, finished, func(i int, got reading) {
			m.delivered(sent[i/each], got)
			if len(got.jobWaits) > 0 {
				rerouting := got.jobWaits[len(got.jobWaits)-1]
				m.time(jobWait, rerouting)
				m.trend(transit, sent[i/each], rerouting)
			}
		})
		r.each("reading signals", len(signals.keys), func(i int) {
			it := signals.item(i)
			if key := signals.keys[i]; key > 0 && r.checkSignal(m, it, key, r.audience(it)) {
				m.completed(acknowledged[i])
			}
		})
	}
	return trial{
		rate: rate, duration: duration, start: r.cfg.StartAt, jobTypes: []string{reroute},
		drive: []func(*meter){drive}, audits: []func(*meter){audit},
	}
}
