package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// A gatedToken is that of an instance at home. After a nap, it needs a buffered message from a third site, which is cut off meanwhile.
// So it goes on long after its cause.
type gatedToken struct {
	distantSites
	key  uint64
	box  string
	heal func()
}

// gate starts such an instance, whose model goes on from the element "gate". It returns 100 ms before the nap ends.
func (d distantSites) gate(third site, rest string) gatedToken {
	box := d.boxOn(third.anyShard())
	process := d.fresh("gated")
	d.deploy(sketched(process, napFirst+"gate: receiveTask; message gate "+box+"\nnap -> gate\n"+rest))
	third.tell(publication("gate", box, time.Hour))
	own := d.boxOn(d.buffers)
	key := d.home.tell(startAt(process, d.boxOn(d.instances), own)).Key
	var due int64
	for _, e := range d.events(key) {
		due = max(due, e.DueAt)
	}
	d.sleep(5 * time.Second)
	heal := d.sever(third.members, d.others(third.members...))
	d.sleep(time.UnixMilli(due).Sub(d.trueTime().Add(d.home.members[0].clockError)) - 100*time.Millisecond)
	return gatedToken{d, key, own, heal}
}

func (g gatedToken) awaitCause() {
	for !g.hasEvent(g.key, record.TimerFired) {
		g.sleep(time.Millisecond)
	}
}

func (g gatedToken) letPass() {
	g.heal()
	g.sleep(10 * time.Second)
}

func (d distantSites) broadcast(name string) uint64 {
	return d.post.tell(&api.Request{Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: name}}}).Key
}

// withThirdSite runs a script on sites that have no replica of the catalog.
func withThirdSite(t *testing.T, script func(d distantSites, third site)) {
	sitesBesideCatalog(t, func(w *world, home, post, third site) {
		w.deploy(sketched("reader", waysToWait["at once"]))
		script(distantSites{w, home, post, 0, home.anyShard(), post.anyShard()}, third)
	})
}

func hearAfterGate(name string) string {
	return "rest: serviceTask; job rest\nhear: boundaryEvent; on rest; non-interrupting; signal " + name + "\ngate -> rest"
}

// This is clock-step-misplaces-old-wait. It fails if a time from before a step is converted by the offset from after it.
func TestAStepOfAShardsClocksDoesNotMisplaceADelayedWait(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-time.Minute, -600 * time.Millisecond, 600 * time.Millisecond, time.Minute} {
		t.Run(fmt.Sprint("the signal's clocks gain ", step), func(t *testing.T) {
			withThirdSite(t, func(d distantSites, third site) {
				name := d.boxOn(d.buffers)
				g := d.gate(third, hearAfterGate(name))
				d.broadcast(name)
				g.awaitCause()
				since := d.broadcast(name)
				d.setClocks(step)
				d.sleep(10 * time.Second)
				d.must(d.takesOneSentOnSight(), "a later message was lost")
				g.letPass()
				assert.Equal(t, []uint64{since}, d.home.keysOfEvents(g.key, record.SignalReceived))
			})
		})
	}
}

// eachOffsetBehindALink has the correlation buffers' clocks step just as their link slows down by more than that.
func eachOffsetBehindALink(t *testing.T, script func(t *testing.T, d distantSites, third site)) {
	t.Parallel()
	for _, ahead := range []time.Duration{-900 * time.Millisecond, -290 * time.Millisecond, -25 * time.Millisecond, 25 * time.Millisecond, 290 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint("mailbox ahead by ", ahead), func(t *testing.T) {
			withThirdSite(t, func(d distantSites, third site) {
				d.lag = ahead.Abs() + 5*time.Millisecond
				d.home.setLag(d.post, d.lag)
				d.post.stepClocks(ahead)
				script(t, d, third)
			})
		})
	}
}

func TestALateWaitGetsJustTheSignalsSinceItsCauseAlthoughASlowLinkHidesAnOffset(t *testing.T) {
	eachOffsetBehindALink(t, func(t *testing.T, d distantSites, third site) {
		name := d.boxOn(d.buffers)
		g := d.gate(third, hearAfterGate(name))
		d.broadcast(name)
		g.awaitCause()
		since := d.broadcast(name)
		g.letPass()
		assert.Equal(t, []uint64{since}, d.home.keysOfEvents(g.key, record.SignalReceived))
	})
}

// The result is queued, because the message's shard has not heard of the wait.
func TestAQueuedResultComesBeforeALaterMessageAlthoughASlowLinkHidesAnOffset(t *testing.T) {
	eachOffsetBehindALink(t, func(t *testing.T, d distantSites, third site) {
		g := d.gate(third, "work: serviceTask; job work\nrecall: boundaryEvent; on work; message recall =box\nnap -> work")
		reconnect := d.sever(d.home.members, d.post.members)
		g.awaitCause()
		var job uint64
		for _, e := range d.events(g.key) {
			if e.Type == record.JobCreated {
				job = e.Key
			}
		}
		d.spawn(func() { d.exchange(d.home.members[0], completionOf(&api.Job{Key: job})) })
		d.sleep(20 * time.Millisecond)
		d.post.tell(publication("recall", g.box, time.Hour))
		d.must(!d.hasEvent(g.key, record.JobCompleted), "the result was not queued")
		reconnect()
		g.letPass()
		assert.True(t, d.hasEvent(g.key, record.JobCompleted), "the result has lapsed")
	})
}
