package shardhost

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

const (
	// Starts that were admitted before a crowd was found may add to it for crowdGrace.
	crowdGrace = 500 * time.Millisecond
	// After that, a timer that is added closes the gate for firstHold, and each later one for twice as long, up to maxHold.
	firstHold, maxHold = time.Second, 32 * time.Second
	// A start for which there is no time for a preview is refused if a preview has refused one within suspectFor.
	suspectFor = time.Second
	// previewWork is for setting a preview up, and one more unit for each previewBytesPerWork of the command.
	previewWork, previewBytesPerWork = 300, 8
)

// A startGate refuses the starts that would add timers to a crowd; see timerAdmission. The apply loop tells it of
// the crowds, and the control loop asks it about each start that is about to be logged.
//
// A start does not say when its timers will be due. So while a process has a crowd, the gate previews the first step of
// each of its starts, and lets those pass whose timers are due at other times. It cannot foresee a timer that a later
// step sets, or one of an instance that a message or a call starts. If such timers join a crowd, it refuses all the
// starts of their process for a while.
type startGate struct {
	runtime loop.Runtime
	budget  *PreviewBudget
	// inUse spares a shard without crowds or counted sites the lock.
	inUse atomic.Bool
	mu    sync.Mutex
	// processes has those with crowds.
	processes map[uint64]*gatedProcess
	// sites has those whose timers are counted one by one; see counted_sites.go.
	sites map[shard.TimerSite]*countedSite
}

func (g *startGate) noteUse() { g.inUse.Store(len(g.processes)+len(g.sites) > 0) }

type gatedProcess struct {
	crowds []*crowd
	// models has the definitions that have set timers since the first crowd was found.
	models map[uint64]*bpmn.Process
	// All its starts are refused until heldUntil. Those without a preview are refused until suspectUntil.
	heldUntil, suspectUntil time.Duration
}

func (p *gatedProcess) crowdAt(due int64) *crowd {
	if at := slices.IndexFunc(p.crowds, func(c *crowd) bool { return c.covers(due) }); at >= 0 {
		return p.crowds[at]
	}
	return nil
}

func (p *gatedProcess) crowdsOut(t process.PreviewedTimer) bool { return p.crowdAt(t.Due) != nil }

// add takes a new crowd, and the model of its cause if that is at hand.
func (g *startGate) add(c *crowd, model *bpmn.Process) {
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
	c.graceEnds = g.runtime.Now() + crowdGrace
	c.nextHold = firstHold
	p.crowds = append(p.crowds, c)
	p.models[c.cause.Definition] = model
	g.inUse.Store(true)
}

func (g *startGate) remove(c *crowd) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.processes[c.process]
	p.crowds = slices.DeleteFunc(p.crowds, func(other *crowd) bool { return other == c })
	if len(p.crowds) == 0 {
		delete(g.processes, c.process)
	}
	g.noteUse()
}

func (g *startGate) clear() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.processes = nil
	clear(g.sites)
	g.inUse.Store(false)
}

// booked is told of a process's new booking, and reports whether that is part of a known crowd.
func (g *startGate) booked(process uint64, b shard.Booking, modelOf func(definition uint64) *bpmn.Process) bool {
	if !g.inUse.Load() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.processes[process]
	if p == nil {
		return false
	}
	now := g.runtime.Now()
	c := p.crowdAt(b.Due)
	switch {
	case c == nil:
	case p.models[b.Definition] == nil && modelOf(b.Definition) != nil:
		p.models[b.Definition] = modelOf(b.Definition)
		c.graceEnds = now + crowdGrace
	case now >= c.graceEnds && now >= p.heldUntil:
		p.heldUntil = now + c.nextHold
		c.nextHold = min(2*c.nextHold, maxHold)
	}
	return c != nil
}

// reserve counts the first timers of a start until release is called, or reports that they do not fit. release may be nil.
func (g *startGate) reserve(process, definition uint64, command []byte) (release func(), ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.runtime.Now()
	p := cmp.Or(g.processes[process], new(gatedProcess))
	model, doubtedUntil := g.countedModel(definition)
	model = cmp.Or(model, p.models[definition])
	switch {
	case now < p.heldUntil:
		return nil, false
	case model == nil:
		return nil, true
	case !g.budget.allows(process, now):
		return nil, now >= max(p.suspectUntil, doubtedUntil)
	}
	timers, work := preview(model, command, g.runtime.Wall().UnixMilli())
	defer func() { g.budget.charge(process, work, now) }()
	if slices.ContainsFunc(timers, p.crowdsOut) {
		p.suspectUntil = now + suspectFor
		return nil, false
	}
	return g.count(definition, timers, &work)
}

// preview returns a start's first timers, and what it has cost to find them.
func preview(model *bpmn.Process, command []byte, wall int64) (timers []process.PreviewedTimer, work int) {
	// A start that panics is left to the apply loop, which halts only its shard and says what to do.
	defer func() { _ = recover() }()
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
