package sim

import (
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// The processes in the folder models, and the message that their catches wait for.
const (
	delivery, mailroom, lateReader = "delivery", "mailroom", "late-reader"
	patrol, lookout, revised       = "patrol", "lookout", "revised"
	mail                           = "mail"
)

// Workers on any node ask for the first type of job, and one on one node for the second.
const commonJob, rareJob = "common", "rare"

const (
	// lasting outlasts any run, but not a great step of a clock.
	lasting     = 20 * time.Hour
	leaseLength = 3 * time.Second
)

// stories are the client scenarios. They check nothing themselves, but create the races that the
// rules then examine.
var stories = []func(*world){
	(*world).deliverParcel, (*world).deliverParcel, (*world).contend, (*world).correspond, (*world).correspond,
	(*world).writeDirectly, (*world).summon, (*world).alert, (*world).redeploy, (*world).repeatOne,
	(*world).raceDeadline,
}

// open deploys the models, and starts the workers and the watch on the layout.
func (w *world) open() {
	deployed := w.insist(w.identify(record.Request{Op: record.Deploy, Process: delivery}))
	w.must(deployed.OK(), "the models are refused: %s", deployed.Detail)
	w.opened = true
	w.persist(w.survey)
	home := w.anyNode()
	w.employ(func() { w.work(home, rareJob) })
	w.employ(func() { w.work(w.anyNode(), commonJob) })
	w.employ(func() { w.work(w.anyNode(), commonJob) })
	w.employ(func() {
		w.survey(w.anyNode())
		w.sleep(300 * time.Millisecond)
	})
}

func (w *world) employ(shift func()) {
	w.workers.spawn(func() {
		for !w.closed {
			shift()
		}
	})
}

func (w *world) tellStories() {
	w.keepSpawning(&w.storyTasks, w.storyGap, func() { oneOf(w.rand, stories...)(w) })
}

// meanwhile runs f beside the caller, beginning at some time within d.
func (w *world) meanwhile(d time.Duration, f func()) {
	w.storyTasks.spawn(func() {
		w.sleep(w.between(0, d))
		f()
	})
}

func (w *world) millis(most time.Duration) time.Duration {
	return w.between(0, most).Truncate(time.Millisecond)
}

// work polls once, and treats each job as a good or a bad worker might.
func (w *world) work(via *node, jobType string) {
	e, response := w.exchange(via, &api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{
		Type: jobType, MaxJobs: 16, Timeout: leaseLength.Milliseconds(), RequestTimeout: 700,
	}}})
	if !e.OK() {
		w.sleep(200 * time.Millisecond)
	}
	for _, job := range response.GetJobs().GetJobs() {
		lease := &record.Lease{Exchange: e, Job: record.Key(job.Key), Instance: record.Key(job.InstanceKey), Timeout: leaseLength}
		w.history.Leases = append(w.history.Leases, lease)
		w.lastJobAt = w.now
		complete := func() { w.write(record.Request{Op: record.Complete, Target: lease.Job}) }
		switch kind := w.rand.IntN(12); {
		case w.closing || kind > 3:
			w.meanwhile(50*time.Millisecond, complete)
		case kind == 3:
			w.meanwhile(5*time.Millisecond, complete)
			w.meanwhile(5*time.Millisecond, complete)
		case kind == 2:
			w.meanwhile(2*leaseLength, complete)
		case kind == 1:
			w.meanwhile(0, func() { w.write(record.Request{Op: record.Fail, Target: lease.Job, Retries: 2}) })
		}
	}
}

func (w *world) cancel(key record.Key) { w.write(record.Request{Op: record.Cancel, Target: key}) }

func (w *world) send(key record.Key, last bool) {
	w.write(record.Request{Op: record.Send, Target: key, Name: mail, Last: last})
}

// deliverParcel runs jobs and a timer, and sometimes cancels in the middle of them.
func (w *world) deliverParcel() {
	r := record.Request{Process: delivery, Name: oneOf(w.rand, commonJob, rareJob), Delay: w.millis(5 * time.Second)}
	if w.chance(0.5) {
		r.BusinessID = w.fresh("parcel")
	}
	if key := w.start(r); key != 0 {
		if w.chance(0.3) {
			w.meanwhile(r.Delay+200*time.Millisecond, func() { w.cancel(key) })
		}
		w.follow(key, 15*time.Second)
	}
}

