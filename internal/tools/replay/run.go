package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// extraSteps is how many steps a run may take beyond ten for each recorded input.
const extraSteps = 200_000

// A run takes a call hierarchy through the engine's interpreter, in memory. It is the interpreter's host, and does what a
// shard does between the members: calls, results, throws, terminations and decisions, in the order of shard/calltrees/run.go.
type run struct {
	process.IdleHost
	runner *process.Runner
	record *record
	// files has those of the recorded definitions and decisions, by key.
	files map[uint64]*file
	// candidate and baseline are nil in the baseline, which is the run with the recorded models.
	candidate *Candidate
	baseline  *run

	now int64
	// taken counts the inputs so far, with the one that is being taken.
	taken   int
	members []*member
	byKey   map[uint64]*member
	count   counter
	begun   map[occurrence]*begun
	path    []move

	tasks             []task
	turn, work, steps int
	// mayDraw says that a file which it has used may call FEEL's random functions.
	mayDraw bool
	// isAffected says that it has used a file of the candidate.
	isAffected bool
	// stop is why the run cannot go on.
	stop *Finding
}

// A member is one instance of a run.
type member struct {
	*process.Instance
	// recorded is nil if the record has no such instance.
	recorded *Instance
	file     *file
	steps    [][]byte
	events   []*api.Event
	waits    map[uint64]*begun
	// signalled has the pairs of a signal and a wait that have met.
	signalled map[[2]uint64]bool
}

// begun is what has become of an occurrence in one run.
type begun struct {
	occurrence
	// version is that of its event, and so the ID of its wait.
	version, key uint64
	dueAt        int64
	// retries and listener are those of a job.
	retries  int32
	listener api.ListenerEvent
	// opened and closed are values of run.taken. closed means nothing while it is open.
	opened, closed int
	isOpen         bool
	child          *Instance
}

// A move is one event of a path.
type move struct {
	member *member
	event  *api.Event
	taken  int
}

// A task is the work between members that a step has led to.
type task struct {
	turn  int
	order uint64
	do    func()
}

func newRun(rec *record, files map[uint64]*file) *run {
	r := &run{record: rec, files: files, byKey: map[uint64]*member{}, count: counter{}, begun: map[occurrence]*begun{}}
	r.runner = process.NewRunner(r)
	return r
}

func (r *run) cause() process.Cause { return process.Cause{Time: r.now} }

func (r *run) giveUp(m *process.Instance, element, format string, args ...any) {
	r.stop = cmp.Or(r.stop, undecided(m.Model.ID, element, fmt.Sprintf(format, args...)))
}

func (r *run) join(key uint64, f *file, id string, recorded *Instance) *member {
	m := &member{Instance: process.New(key, f.process(id)), recorded: recorded, file: f, waits: map[uint64]*begun{}, signalled: map[[2]uint64]bool{}}
	r.use(f)
	r.members = append(r.members, m)
	r.byKey[key] = m
	return m
}

// use notes what a run with a file, which may be nil, depends on.
func (r *run) use(f *file) {
	if f != nil {
		r.mayDraw = r.mayDraw || f.mayDraw
		r.isAffected = r.isAffected || f.isCandidate
	}
}

// note takes in a step that a member has made, and goes on with it for as long as it has only paused.
func (r *run) note(m *member, step []byte) {
	for {
		r.noteEvents(m, step)
		r.work = r.runner.RunWork()
		r.steps++
		if r.steps > extraSteps+10*len(r.record.inputs) {
			r.giveUp(m.Instance, "", "it takes too many steps")
		}
		if m.Pause() == nil || r.stop != nil {
			break
		}
		step = r.runner.Continue(m.Instance, r.cause())
	}
	if m.State != api.State_ACTIVE && m.Caller.Instance != 0 {
		r.later(m.Version, func() { r.returnFrom(m) })
	}
}

