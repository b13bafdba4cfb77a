// Package workload plays the clients of a verification run. It knows a cluster
// only by its public HTTP API, and writes all that passes to a record.
package workload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

const (
	// backlog bounds the stories under way during an outage, as time at the full rate.
	backlog = time.Minute
	// drainLimit is how long a healed cluster has to finish what is under way.
	drainLimit     = 2 * time.Minute
	deployInterval = 2 * time.Second
)

// A Workload is used once: New, Prepare, Run, Finish.
type Workload struct {
	nodes []node
	// joined are the nodes that came later. Each gets requests once it has been ready.
	joined []node
	// endpoints are the nodes that the clients choose from.
	endpoints atomic.Pointer[[]node]
	log       *record.Writer
	http      *http.Client
	// prefix begins every name, which keeps runs on one cluster apart.
	prefix string
	// director forks every actor but the numbered ones.
	director *actor
	seed     uint64
	// abort ends ctx and so everything, when an answer cannot even be recorded.
	ctx   context.Context
	abort context.CancelCauseFunc
	// giveUp ends the director's context, and so all but the audit.
	giveUp context.CancelFunc
	// running holds the stories, and working the workers, the feed's consumer and the layout's watcher.
	running, working sync.WaitGroup

	layout   atomic.Pointer[record.Layout]
	position atomic.Pointer[position]
	feed     consumer
	// definitions has the key of each process that is deployed once.
	definitions map[string]record.Key
	// ownOnly keeps the run from reading or disturbing the cluster's other instances.
	ownOnly bool
	// foreign holds the instances that were there before the run, unless it is ownOnly.
	foreign map[record.Key][]int

	names, parcels, broadcasts      atomic.Int64
	jobsInHand, lastStirred         atomic.Int64
	lostReplies, lateReplies        atomic.Bool
	draining, auditing, exasperated atomic.Bool

	mu           sync.Mutex
	toRepeat     []record.Request
	acknowledged map[subject]struct{}
}

// New returns a workload for the nodes at addresses, which lives no longer than ctx.
func New(ctx context.Context, addresses []string, seed uint64, ownOnly bool, log *record.Writer) *Workload {
	w := &Workload{
		seed: seed, ownOnly: ownOnly, feed: consumer{parked: []place{{}}, seen: map[record.Key]bool{}},
		log: log, http: newHTTPClient(), acknowledged: map[subject]struct{}{}, definitions: map[string]record.Key{},
		prefix: "v" + strconv.FormatInt(time.Now().UnixMilli(), 36) + "-",
	}
	for _, address := range addresses {
		w.nodes = append(w.nodes, node{dial: address, name: address})
	}
	w.endpoints.Store(&w.nodes)
	w.ctx, w.abort = context.WithCancelCause(ctx)
	ctx, w.giveUp = context.WithCancel(w.ctx)
	w.director = &actor{w, ctx, rand.New(rand.NewPCG(seed, 1))}
	return w
}

// numberedActor returns an actor with a numbered stream of choices, which leaves the others' alone.
func (w *Workload) numberedActor(stream uint64) *actor {
	return &actor{w, w.director.ctx, rand.New(rand.NewPCG(w.seed, stream))}
}

// Close stops whatever still runs.
func (w *Workload) Close() {
	w.abort(nil)
	w.running.Wait()
	w.working.Wait()
	w.http.CloseIdleConnections()
}

func (w *Workload) fresh(kind string) string { return fmt.Sprint(w.prefix, kind, "-", w.names.Add(1)) }

// Prepare deploys the models and starts the workers. The cluster must be healthy.
func (w *Workload) Prepare() (err error) {
	a := w.director.fork()
	ctx, cancel := context.WithTimeout(a.ctx, recoveryLimit)
	defer cancel()
	a.ctx = ctx
	if err := w.meet(ctx); err != nil {
		return err
	}
	if w.ownOnly {
		w.feed.parked, err = a.endOfFeed()
	} else {
		w.foreign, err = a.list()
	}
	if err != nil {
		return err
	}
	for _, process := range slices.Sorted(maps.Keys(bodies)) {
		r := record.Request{Op: record.Deploy, Token: w.fresh("t"), Process: w.prefix + process}
		if process == riser || process == copyRiser {
			r.Name = w.prefix + reveille
		}
		call := a.insist(r)
		if !call.OK() {
			return fmt.Errorf("deploy %s: %s", process, call.Exchange)
		}
		w.definitions[r.Process] = call.Definition
	}
	if err := w.numberedActor(limitStream).changeLimit(ctx, http.MethodPut); err != nil {
		return err
	}
	w.employ()
	return context.Cause(ctx)
}