// contend has several clients want one business id, and give it up again.
func (w *world) contend() {
	r := record.Request{Process: mailroom, BusinessID: w.fresh("contended"), Box: w.fresh("box"), Delay: lasting}
	for range 4 {
		w.meanwhile(200*time.Millisecond, func() {
			if key := w.start(r); key != 0 {
				w.cancel(key)
			}
		})
	}
}

// correspond publishes under one key to two processes, whose instances come, time
// out or are cancelled around the messages.
func (w *world) correspond() {
	box := w.fresh("box")
	for _, process := range []string{mailroom, lateReader, mailroom}[:1+w.rand.IntN(3)] {
		w.meanwhile(oneOf(w.rand, 0, 500*time.Millisecond), func() {
			r := record.Request{Process: process, Box: box, Delay: w.millis(time.Second)}
			if process == mailroom && w.chance(0.6) {
				r.Delay = lasting
			}
			if key := w.start(r); key != 0 {
				if w.chance(0.2) {
					w.meanwhile(300*time.Millisecond, func() { w.cancel(key) })
				}
				w.follow(key, 2*time.Second)
			}
		})
	}
	ttl := oneOf(w.rand, 0, 200*time.Millisecond, lasting, lasting)
	for left := w.rand.IntN(4); left >= 0; left-- {
		w.sleep(w.between(0, 200*time.Millisecond))
		w.write(record.Request{Op: record.Publish, Name: mail, Box: box, TTL: ttl, Last: left == 0 && w.chance(0.5)})
	}
}

// writeDirectly sends to an instance before its catch, at it, and after its end.
func (w *world) writeDirectly() {
	key := w.start(record.Request{Process: lateReader, Box: w.fresh("box"), Delay: w.millis(300 * time.Millisecond)})
	if key == 0 {
		return
	}
	for _, last := range []bool{false, true} {
		w.send(key, last)
		w.sleep(w.between(0, 200*time.Millisecond))
	}
	w.follow(key, 3*time.Second)
	w.send(key, true)
}

func (w *world) summon() {
	r := record.Request{Op: record.Publish, Name: record.StartMessage, Box: w.fresh("box"), TTL: lasting}
	for range 1 + w.rand.IntN(3) {
		w.meanwhile(300*time.Millisecond, func() { w.write(r) })
	}
}

// alert has listeners come and go around a few signals of a new name.
func (w *world) alert() {
	signal := record.Request{Op: record.Signal, Name: w.fresh("signal")}
	for range 1 + w.rand.IntN(3) {
		process := oneOf(w.rand, patrol, lookout)
		if key := w.start(record.Request{Process: process, Name: signal.Name, Box: w.fresh("box")}); key != 0 {
			w.meanwhile(0, func() {
				w.follow(key, oneOf(w.rand, time.Second, 7*time.Second))
				w.cancel(key)
			})
		}
		if w.chance(0.3) {
			w.meanwhile(20*time.Millisecond, func() { w.write(signal) })
		}
		w.write(signal)
	}
}

// redeploy starts a new revision through a few nodes as soon as it is acknowledged.
func (w *world) redeploy() {
	if w.chance(0.6) {
		return
	}
	w.insist(w.identify(record.Request{Op: record.Deploy, Process: revised, Revision: w.names}))
	for range 3 {
		w.meanwhile(oneOf(w.rand, 0, 10*time.Second), func() {
			w.call(w.anyNode(), w.identify(record.Request{Op: record.Start, Process: revised, Delay: 2 * time.Second}))
		})
	}
}

// repeatOne sends an old request again, as it was or with other content.
func (w *world) repeatOne() {
	if len(w.settled) == 0 {
		return
	}
	r := oneOf(w.rand, w.settled...)
	if r.Op != record.Cancel && r.Op != record.Fail && w.chance(0.3) {
		r.Token = w.fresh("t")
	}
	w.insist(r)
}
