package sim

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/schema/api"
	shardrows "github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/storage/segment"
	"github.com/millrace-io/millrace/internal/storage/store"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const day = 24 * time.Hour

// A shipment is one instance of Kestrel's model, with its real durations.
type shipment struct {
	name           string
	key, clearance uint64
}

// Weeks are too many to tick through, so between the moments of interest all
// the wall clocks are stepped forward together. The monotonic ones are not.
func TestShipmentsLiveForDaysAndLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	eachSeed(t, "weeks", func(t *testing.T, seed uint64) {
		w := simulate(t, plainPlan(seed, 3), logs(), func(w *world) {
			shipments := w.ship(12)

			w.leap(dedupWindow - 10*time.Minute)
			w.blackout()
			for _, s := range shipments {
				w.must(w.book(s) == s.key && w.clear(s) == s.clearance, "within the dedup window, a repeat for %s got another answer", s.name)
			}
			w.mustFireOnTime(shipments, "hold", 48*time.Hour)

			w.leap(3 * day)
			w.spoilDisk(record.Wipe)
			w.awaitReady()
			for _, s := range shipments {
				w.must(w.book(s) == s.key, "a repeated start of %s, which is still active, got another answer", s.name)
			}
			w.mustFireOnTime(shipments, "return-window", 7*day)

			w.leap(retention - 10*time.Minute)
			w.crash(record.Kill, w.anyNode())
			w.mustAnswer(shipments, http.StatusOK)
			w.must(slices.ContainsFunc(w.spareRows(), namesParcel), "the search for leftovers does not even find what is kept")

			w.leap(10 * time.Minute)
			w.mustAnswer(shipments, http.StatusNotFound)
			rows := w.spareRows()
			w.must(len(w.list()) == 0 && !slices.ContainsFunc(rows, namesParcel), "after their retention, the shipments have left %q", rows)

			// The record of their deletion is itself kept for views to follow.
			w.leap(retention + time.Minute)
			w.leap(retention + time.Minute)
			rows = w.spareRows()
			w.must(len(rows) == 0, "in the end, the shipments have left %q", rows)
			for _, g := range w.groups() {
				w.compareReplicas(g)
			}
		})
		require.Empty(t, w.failures)
	})
}

// leap steps all the wall clocks, and gives the cluster a moment to act on that.
func (w *world) leap(d time.Duration) {
	w.clockShift += d
	w.sleep(2 * time.Second)
}

// ship takes shipments as far as their holds, a minute apart.
func (w *world) ship(count int) (shipments []shipment) {
	w.ask(&api.Request{Op: deployment(models.Shipment)})
	w.persist(w.survey)
	for i := range count {
		s := shipment{name: fmt.Sprint("parcel-", i)}
		s.key = w.book(s)
		_, response := w.ask(&api.Request{Op: &api.Request_ActivateJobs{ActivateJobs: &api.ActivateJobs{Type: "book-carrier", MaxJobs: 1, Timeout: 1000}}})
		for _, job := range response.GetJobs().GetJobs() {
			w.ask(&api.Request{Op: &api.Request_CompleteJob{CompleteJob: &api.CompleteJob{JobKey: job.Key}}})
		}
		s.clearance = w.clear(s)
		shipments = append(shipments, s)
		w.sleep(time.Second)
		w.leap(20 * time.Second)
	}
	return shipments
}

func (w *world) book(s shipment) uint64 {
	variables := fmt.Appendf(nil, `{"customsRef":%q,"port":"rotterdam","hold":"PT48H","returnWindow":"P7D"}`, s.name)
	_, response := w.ask(&api.Request{RequestId: "book-" + s.name, Op: &api.Request_Start{Start: &api.Start{
		ProcessId: "shipment", BusinessId: s.name, Variables: variables,
	}}})
	return response.Key
}

func (w *world) clear(s shipment) uint64 {
	_, response := w.ask(&api.Request{RequestId: "clear-" + s.name, Op: &api.Request_Publish{Publish: &api.Publish{
		Name: "customs-cleared", CorrelationKey: s.name, TimeToLive: time.Hour.Milliseconds(),
	}}})
	return response.Key
}

// mustFireOnTime visits the due time of each shipment's timer in turn, and kills a
// node just before it.
func (w *world) mustFireOnTime(shipments []shipment, element string, length time.Duration) {
	events := func(s shipment, eventType string) []record.Event {
		_, journal := w.journal(record.Key(s.key))
		return slices.DeleteFunc(journal, func(e record.Event) bool { return e.Type != eventType || e.Element != element })
	}
	for _, s := range shipments {
		set := events(s, record.TimerScheduled)
		w.must(len(set) == 1 && set[0].DueAt.Sub(set[0].Time) == length, "the %s of %s was scheduled as %+v", element, s.name, set)
		due := set[0].DueAt
		w.leap(due.Sub(w.moment()) - 3*time.Second)
		w.sleep(900 * time.Millisecond)
		w.must(len(events(s, record.TimerFired)) == 0, "the %s of %s fired early", element, s.name)
		restart := w.stop(record.Kill, w.anyNode())
		w.sleep(due.Add(5 * time.Second).Sub(w.moment()))
		fired := events(s, record.TimerFired)
		w.must(len(fired) == 1 && fired[0].Time.Add(maxSkew) >= due, "the %s of %s was due at %s, and 5 s later has fired as %+v", element, s.name, due, fired)
		restart()
		w.awaitReady()
	}
}

func (w *world) mustAnswer(shipments []shipment, status int) {
	for _, s := range shipments {
		e, _ := w.journal(record.Key(s.key))
		w.must(e.Status == status, "the journal of %s answers %s, not %d", s.name, e, status)
	}
}

func (w *world) openStore(n *node, disk *inode, shard int) *store.Store {
	files := &volume{root: disk, space: new(space), before: func(fileOp) {}}
	rows, err := store.Open(fmt.Sprint(n.ownDir(disk), "/groups/", shard), store.Options{FS: files})
	w.must(err == nil, "cannot open a store: %v", err)
	return rows
}

func namesParcel(row []byte) bool { return bytes.Contains(row, []byte("parcel-")) }

// spareRows waits for the checkpoints, and returns the unpacked rows of all replicas beyond
// those that an empty shard has: its own state, its cluster version, its models with their bindings and message names, its view's state and its sweep's cursors.
func (w *world) spareRows() (spare [][]byte) {
	ownTables := []byte{1, 2, 34, 0x3E, store.Ordered | 20, store.Local | 3, store.Local | 0x3D}
	w.sleep(2 * w.sizes.CheckpointEvery)
	for _, g := range w.groups()[1:] {
		for _, n := range g.nodes {
			rows := w.openStore(n, n.process.files.root.clone(), int(g.id))
			for table := byte(1); table < 0xFF; table++ {
				rows.Scan([]byte{table}, append([]byte{table}, bytes.Repeat([]byte{0xFF}, 16)...), func(key, value []byte) bool {
					if table == shardrows.TableSegment {
						entries, err := segment.Unpack(nil, value)
						w.must(err == nil, "a segment is damaged: %v", err)
						value = entries
					}
					if !slices.Contains(ownTables, table) {
						spare = append(spare, slices.Concat(key, value))
					}
					return true
				})
			}
			w.must(rows.Close() == nil, "cannot close a store")
		}
	}
	return spare
}
