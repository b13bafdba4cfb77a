package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/storage/backup"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

var backupSeeds = flag.Uint64("backup-seeds", 24, "how many backups to take and restore")

// A cargo is a shipment whose message goes to another shard than its instance.
type cargo struct {
	name string
	// These are zero unless acknowledged before the backup began.
	key, clearance uint64
	// sentAt is when it was first sent, and the others are when those two were acknowledged.
	sentAt, keyAt, clearanceAt time.Time
}

// backupClients are the clients of a cluster, and then of the one restored from it.
type backupClients struct {
	deployedAt time.Time // When the deployment was acknowledged. It is zero if that must be repeated.
	cargoes    []*cargo
	// backingUp says that the backup has begun, and failures counts those that did not end well.
	backingUp bool
	failures  int
	taken     *api.Backup
	// witnessed has journals as they were read before the backup began.
	witnessed map[uint64][]record.Event
	// youngest is the last of the keys that clients were given, in the form that sorts by age.
	youngest string
}

// Clients do not repeat what was acknowledged before the backup began. So an envelope that
// is in neither part leaves a shipment waiting for ever.
func TestABackupUnderLoadRestoresEveryShipmentOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(*backupSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			backUpUnderLoadAndRestore(t, reliablePlan(seed, []int{6, 3, 7, 6}[seed%4]))
		})
	}
}

func TestABackupIsConsistentWhileEnvelopesCrossRelaysAndLanes(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(*backupSeeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := reliablePlan(seed, 15)
			p.sizes.DirectPeers = 0
			p.lanes = lane.Count(1 + seed%3)
			backUpUnderLoadAndRestore(t, p)
		})
	}
}

func backUpUnderLoadAndRestore(t *testing.T, p plan) {
	h := &backupClients{witnessed: map[uint64][]record.Event{}}
	p.linkLatency = 10 * time.Millisecond
	require.Empty(t, simulate(t, p, logs(), h.workAndBackUp).failures)
	t.Logf("%d shipments, %d failed backups", len(h.cargoes), h.failures)

	again := reliablePlan(^p.seed, []int{3, 1, 6, 4, 3}[p.seed%5])
	again.archive = p.archive
	again.restore = backupDir + "/" + h.taken.Name
	b, err := backup.Open(backup.OnDisk(again.archive, again.restore))
	require.NoError(t, err)
	require.NoError(t, b.Verify())
	require.Empty(t, simulate(t, again, logs(), h.finish).failures)
}

// upsets are the faults that a backup or a restore may meet.
var upsets = []func(*world){
	func(*world) {},
	(*world).spoilLinks,
	(*world).partition,
	func(w *world) { w.crash(record.Kill, w.anyNode()) },
	func(w *world) { w.pause(w.anyNode(), w.faultDuration()) },
	(*world).stepClock,
}

// work sends cargoes, so far apart on average, and does their jobs.
func (h *backupClients) work(w *world, gap time.Duration, done func() bool) *taskGroup {
	h.deploy(w)
	w.awaitReady()
	clients := &taskGroup{scheduler: &w.scheduler}
	clients.spawn(func() {
		for !done() {
			c := &cargo{name: fmt.Sprint("cargo-", len(h.cargoes)), sentAt: w.trueTime()}
			h.cargoes = append(h.cargoes, c)
			clients.spawn(func() { h.send(w, c) })
			w.sleep(w.about(gap))
		}
	})
	h.employ(w, clients, done)
	return clients
}

func (h *backupClients) deploy(w *world) {
	if h.deployedAt.IsZero() {
		w.ask(&api.Request{Op: deployment(models.Shipment)})
		h.deployedAt = w.trueTime()
	}
}