func (r *run) noteEvents(m *member, step []byte) {
	step = bytes.Clone(step)
	m.steps = append(m.steps, step)
	events, err := m.Events(step, uint64(len(m.events))+1)
	if err != nil {
		r.giveUp(m.Instance, "", "a step cannot be read: %v", err)
	}
	m.events = append(m.events, events...)
	for _, e := range events {
		if isOnPath(e) {
			r.path = append(r.path, move{m, e, r.taken})
		} else if e.Type == "JOB_RETRIED" { // The job has a new wait.
			r.reopen(m, e)
		}
		if o, begins := r.count.next(m.Key, e); begins {
			b := &begun{
				occurrence: o, version: e.Version, key: e.Key, dueAt: e.DueAt, retries: e.Retries, listener: e.ListenerEvent,
				opened: r.taken, closed: r.taken, isOpen: m.Wait(e.Version) != nil,
			}
			r.begun[o] = b
			m.waits[e.Version] = b
		}
	}
}

func (r *run) reopen(m *member, retried *api.Event) {
	if w := m.JobWait(retried.Key); w != nil {
		b := m.waits[w.JobRank()]
		b.isOpen = true
		m.waits[w.ID] = b
	}
}

// later adds a task. order ranks those that one member's work gives rise to.
func (r *run) later(order uint64, do func()) { r.tasks = append(r.tasks, task{r.turn + 1, order, do}) }

// settle takes the tasks until the call hierarchy is at rest.
func (r *run) settle() {
	for len(r.tasks) > 0 && r.stop == nil {
		slices.SortStableFunc(r.tasks, func(a, b task) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.order, b.order)) })
		next := r.tasks[0]
		r.tasks = r.tasks[1:]
		r.turn++
		next.do()
	}
	r.work = 0
}

// turnsLast puts the results of decisions behind all their evaluations.
const turnsLast = 1 << 62

// WaitOpened implements process.Host.
func (r *run) WaitOpened(inst *process.Instance, w *process.Wait) {
	m := r.byKey[inst.Key]
	id := w.ID
	switch w.Kind {
	case process.DecisionWait:
		r.tasks = append(r.tasks, task{0, id, func() { r.decide(m, id) }})
	case process.TurnWait:
		r.tasks = append(r.tasks, task{0, id | turnsLast, func() { r.decide(m, id) }})
	case process.FormWait:
		r.tasks = append(r.tasks, task{0, 0, func() { r.bindForm(m, id) }})
	case process.ChildWait:
		caller, binding, in := r.runner.Call(inst, w)
		in.Variables = bytes.Clone(in.Variables)
		r.later(id, func() { r.call(m, caller, binding, in) })
	}
}

// WaitClosed implements process.Host.
func (r *run) WaitClosed(inst *process.Instance, w *process.Wait) {
	if b := r.byKey[inst.Key].waits[w.ID]; b != nil {
		b.isOpen = false
		b.closed = r.taken
	}
	if child := r.byKey[w.Child]; w.Kind == process.ChildWait && child != nil {
		r.later(w.ID, func() {
			if child.State == api.State_ACTIVE && !child.Terminating() {
				r.note(child, r.runner.Terminate(child.Instance, r.cause(), false))
			}
		})
	}
}

// RunWork implements process.Host.
func (r *run) RunWork(*process.Instance) int { return r.work }

// RunIsTooLong implements process.Host.
func (r *run) RunIsTooLong(*process.Instance) bool { return r.work >= process.MaxRunWork }

// DeferPath implements process.Host.
func (r *run) DeferPath(inst *process.Instance, _ uint64, _ []byte) {
	r.giveUp(inst, "", "it has too many active elements")
}

const noClusterVariables = "it reads cluster variables, whose earlier values are not recorded"

// ClusterVariables implements process.Host.
func (r *run) ClusterVariables(string) (_, _ []*api.ClusterVariable) {
	r.giveUp(r.members[0].Instance, "", noClusterVariables)
	return nil, nil
}
