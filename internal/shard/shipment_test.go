package shard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/examples/models"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/storage/store"
)

// A depot carries the main job's shipments through three shards, a batch at a time.
type depot struct {
	*cluster
	// queued has each shard's next entry, and booked the references of each batch's timer samples.
	queued map[*replica][][]byte
	booked [][]string
	ids    int
	// noise, if it is set, gives the ids and variables of the real benchmark, and waits that end in another order than
	// they began.
	noise *rand.Rand
	// closed ends the starts.
	closed bool

	applying                           time.Duration
	commands, bytes, envelopes, timers uint64
}

const shipmentsPerBatch, batch = 60, 10

func newDepot(b *testing.B) *depot {
	d := &depot{cluster: newCluster(b), queued: map[*replica][][]byte{}}
	for _, r := range d.shards {
		require.NoError(b, r.store.Close())
		var err error
		r.store, err = store.Open(r.dir, store.Options{FS: r.fs}) // Strict would be much of the cost.
		require.NoError(b, err)
		r.Rows.Unmetered = r.store
	}
	d.configure(24*time.Hour, 24*time.Hour)
	d.definitions["shipment"] = 1
	d.everywhere(&record.Command{Model: &record.Model{Xml: models.Shipment, Definition: &api.Definition{Key: 1, ProcessId: "shipment"}}})
	return d
}

func (d *depot) id() string {
	d.ids++
	if d.noise != nil {
		return fmt.Sprintf("%016x%016x%04x", d.noise.Uint64(), d.noise.Uint64(), d.noise.IntN(1<<16))
	}
	return fmt.Sprintf("%036d", d.ids)
}

func (d *depot) text(length int) []byte {
	const alphabet = "!#$%()*+,-.0123456789:;=?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[]^_`abcdefghijklmnopqrstuvwxyz{|}~"
	text := []byte(strings.Repeat("x", length))
	for n := 0; n < length && d.noise != nil; n++ {
		text[n] = alphabet[d.noise.IntN(len(alphabet))]
	}
	return text
}

func (d *depot) hold() int {
	if d.noise != nil {
		return 30 + d.noise.IntN(10)
	}
	return 2
}

func (d *depot) queue(r *replica, cmd *record.Command) {
	d.queued[r] = append(d.queued[r], marshal(cmd))
}

func (d *depot) send(place string, req *api.Request) {
	cmd := d.command(d.id(), place, req)
	d.queue(d.owner(cmd.Slot), cmd)
}

func (d *depot) batch() {
	d.now += batch
	for n := 0; n < shipmentsPerBatch && !d.closed; n++ {
		number := fmt.Sprintf("%024d", d.ids)
		d.send(number, start("shipment", number, fmt.Appendf(nil,
			`{"consignee":"%s","hold":"PT%dS","manifest":"%s","port":"0123456789-%d","returnWindow":"PT2S","sender":"%s"}`,
			d.text(60), d.hold(), d.text(200), n, d.text(60))))
	}
	d.booked = append(d.booked, nil)
	if len(d.booked) > int(state.Second/batch) {
		for _, reference := range d.booked[0] {
			d.send("", publish("customs-cleared", reference, hour, fmt.Appendf(nil, `{"declaration":"%s"}`, d.text(84))))
		}
		d.booked = d.booked[1:]
	}
	for _, r := range d.shards {
		d.queue(r, work(512, 512, 256))
		e := entry{d.now, d.now, d.queued[r]}
		d.queued[r] = nil
		for _, command := range e.commands {
			d.commands = d.commands + 1
			d.bytes = d.bytes + uint64(len(command))
		}
		began := time.Now()
		results, effects := r.apply(e)
		r.serve(results, effects)
		d.applying += time.Since(began)
		d.react(r, effects)
	}
}

// serve asks what a leader asks after a commit: whether replies may leave, and what the new jobs are.
func (r *replica) serve(results []Result, effects *Effects) {
	for _, result := range results {
		if result.Barrier != 0 {
			r.BarrierIsPending(result.Barrier)
		}
	}
	for _, job := range effects.Jobs {
		if job.Queued {
			r.Job(keys.Head(job.Position.Key), job.Position.Key, nil)
		}
	}
}

