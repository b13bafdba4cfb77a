package sim

import (
	"cmp"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"github.com/millrace-io/millrace/internal/engine"
	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/platform/lane"
	"github.com/millrace-io/millrace/internal/platform/loop"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// A process is one run of a node, from its start to its crash. It is its engine's
// loop.Runtime and mesh.Network.
type process struct {
	*world
	node    *node
	files   *volume
	started time.Duration

	engine  *engine.Engine
	backend api.Backend
	// listener takes clients' requests, as the goroutines of a real node's servers do.
	listener loop.Loop
	// reader has the frames that have come during a pause.
	reader *serial
	// onExit is called when the process ends: a client's connection breaks, and a pause is over.
	onExit []func()

	loops   []*serial
	running *serial
	dead    bool
	pauses  int
	stalled []*serial
	// resumedAt is when the last pause ended.
	resumedAt time.Duration
	// busyTime is how long its cores have worked.
	busyTime time.Duration
}

func (p *process) Now() time.Duration { return p.now + p.worked() - p.started }

func (p *process) Uptime() time.Duration {
	ran := time.Hour + p.now + p.worked() - p.node.suspended
	return ran + ran/1000*p.node.drift/1000
}

func (p *process) Wall() time.Time {
	return p.trueTime().Add(p.worked() + p.node.skew + p.node.clockError)
}

// work lets time pass for a log entry. A node's apply loops share one core, unless it has realCores, so it takes longer for each other loop
// that is working now.
//
// The function that is running cannot be interrupted. So its own clock goes ahead of the world's, whatever it
// posts from now on is held back as long, and its loop stays busy until then.
func (p *process) work(work flow.Work) {
	l := p.running
	if l == nil {
		return // The process is dead, and is being released.
	}
	sharing := 1
	for _, other := range p.loops {
		if other != l && other.workingUntil > p.now {
			sharing++
		}
	}
	alone := time.Duration(float64(time.Duration(work)*p.timePerWork) * p.slowness() * (1 + p.node.unmetered))
	p.busyTime += alone
	l.workingUntil = p.now + p.worked() + max(alone, alone*time.Duration(sharing)/time.Duration(max(1, p.realCores)))
}

func (p *process) slowness() float64 { return float64(1+p.neighbours) * cmp.Or(p.node.slowdown, 1) }

// speed wanders by up to a twentieth either way, as the mean of real trials does.
func (p *process) speed() float64 {
	phase := (p.now+p.started*1000).Seconds()/3 + float64(slices.Index(p.nodes, p.node))
	return 1000 * (1 + math.Sin(phase)/20) / p.slowness()
}

// tryAllCores is wrong by up to a tenth.
func (p *process) tryAllCores() float64 {
	return 1000 * (0.9 + p.world.rand.Float64()/5) / p.slowness()
}

func (p *process) busy() time.Duration { return p.busyTime / time.Duration(p.cores) }

func (p *process) takeWriteSet(bytes int) { p.workOnBytes(bytes, p.workPerRowByte) }

func (p *process) workOnBytes(bytes int, each float64) {
	if each > 0 {
		p.work(flow.Work(float64(bytes) * each))
	}
}

func (p *process) CoreShare() float64 { return 1 / float64(1+p.neighbours) }

// worked returns how far the running function is ahead of the world's clock.
func (p *process) worked() time.Duration {
	if p.running == nil {
		return 0
	}
	return max(0, p.running.workingUntil-p.now)
}

func (p *process) Send(address string, _ lane.Channel, frame []byte) {
	if !p.dead {
		p.transmit(p.node, p.byAddress[address], frame)
	}
}

func (p *process) NewLoop(kind loop.Kind) loop.Loop {
	l := &serial{process: p, kind: kind}
	l.stepFunc = l.step
	if kind == loop.Control && p.node.holdsLanes && p.listener != nil {
		l.stalledUntil = p.now + time.Hour
	}
	if kind == loop.Sync {
		l.task = newTask(func() {
			for {
				l.runNext()
				l.task.suspend()
			}
		})
	}
	p.loops = append(p.loops, l)
	return l
}

func (p *process) unpause() {
	p.pauses--
	p.resumedAt = p.now
	if p.pauses == 0 {
		for _, l := range p.stalled {
			p.after(l.latency(), l.stepFunc)
		}
		p.stalled = nil
	}
}

// release frees what a dead process holds. Its files are no longer the node's, so
// it is harmless to finish the disk work, which may be the closing of a store.
func (p *process) release() {
	for _, l := range p.loops {
		if l.task != nil {
			l.task.stop()
		}
		for (l.kind == loop.Apply || l.kind == loop.Background) && len(l.queue) > 0 {
			l.runNext()
		}
	}
	if p.engine != nil {
		_ = p.engine.Close()
	}
	synctest.Wait()
}

// useDisk lets a function on a Sync loop be overtaken while it waits for the disk.
// One that is inside Pebble cannot be, as it holds locks that other loops take.
func (p *process) useDisk(op fileOp) {
	l := p.running
	if l == nil || l.kind != loop.Sync {
		return
	}
	l.busyFor = p.between(time.Microsecond, 50*time.Microsecond)
	if op == syncing {
		l.busyFor += p.diskTime(1)
	}
	l.task.suspend()
}

// forbidDiskOnControlLoop fails the run if a node's deadlines could ever wait for its disk. The marks are in memory.
func (p *process) forbidDiskOnControlLoop(name string) {
	if l := p.running; l != nil && l.kind == loop.Control && p.engine.Joined() && !strings.HasPrefix(name, markDir) {
		p.failf("%s used %s on its control loop:\n%s", p.node, name, debug.Stack())
	}
}

// diskTime is how long some syncs take. A slow disk finishes them when it recovers.
func (p *process) diskTime(syncs time.Duration) time.Duration {
	d := syncs * p.between(p.syncLatency/4, p.syncLatency)
	if n := p.node; p.now < n.slowUntil {
		d += min(syncs*p.between(n.slowSync/4, n.slowSync), n.slowUntil-p.now)
	}
	return d
}

// A serial is a loop.Loop.
type serial struct {
	*process
	kind  loop.Kind
	queue []func()
	// scheduled says that a step is in the event queue, or stalled by a pause.
	scheduled bool
	stepFunc  func()
	// stalledUntil is when a loop that a script holds up runs again.
	stalledUntil time.Duration

	// A Sync loop runs as a task, which can be busy with the disk in mid-function.
	task    *task
	busyFor time.Duration
	// workingUntil is when an Apply loop is done with the work that it has begun; see process.work.
	workingUntil time.Duration
}

func (l *serial) Post(f func()) {
	if l.dead {
		return
	}
	if wait := l.worked(); wait > 0 {
		l.after(wait, func() { l.Post(f) })
		return
	}
	l.queue = append(l.queue, f)
	if !l.scheduled {
		l.scheduled = true
		l.after(l.latency(), l.stepFunc)
	}
}

func (l *serial) After(d time.Duration, f func()) { l.after(l.worked()+d, func() { l.Post(f) }) }

// latency is how long the next function takes. All of it passes before the
// function runs, so that a crash can fall in between.
func (l *serial) latency() time.Duration {
	switch {
	case l.kind == loop.Background:
		return l.diskTime(4)
	case l.kind == loop.Apply && l.node.slowApply > 0:
		return l.node.slowApply
	case l.kind == loop.Apply && l.chance(0.02):
		return l.diskTime(1)
	case l.kind == loop.Apply:
		return l.between(5*time.Microsecond, 200*time.Microsecond)
	default:
		return l.between(time.Microsecond, 30*time.Microsecond)
	}
}

func (l *serial) step() {
	if l.dead {
		return
	}
	if l.pauses > 0 {
		l.stalled = append(l.stalled, l)
		return
	}
	if l.now < l.stalledUntil {
		l.after(l.stalledUntil-l.now, l.stepFunc)
		return
	}
	if len(l.queue) == 0 && l.task == nil {
		l.scheduled = false // It was only busy with work.
		return
	}
	l.running = l
	l.busyFor = 0
	trap := l.node.trap
	if trap != nil && trap.kind == l.kind {
		l.files.trap = trap
	}
	if l.task != nil {
		l.task.next()
	} else {
		l.runNext()
	}
	if l.kind == loop.Apply || l.kind == loop.Background {
		// Pebble compacts on goroutines of its own. Letting them finish keeps their
		// timing out of the run.
		synctest.Wait()
	}
	l.running = nil
	l.files.trap = nil

	switch {
	case trap != nil && trap.image != nil:
		trap.spring()
	case l.busyFor > 0:
		l.after(l.busyFor, l.stepFunc)
	case len(l.queue) > 0 || l.workingUntil > l.now:
		l.after(max(0, l.workingUntil-l.now)+l.latency(), l.stepFunc)
	default:
		l.scheduled = false
	}
}

func (l *serial) runNext() {
	defer func() {
		if cause := recover(); cause == (abandoned{}) {
			panic(cause)
		} else if cause != nil {
			l.failf("%s panicked: %v\n%s", l.node, cause, debug.Stack())
		}
	}()
	l.node.spent.functions++
	f := l.queue[0]
	l.queue = slices.Delete(l.queue, 0, 1)
	f()
}

// BatchInterval wanders over the range that a real node's load gives it.
func (p *process) BatchInterval() time.Duration {
	if p.world.plan.idle {
		return time.Millisecond
	}
	return time.Duration(1+p.Now()/time.Second%20) * time.Millisecond
}

func (p *process) Load() float64                 { return 0 }
func (p *process) Cores() int                    { return 1 }
func (p *process) Yield()                        {}
func (p *process) RunLow(f func(giveWay func())) { f(func() {}) }
func (p *process) RunHigh(f func())              { f() }
