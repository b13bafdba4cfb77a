package admission

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/platform/bookkeeping"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

const (
	// Starts that were admitted before a hot spot was found may add to it for hotSpotGrace.
	hotSpotGrace = 500 * time.Millisecond
	// After that, a timer that is added closes the gate for firstClosure, and each later one for twice as long, up to maxClosure.
	firstClosure, maxClosure = time.Second, 32 * time.Second
	// A start for which there is no time for a preview is refused if a preview has refused one within suspectFor.
	suspectFor = time.Second
	// previewWork is for setting a preview up, and one more unit for each previewBytesPerWork of the command.
	previewWork, previewBytesPerWork = 300, 8
)

// A Gate refuses the starts that would add timers to a hot spot; see HotSpotDetector. The apply loop tells it of
// the hot spots, and the control loop asks it about each start that is about to be logged.
//
// A start does not say when its timers will be due. So while a process has a hot spot, the gate previews the first step of
// each of its starts, and lets those pass whose timers are due at other times. It cannot predict a timer that a later
// step sets, or one of an instance that a message or a call starts. If such timers join a hot spot, it refuses all the
// starts of their process for a while.
type Gate struct {
	replica *term.Replica
	budget  *PreviewBudget
	// inUse spares a shard without hot spots or counted sites the lock.
	inUse atomic.Bool
	mu    sync.Mutex
	// processes has those with hot spots.
	processes map[uint64]*gatedProcess
	// sites has those whose timers are counted one by one; see counted_sites.go.
	sites map[shard.TimerSite]*countedSite
}

// Init prepares a Gate. If budget is nil, it gets one of its own.
func (g *Gate) Init(r *term.Replica, budget *PreviewBudget) {
	g.replica = r
	g.budget = cmp.Or(budget, new(PreviewBudget))
	g.sites = map[shard.TimerSite]*countedSite{}
}

func (g *Gate) noteUse() { g.inUse.Store(len(g.processes)+len(g.sites) > 0) }

type gatedProcess struct {
	hotSpots []*hotSpot
	// models has the definitions that have set timers since the first hot spot was found.
	models map[uint64]*bpmn.Process
	// All its starts are refused until closedUntil. Those without a preview are refused until suspectUntil.
	closedUntil, suspectUntil time.Duration
}

func (p *gatedProcess) hotSpotAt(due int64) *hotSpot {
	if at := slices.IndexFunc(p.hotSpots, func(c *hotSpot) bool { return c.covers(due) }); at >= 0 {
		return p.hotSpots[at]
	}
	return nil
}

func (p *gatedProcess) isInHotSpot(t process.PreviewedTimer) bool { return p.hotSpotAt(t.Due) != nil }

// add takes a new hot spot, and the model of its cause if that is at hand.
func (g *Gate) add(c *hotSpot, model *bpmn.Process) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.processes == nil {
		g.processes = map[uint64]*gatedProcess{}
	}
	p := g.processes[c.process]
	if p == nil {
		p = &gatedProcess{models: map[uint64]*bpmn.Process{}}
		g.processes[c.process] = p
	}
	c.graceEnds = g.replica.Runtime.Now() + hotSpotGrace
	c.nextClosure = firstClosure
	p.hotSpots = append(p.hotSpots, c)
	p.models[c.cause.Definition] = model
	g.inUse.Store(true)
}

func (g *Gate) remove(c *hotSpot) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.processes[c.process]
	p.hotSpots = slices.DeleteFunc(p.hotSpots, func(other *hotSpot) bool { return other == c })
	if len(p.hotSpots) == 0 {
		delete(g.processes, c.process)
	}
	g.noteUse()
}

// Clear opens the gate for all starts, at the end of a term.
func (g *Gate) Clear() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.processes = nil
	clear(g.sites)
	g.inUse.Store(false)
}

// sampled is told of a process's new sample, and reports whether that is part of a known hot spot.
func (g *Gate) sampled(process uint64, b shard.TimerSample, modelOf func(definition uint64) *bpmn.Process) bool {
	if !g.inUse.Load() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.processes[process]
	if p == nil {
		return false
	}
	now := g.replica.Runtime.Now()
	c := p.hotSpotAt(b.Due)
	switch {
	case c == nil:
	case p.models[b.Definition] == nil && modelOf(b.Definition) != nil:
		p.models[b.Definition] = modelOf(b.Definition)
		c.graceEnds = now + hotSpotGrace
	case now >= c.graceEnds && now >= p.closedUntil:
		p.closedUntil = now + c.nextClosure
		c.nextClosure = min(2*c.nextClosure, maxClosure)
	}
	return c != nil
}

// reserve counts the first timers of a start until release is called, or reports that they do not fit. release may be nil.
func (g *Gate) reserve(process, definition uint64, command []byte) (release func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.replica.Runtime.Now()
	p := cmp.Or(g.processes[process], new(gatedProcess))
	model, suspectUntil := g.countedModel(definition)
	model = cmp.Or(model, p.models[definition])
	switch {
	case now < p.closedUntil:
		return nil, false
	case model == nil:
		return nil, true
	case !g.budget.allows(process, now):
		return nil, now >= max(p.suspectUntil, suspectUntil)
	}
	timers, work := preview(model, command, g.replica.Runtime.Wall().UnixMilli())
	defer func() { g.budget.charge(process, work, now) }()
	if slices.ContainsFunc(timers, p.isInHotSpot) {
		p.suspectUntil = now + suspectFor
		return nil, false
	}
	return g.count(definition, timers, &work)
}

// preview returns a start's first timers, and what it has cost to find them.
func preview(model *bpmn.Process, command []byte, wall int64) (timers []process.PreviewedTimer, work int) {
	// A start that panics is left to the apply loop, which halts only its shard and says what to do.
	defer bookkeeping.Survive("the preview of a start")
	var cmd record.Command
	size := len(command)
	if cmd.UnmarshalVT(command) == nil && cmd.Request.GetStart() != nil {
		if _, packed, err := cmd.Unpack(); err == nil {
			size += packed.Saved()
			timers, work = process.PreviewStart(model, wall, cmd.Request.GetStart())
		}
	}
	return timers, work + previewWork + size/previewBytesPerWork
}

// Reserve is reserve for each process that an encoded command starts. It is safe on any loop.
func (g *Gate) Reserve(start []byte) (release func(), ok bool) {
	if !g.inUse.Load() {
		return nil, true
	}
	ticket := Classify(start)
	for _, definition := range ticket.AlsoStarts {
		// Only a request to start has timers that a preview finds, so these reserve nothing.
		if _, ok := g.reserve(g.replica.ProcessOf(definition), definition, start); !ok {
			return nil, false
		}
	}
	return g.reserve(g.replica.ProcessOf(ticket.Flow.Source), ticket.Flow.Source, start)
}