// react does what the workers and the delivery of envelopes would do.
func (d *depot) react(r *replica, effects *Effects) {
	for _, job := range effects.Jobs {
		if job.Queued {
			reference := d.id()
			last := len(d.booked) - 1
			d.booked[last] = append(d.booked[last], reference)
			d.send("", complete(job.Position.Key, []byte(`{"customsRef":"`+reference+`"}`)))
		}
	}
	confirming := new(record.Command)
	for _, m := range effects.Envelopes {
		to := d.owner(m.Slot)
		d.queued[to] = append(d.queued[to], protowire.AppendBytes(protowire.AppendTag(nil, record.CommandEnvelope, protowire.BytesType), m.Encoded))
		confirming.Confirmations = append(confirming.Confirmations, m.Confirmation(nil))
	}
	d.queue(r, confirming)
	d.envelopes += uint64(len(effects.Envelopes))
	for _, fired := range effects.Tally.Timers {
		d.timers += fired
	}
}

// BenchmarkShipment reports what one replica does for a shipment, with 30,000 under way.
func BenchmarkShipment(b *testing.B) {
	d := newDepot(b)
	for range 6 * state.Second / batch {
		d.batch()
	}
	d.applying = 0
	d.commands = 0
	d.bytes = 0
	d.envelopes = 0
	d.timers = 0
	for b.Loop() {
		d.batch()
	}
	shipments := float64(b.N * shipmentsPerBatch)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(d.applying)/shipments, "ns/shipment")
	b.ReportMetric(float64(d.commands)/shipments, "commands/shipment")
	b.ReportMetric(float64(d.bytes)/shipments, "log-bytes/shipment")
	b.ReportMetric(float64(d.envelopes)/shipments, "envelopes/shipment")
	b.ReportMetric(float64(d.timers)/shipments, "timers/shipment")
}

// copyStores does what the replacement of a node does, and returns the size of the copies and the time for them.
func (d *depot) copyStores() (size uint64, took time.Duration) {
	for _, r := range d.shards {
		r.checkpoint()
		r.checkpoint() // The first has carried some rows.
		options := store.Options{FS: vfs.NewMem()}
		began := time.Now()
		export, err := r.store.Export()
		require.NoError(d.t, err)
		staged, err := store.NewImport("copy", options)
		require.NoError(d.t, err)
		for last := false; !last; {
			var chunk []byte
			chunk, last, err = export.Next(1 << 20)
			require.NoError(d.t, errors.Join(err, staged.Add(chunk)))
		}
		export.Close()
		require.NoError(d.t, errors.Join(staged.Finish(export.Position()), staged.Install()))
		took += time.Since(began)
		copied, err := store.Open("copy", options)
		require.NoError(d.t, err)
		size += copied.Health().DiskBytes
		require.NoError(d.t, copied.Close())
	}
	return size, took
}

// BenchmarkEndedShipment reports what a replica keeps of a shipment that has ended, with its message and after that has expired.
func BenchmarkEndedShipment(b *testing.B) {
	const batches = 1000
	const shipments = batches * shipmentsPerBatch
	for b.Loop() {
		d := newDepot(b)
		d.configure(time.Hour, 24*time.Hour)
		d.noise = rand.New(rand.NewPCG(1, 1))
		for n := range batches + 60*state.Second/batch {
			d.closed = n >= batches
			d.batch()
		}
		size, _ := d.copyStores()
		b.ReportMetric(float64(size)/shipments, "B/with-message")
		d.now += 3 * hour
		d.settle()
		size, took := d.copyStores()
		b.ReportMetric(float64(size)/shipments, "B/with-its-id")
		b.ReportMetric(float64(took)/shipments, "ns/copy")
		all := d.allInstances()
		require.Len(b, all, shipments)
		began := time.Now()
		for _, n := range d.noise.Perm(shipments) {
			require.Equal(b, api.State_COMPLETED, d.describe(all[n]).Summary.State)
		}
		b.ReportMetric(float64(time.Since(began))/shipments, "ns/read")
	}
}