func (h *backupClients) workAndBackUp(w *world) {
	clients := h.work(w, 20*time.Millisecond, func() bool { return h.taken != nil })
	if w.chance(0.5) {
		for range 3 { // Shards split and move to these.
			w.addNode(w.nodes[0].join, w.size)
		}
	}
	w.sleep(w.between(time.Second, 5*time.Second))
	for _, c := range h.cargoes[:10] {
		if c.key != 0 {
			_, h.witnessed[c.key] = w.journal(record.Key(c.key))
		}
	}
	w.drawOutBackup()
	clients.spawn(func() {
		w.sleep(w.between(0, time.Second))
		oneOf(w.rand, upsets...)(w)
	})
	clients.spawn(func() {
		w.ask(&api.Request{RequestId: "closure", Op: &api.Request_Broadcast{Broadcast: &api.Broadcast{Name: "port-closed-rotterdam"}}})
	})
	w.sleep(w.between(0, 200*time.Millisecond))
	h.backUp(w)
}

// drawOutBackup lets one shard's nodes save the catalog late, so that they work on and can only
// hear of a backup along with other traffic. It also makes the writing take long enough to meet faults and moves.
func (w *world) drawOutBackup() {
	_, response := w.ask(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}})
	late := oneOf(w.rand, response.GetCluster().GetShards()...).Replicas
	lateFor := w.between(0, 1500*time.Millisecond)
	for _, listed := range response.GetCluster().GetNodes() {
		p := w.byAddress[listed.PeerAddress].process
		if slices.Contains(late, listed.Id) {
			p.loopsOf(loop.Sync)[0].stall(lateFor)
		}
		if w.chance(0.7) {
			p.archiveLoop().stall(w.between(0, 10*time.Second))
		}
	}
}

// loopsOf is in order of creation, in which the catalog's is the first to sync.
func (p *process) loopsOf(kind loop.Kind) []*serial {
	return slices.DeleteFunc(slices.Clone(p.loops), func(l *serial) bool { return l.kind != kind })
}

func (p *process) archiveLoop() *serial {
	background := p.loopsOf(loop.Background)
	return background[len(background)-1]
}

// stall holds up a loop that is idle.
func (l *serial) stall(d time.Duration) {
	if !l.scheduled {
		l.scheduled = true
		l.queue = append(l.queue, func() {})
		l.after(d, l.stepFunc)
	}
}

func (w *world) beginBackup() uint64 {
	_, response := w.ask(&api.Request{RequestId: w.fresh("backup"), Op: &api.Request_BeginBackup{BeginBackup: new(api.BeginBackup)}})
	return response.Key
}

func (w *world) readBackup(id uint64) *api.Response {
	_, response := w.ask(&api.Request{Op: &api.Request_GetBackup{GetBackup: &api.GetBackup{Id: id}}})
	return response
}

func (w *world) awaitBackup(id uint64) (b *api.Backup) {
	ended := w.eventually(2*time.Minute, func() bool {
		b = w.readBackup(id).GetBackup()
		return b.Failure != "" || b.ShardsDone == b.Shards
	})
	w.must(ended, "the backup never ends: %v", b)
	return b
}

func (h *backupClients) backUp(w *world) {
	for h.backingUp = true; h.taken == nil; {
		if b := w.awaitBackup(w.beginBackup()); b.Failure == "" {
			h.taken = b
		} else {
			h.failures++
			w.must(h.failures == 1, "one fault has spoilt two backups: %s", b.Failure)
		}
	}
}

// send starts a shipment and clears it, in either order, but for what is known to be in the backup.
func (h *backupClients) send(w *world, c *cargo) {
	variables := fmt.Appendf(nil, `{"customsRef":"ref of %s","port":"rotterdam","hold":"PT1S","returnWindow":"PT1S"}`, c.name)
	steps := []struct {
		key *uint64
		at  *time.Time
		req *api.Request
	}{
		{&c.key, &c.keyAt, &api.Request{RequestId: "book", Op: &api.Request_Start{Start: &api.Start{ProcessId: "shipment", BusinessId: c.name, Variables: variables}}}},
		{&c.clearance, &c.clearanceAt, &api.Request{RequestId: "clear", Op: &api.Request_Publish{Publish: &api.Publish{
			Name: "customs-cleared", CorrelationKey: "ref of " + c.name, TimeToLive: day.Milliseconds(),
		}}}},
	}
	if w.chance(0.5) {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		if *step.key == 0 {
			_, response := w.ask(step.req)
			w.must(response.Code == api.Code_OK, "%v got %v", step.req, response)
			h.youngest = max(h.youngest, ageOf(response.Key))
			if !h.backingUp {
				*step.key = response.Key
				*step.at = w.trueTime()
			}
			w.sleep(w.between(0, 300*time.Millisecond))
		}
	}
}

