package bench

import (
	"context"
	"sync"
	"time"

	"github.com/millrace-io/millrace/client"
)

// The bystander is a light process that runs beside a flood and has nothing to do with it. Each
// instance has a short timer and is sent one message. What it experiences says whether the cluster
// keeps an overload to those who cause it.
const (
	bystanderProcess = "bystander"
	bystanderModel   = `
nap: intermediateCatchEvent; duration PT2S
news: intermediateCatchEvent; message bystander-news =key
start -> nap
start -> news`
	bystandersPerSecond = 50
	// bystanderLimit is for the p99 of its requests, while the flood lasts and until the cluster must have recovered.
	bystanderLimit = 250 * time.Millisecond
)

// withBystander adds the bystander to a trial, from its start until some time after its end.
func (r *run) withBystander(t trial, afterwards time.Duration) trial {
	r.deploySketches(map[string]string{bystanderProcess: bystanderModel})
	s := r.newSchedule(bystandersPerSecond, t.duration+afterwards)
	c := r.newCohort(bystanding, s.count())
	t.drive = append(t.drive, func(m *meter) {
		var running sync.WaitGroup
		defer running.Wait()
		for i, offset := range s.arrivals() {
			if !r.sleepUntil(m.Start.Add(offset)) {
				return
			}
			running.Go(func() { c.keys[i] = r.runBystander(m, c.item(i), m.Start.Add(offset)) })
		}
	})
	return t
}

// runBystander takes one instance from its start to its end, and returns its key.
func (r *run) runBystander(m *meter, it item, planned time.Time) int64 {
	correlationKey := r.id(it, stepReference)
	start := client.StartRequest{
		ProcessID: bystanderProcess, BusinessID: r.trackingNumber(it), RequestID: r.id(it, stepStart),
		Variables: map[string]any{"key": correlationKey},
	}
	key, err := r.send(m, request{kindBystanderStart, it, planned, true, func(d endpoint) (int64, error) {
		started, err := d.Start(r.ctx, start)
		return started.InstanceKey, err
	}})
	if err != nil {
		return refused
	}
	message := client.PublishRequest{Name: "bystander-news", CorrelationKey: correlationKey, TimeToLive: messageLife, RequestID: r.id(it, stepCustoms)}
	_, err = r.send(m, request{kindBystanderPublish, it, time.Now(), true, func(d endpoint) (int64, error) { return d.Publish(r.ctx, message) }})
	if err == nil {
		r.awaitBystander(m, it, key)
	}
	return key
}

// awaitBystander samples how late an instance's timer fired by its journal, and how long after the
// due time the instance was seen to have ended. The second needs the message as well.
func (r *run) awaitBystander(m *meter, it item, key int64) {
	_, err := ask(r, func(ctx context.Context) (client.Instance, error) { return r.reader.Await(ctx, key) })
	seen := time.Now()
	if err != nil {
		r.wrong(it, "waiting for the end of instance %d: %v", key, err)
		return
	}
	journal, err := ask(r, func(ctx context.Context) (client.Journal, error) { return r.reader.Journal(ctx, key, 1, 0) })
	fired := 0
	for _, event := range journal.Events {
		if event.Type != "TIMER_FIRED" {
			continue
		}
		fired++
		m.time(timerLate, event.Time.Sub(event.DueAt))
		m.time(timerSeen, seen.Sub(event.DueAt))
		if event.Time.Before(event.DueAt) {
			m.add(countEarlyTimers, 1)
			r.wrong(it, "its timer was due at %s and fired at %s", event.DueAt, event.Time)
		}
	}
	if fired != 1 {
		r.wrong(it, "its journal shows %d fired timers (error: %v)", fired, err)
	}
	m.add(countJournals, 1)
}