func (w *Workload) employ() {
	watcher := w.director.fork()
	soloist := w.director.fork()
	home := soloist.anyNode()
	w.working.Go(watcher.watchLayout)
	w.working.Go(func() { soloist.poll(soloChore, func() node { return home }) })
	for range choreWorkers {
		worker := w.director.fork()
		w.working.Go(func() { worker.poll(chore, worker.anyNode) })
	}
	for n := range uint64(limitedWorkers) {
		worker := w.numberedActor(limitStream + 1 + n)
		w.working.Go(func() { worker.poll(limitedChore, worker.anyNode) })
	}
}

// Run begins rate stories a second, however the earlier ones fare, until ctx ends.
func (w *Workload) Run(ctx context.Context, rate float64) {
	deployer := w.director.fork()
	injector := w.director.fork()
	w.running.Go(func() { injector.injectClientFaults(ctx) })
	w.running.Go(func() {
		for revision := 1; nap.For(ctx, deployInterval); revision++ {
			deployer.redeploy(revision)
		}
	})
	w.running.Go(func() { w.numberedActor(2).tell(ctx, rate*signalShare, signalStories) })
	w.running.Go(func() { w.numberedActor(3).tell(ctx, rate*callShare, callStories) })
	w.running.Go(func() { w.numberedActor(4).tell(ctx, startRate, startStories) })
	w.running.Go(func() { w.numberedActor(5).tell(ctx, surveyRate, surveys) })
	w.running.Go(func() { w.numberedActor(messageStream).tell(ctx, rate*messageShare, messageStories) })
	w.running.Go(func() { w.numberedActor(limitStream).tell(ctx, burstRate, burstStories) })
	if !w.ownOnly { // A view serves all the instances of its shard, and rebuilding it reads them all. A batch operation is listed for all operators.
		w.running.Go(func() { w.numberedActor(6).meddleWithViews(ctx) })
		w.running.Go(func() { w.numberedActor(batchStream).tell(ctx, batchRate, batchStories) })
	}
	w.working.Go(func() { w.numberedActor(7).consume(&w.feed) })
	w.director.tell(ctx, rate, stories)
}

func (a *actor) tell(ctx context.Context, rate float64, repertoire []func(*actor)) {
	slots := make(chan struct{}, int(rate*backlog.Seconds())+1)
	for next := time.Now(); nap.For(ctx, time.Until(next)) && a.ctx.Err() == nil; {
		next = next.Add(time.Duration(a.random.ExpFloat64() / rate * float64(time.Second)))
		storyActor := a.fork()
		select {
		case slots <- struct{}{}:
			a.running.Go(func() {
				oneOf(storyActor, repertoire...)(storyActor)
				<-slots
			})
		default:
		}
	}
}

// Finish lets the cluster come to rest and audits it. Every fault must be over.
func (w *Workload) Finish() error {
	a := w.director.fork()
	w.draining.Store(true)
	ready := w.readyNodes(a.ctx, slices.Concat(w.nodes, w.joined))
	// A cluster that never comes to rest is audited all the same, to show why.
	stuck := time.AfterFunc(drainLimit, w.giveUp)
	defer stuck.Stop()
	_ = w.numberedActor(limitStream).changeLimit(a.ctx, http.MethodDelete) // If it stays, the last jobs only take longer.
	w.running.Wait()
	inParallel(a, a.oldRequests, func(a *actor, r record.Request) { a.insist(r) })
	w.awaitQuiet(a.ctx)
	w.giveUp()
	w.working.Wait()
	if len(ready) == 0 {
		return w.abandonAudit(fmt.Errorf("no node was ready %s after the last fault: see their logs", recoveryLimit))
	}
	// A sick node must not make data look lost that the others can read.
	a.ctx = w.ctx
	w.endpoints.Store(&ready)
	w.awaitRest(a.ctx, ready)
	err := a.audit()
	return cmp.Or(context.Cause(w.ctx), err)
}

// finalRepeats bounds the requests repeated once all faults are over.
const finalRepeats = 5000

func (w *Workload) oldRequests(yield func(record.Request) bool) {
	w.mu.Lock()
	requests := slices.Clone(w.toRepeat[:min(len(w.toRepeat), finalRepeats)])
	w.mu.Unlock()
	slices.Values(requests)(yield)
}