func (h *backupClients) employ(w *world, workers *taskGroup, done func() bool) {
	for _, jobType := range []string{"book-carrier", "book-carrier", "reroute"} {
		workers.spawn(func() {
			for !done() {
				_, response := w.ask(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{Type: jobType, MaxJobs: 32, Timeout: 3000, RequestTimeout: 200}}})
				for _, job := range response.GetJobs().GetJobs() {
					workers.spawn(func() {
						w.ask(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}})
					})
				}
			}
		})
	}
}

// finish runs on the restored cluster, an hour later.
func (h *backupClients) finish(w *world) {
	w.clockShift = time.Hour
	if w.size > 1 {
		w.sleep(w.between(0, time.Second))
		oneOf(w.rand, upsets...)(w)
	}
	w.awaitReady()
	h.deploy(w)
	old := h.youngest
	workers := taskGroup{scheduler: &w.scheduler}
	finished := false
	h.backingUp = false
	h.employ(w, &workers, func() bool { return finished })
	newcomer := &cargo{name: "newcomer"}
	all(w, append(h.cargoes, newcomer), func(c *cargo) {
		h.send(w, c)
		h.mustFinishOnce(w, c)
	})
	finished = true
	w.must(old < ageOf(newcomer.key), "a key of the old cluster may be handed out again")
	w.awaitRestoredShardsAtRest()
	w.persist(w.survey)
	listed := w.list()
	w.must(len(listed) == len(h.cargoes)+1, "there are %d instances of %d shipments", len(listed), len(h.cargoes)+1)
	for _, g := range w.groups() {
		w.compareReplicas(g)
	}
}

func (w *world) awaitRestoredShardsAtRest() {
	w.must(w.eventually(recoveryLimit, func() bool {
		_, response := w.ask(&api.Request{Op: &api.Request_GetCluster{GetCluster: new(api.GetCluster)}})
		return response.GetCluster().GetSettled()
	}), "the restored shards never come to rest")
}

func ageOf(key uint64) string { return string(keys.AppendByAge(nil, key)) }

func (h *backupClients) mustFinishOnce(w *world, c *cargo) {
	var events []record.Event
	count := func(eventType, element string) (n int) {
		for _, e := range events {
			if e.Type == eventType && (element == "" || e.Element == element) {
				n++
			}
		}
		return n
	}
	for began := w.now; count("INSTANCE_COMPLETED", "") == 0; w.sleep(time.Second) {
		w.must(w.now-began < time.Minute, "%s does not finish: %+v", c.name, events)
		_, events = w.journal(record.Key(c.key))
	}
	steps := []int{count("JOB_COMPLETED", "book-carrier"), count("MESSAGE_RECEIVED", ""), count(record.TimerFired, "hold"), count(record.TimerFired, "return-window")}
	w.must(slices.Equal(steps, []int{1, 1, 1, 1}) && count("SIGNAL_RECEIVED", "") <= 1, "%s has not taken each step once: %+v", c.name, events)
	seen := h.witnessed[c.key]
	w.must(fmt.Sprint(seen) == fmt.Sprint(events[:len(seen)]), "the journal of %s has changed from %+v to %+v", c.name, seen, events)

	_, response := w.ask(&api.Request{Op: &api.Request_GetMessage{GetMessage: &api.GetMessage{MessageKey: c.clearance}}})
	deliveries := response.GetMessage().GetDeliveries()
	w.must(len(deliveries) == 1 && deliveries[0].InstanceKey == c.key, "the clearance of %s went to %v", c.name, deliveries)
}
