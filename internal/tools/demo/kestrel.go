package demo

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/client"
)

const (
	customsDelay = 3 * time.Second
	// lease is short, so that jobs handed out by the node that crashes soon come back.
	lease = 3 * time.Second

	closedPort = "Rotterdam"
	sparePort  = "Antwerp"
)

var ports = []string{closedPort, "Hamburg", sparePort, "Valencia"}

// A trade says which shipments Kestrel starts, and how fast.
type trade struct {
	gap          time.Duration
	first, last  int
	hold         func(number int) string
	returnWindow string
}

var (
	// rush is the story's, whose shipments must end while the viewer watches.
	rush = trade{gap: 10 * time.Millisecond, first: 1, last: 99_999, hold: func(int) string { return "PT1S" }, returnWindow: "PT1S"}
	// everyday ends after three hours, so that a forgotten demo does not fill the disk.
	everyday = trade{gap: 50 * time.Millisecond, first: 100_000, last: 316_000, hold: everydayHold, returnWindow: "PT20S"}
)

// everydayHold gives the console some of everything: incidents, a storm to come, and timers that fire.
func everydayHold(number int) string {
	switch {
	case number%500 == 0:
		return "48 hours"
	case number%3 == 0:
		return "PT48H"
	case number%5 == 0:
		return fmt.Sprintf("PT%dH", 1+number%149)
	}
	return "PT5S"
}

// A shipment is a start that was acknowledged.
type shipment struct {
	trackingNumber string
	key            int64
}

// kestrel plays the company's programs: its order desk, its workers and its
// feed from customs. They are ordinary users of the client, with no code for faults.
type kestrel struct {
	ctx    context.Context
	client *client.Client
	trade  trade
	fail   context.CancelCauseFunc

	started, booked, rerouted, cleared atomic.Int64
	portClosed                         atomic.Bool
	// bookings has the tracking numbers seen, since a job may be handed out again.
	bookings sync.Map

	stop     chan struct{}
	shipping sync.WaitGroup

	mu        sync.Mutex
	shipments []shipment
	slowest   time.Duration
}

func newKestrel(ctx context.Context, c *client.Client, t trade, fail context.CancelCauseFunc) *kestrel {
	return &kestrel{ctx: ctx, client: c, trade: t, fail: fail, stop: make(chan struct{})}
}

func (k *kestrel) check(err error) bool {
	if err != nil {
		k.fail(err)
	}
	return err == nil
}

func (k *kestrel) open() {
	// A result that is refused came second, which the journals will bear out.
	options := client.WorkOptions{Name: "kestrel", Concurrency: 512, Lease: lease, OnError: func(client.Job, error) {}}
	go func() { k.check(k.client.Work(k.ctx, "book-carrier", k.bookCarrier, options)) }()
	go func() { k.check(k.client.Work(k.ctx, "reroute", k.reroute, options)) }()
	k.shipping.Go(func() {
		ticker := time.NewTicker(k.trade.gap)
		defer ticker.Stop()
		for number := k.trade.first; number <= k.trade.last; number++ {
			select {
			case <-ticker.C:
				k.shipping.Go(func() { k.ship(number) })
			case <-k.stop:
				return
			case <-k.ctx.Done():
				return
			}
		}
	})
}

func (k *kestrel) ship(number int) {
	trackingNumber := fmt.Sprintf("KP-%06d", number)
	port := ports[number%len(ports)]
	if port == closedPort && k.portClosed.Load() {
		port = sparePort
	}
	sent := time.Now()
	started, err := k.client.Start(k.ctx, client.StartRequest{
		ProcessID: "shipment", BusinessID: trackingNumber,
		Variables: map[string]string{"port": port, "hold": k.trade.hold(number), "returnWindow": k.trade.returnWindow},
	})
	if !k.check(err) {
		return
	}
	k.started.Add(1)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.shipments = append(k.shipments, shipment{trackingNumber, started.InstanceKey})
	k.slowest = max(k.slowest, time.Since(sent))
}

func (k *kestrel) bookCarrier(_ context.Context, job client.Job) (any, error) {
	reference := "CUSTOMS-" + job.BusinessID
	if _, again := k.bookings.LoadOrStore(job.BusinessID, nil); !again {
		k.booked.Add(1)
		time.AfterFunc(customsDelay, func() { k.clear(reference) })
	}
	return map[string]string{"customsRef": reference}, nil
}

func (k *kestrel) clear(reference string) {
	_, err := k.client.Publish(k.ctx, client.PublishRequest{
		Name: "customs-cleared", CorrelationKey: reference, TimeToLive: time.Hour, Variables: map[string]bool{"cleared": true},
	})
	if k.check(err) {
		k.cleared.Add(1)
	}
}

func (k *kestrel) reroute(context.Context, client.Job) (any, error) {
	k.rerouted.Add(1)
	return map[string]string{"port": sparePort}, nil
}

func (k *kestrel) closePort() error {
	k.portClosed.Store(true)
	_, err := k.client.Broadcast(k.ctx, client.BroadcastRequest{Name: "port-closed-" + closedPort})
	return err
}

// takeSlowest returns the longest that a start has taken since the last call.
func (k *kestrel) takeSlowest() (slowest time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	slowest = k.slowest
	k.slowest = 0
	return slowest
}

// stopShipping returns every shipment. The workers and customs go on.
func (k *kestrel) stopShipping() []shipment {
	close(k.stop)
	k.shipping.Wait()
	return k.shipments
}
