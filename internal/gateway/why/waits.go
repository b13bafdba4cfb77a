package why

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
)

// promisedLateness is the most by which a timer may be late while its shard is up.
const promisedLateness = 5 * time.Second

// A wait is one of an instance's, with what is needed to describe it.
type wait struct {
	*api.Wait
	instance *api.Instance
}

// examine adds the findings of one instance, and returns the keys of its children.
func (q *inquiry) examine(instance *api.Instance) (children []uint64) {
	view := instance.Summary
	if view.State == api.State_SUSPENDED {
		q.add(suspension(instance))
	} else if len(instance.Waits)+len(instance.Joins)+len(instance.Standing) == 0 && !view.State.Ended() {
		q.add(ending(view))
	}
	for _, token := range instance.Standing {
		q.add(q.standing(wait{token, instance}))
	}
	q.noteUntaken(instance)
	q.examineJoins(instance)
	for _, one := range instance.Waits {
		w := wait{one, instance}
		switch {
		case w.Kind == "INCIDENT":
			q.add(incident(w))
		case !q.mayDiagnose():
			q.Partial = true
		default:
			if f := q.diagnose(w); q.add(f) && !f.Trouble && w.isComparable() {
				q.compare(w, f)
			}
		}
		if w.Kind == "CHILD" && w.Key != 0 {
			children = append(children, w.Key)
		}
	}
	return children
}

// mayDiagnose counts a wait, each of which may cost a read.
func (q *inquiry) mayDiagnose() bool {
	q.waits++
	return q.waits <= maxWaits && !q.isOver()
}

// isComparable reports whether the wait lasts as long as its step does, and depends on something outside the cluster.
func (w wait) isComparable() bool {
	return slices.Contains([]string{"JOB", "MESSAGE", "USER_TASK", "SIGNAL", "CONDITION"}, w.Kind) && w.holdsToken() && !w.isSuspended()
}

// holdsToken is false for an optional wait, and for that of an event after a gateway.
func (w wait) holdsToken() bool {
	return slices.ContainsFunc(w.instance.Elements, func(e *api.ElementCount) bool { return e.ElementId == w.ElementId })
}

func (w wait) isLate() bool {
	return w.Kind == "TIMER" && w.instance.ReadAt-w.DueAt > promisedLateness.Milliseconds()
}

// finding begins with a sentence that says what the wait is for.
func (w wait) finding(format string, args ...any) *Finding {
	view := w.instance.Summary
	verb := "has been waiting"
	if w.Optional {
		verb = "has been ready"
	}
	place := fmt.Sprintf("at %q", w.ElementId)
	if w.ElementId == "" {
		place = "between two steps"
	}
	text := fmt.Sprintf("%q %s %s for %s, for %s.", view.Definition.ProcessId, verb, place, span(w.instance.ReadAt-w.Since), fmt.Sprintf(format, args...))
	return &Finding{Cause: w.Kind, Instance: view, ElementID: w.ElementId, Since: w.Since, Text: text, particulars: particularsOf(format, args)}
}

func (f *Finding) say(format string, args ...any) {
	f.Text += " " + fmt.Sprintf(format, args...)
	f.particulars += particularsOf(format, args)
}

func particularsOf(format string, args []any) string {
	for _, arg := range args {
		switch arg.(type) {
		case elapsed, uint64:
		default:
			format += fmt.Sprintf("%#v", arg)
		}
	}
	return format
}

// blame turns a finding into one of trouble.
func (f *Finding) blame(cause, advice string) {
	f.Cause = cause
	f.Trouble = true
	f.Fine = false
	f.Advice = advice
}

func (q *inquiry) diagnose(w wait) (f *Finding) {
	switch w.Kind {
	case "TIMER":
		return q.afterFailure(w, timer(w))
	case "CHILD":
		if w.Key != 0 {
			return w.finding("the instance %d that it has called", w.Key)
		}
		return q.unlessShardIsDown(w.finding("the start of the process that it calls"))
	case "JOB":
		return afterLapses(w, q.afterFailure(w, q.job(w)))
	case "MESSAGE":
		return q.message(w)
	case "USER_TASK":
		return q.userTask(w)
	case "RESUMPTION":
		return held(w)
	case "TURN":
		return w.finding("the other paths to go as far as they can")
	case "SIGNAL":
		f = w.finding("the signal %q", w.Name)
		f.Advice = "A signal reaches only the instances that wait for it already. If it came too early, modify this instance, because another broadcast would reach every other one that waits."
	case "CONDITION":
		f = w.finding("its condition to become true")
		f.Advice = fmt.Sprintf("`millrace variables %d` shows the variables that the condition sees.", w.instance.Summary.InstanceKey)
	default:
		f = w.finding("an answer from within the cluster about its %s", strings.ToLower(w.Kind))
		f.Advice = "That takes a moment, unless a shard or the catalog is down. `millrace status` says so."
		return q.unlessShardIsDown(f)
	}
	return f
}

func incident(w wait) *Finding {
	view := w.instance.Summary
	f := &Finding{Instance: view, ElementID: w.ElementId, Since: w.Since, particulars: w.Name + w.ErrorMessage}
	f.Text = fmt.Sprintf("%q stopped at %q %s ago with the incident %s: %.500q.", view.Definition.ProcessId, w.ElementId, span(w.instance.ReadAt-w.Since), w.Name, w.ErrorMessage)
	f.blame("INCIDENT", fmt.Sprintf("Correct the variables or the model, and run `millrace incidents resolve %d`.", w.Key))
	if w.Name == "JOB_NO_RETRIES" {
		f.Advice = "Fix what made the job fail, and check that its attempts have done no part of the work. Then retry it in the console, or with `millrace batch create resolve` and a filter such as --business-id."
	}
	return f
}

func timer(w wait) *Finding {
	what := "its timer"
	if w.ElementId == "" {
		what = "its turn to go on"
	} else if w.Key != 0 {
		what = "the next attempt of a job that has failed"
	}
	f := w.finding("%s", what)
	if w.isSuspended() && w.ElementId != "" {
		return untilResumed(f, "That does not come")
	}
	if w.isLate() {
		f.say("That was due %s ago.", span(w.instance.ReadAt-w.DueAt))
		f.blame("TIMER_LATE", "Its shard is behind, or the process is being slowed. `millrace status` shows how late timers are.")
	} else {
		f.say("That is due in %s.", span(w.DueAt-w.instance.ReadAt))
		f.Fine = w.ElementId != "" // A pause may be that of an endless loop.
	}
	return f
}

func (q *inquiry) job(w wait) *Finding {
	f := w.finding("a job of the type %q", w.Name)
	if w.isSuspended() && w.LeasedUntil == 0 {
		return untilResumed(f, "No worker gets it")
	}
	if w.LeasedUntil != 0 {
		f.say("The worker %q holds it for another %s.", w.Worker, span(w.LeasedUntil-w.instance.ReadAt))
		f.Advice = "If that worker has died, the job is offered again then."
		return f
	}
	f.say("No worker holds it at the moment.")
	if w.Priority != 0 {
		f.say("Its priority is %d, which `millrace prioritize %d` can change.", w.Priority, w.Key)
	}
	f.Advice = "`millrace queues` shows whether the workers keep up."
	queue := q.queueOf(w)
	limit := q.limitOf(w)
	isFull := limit.GetMaxActive() > 0 && queue.GetHeld() >= uint64(limit.MaxActive)
	if limit != nil {
		f.say("Jobs of this type are limited to %s.", limit.InWords())
		if isFull || limit.PerSecond > 0 {
			f.Advice = "`millrace queues` shows how many are waiting, and `millrace job-limits set` changes the limit."
		}
	}
	if queue == nil {
		return f
	}
	if queue.Held > 0 {
		f.say("Workers hold %d of this type.", queue.Held)
	}
	switch {
	case queue.Unserved() || len(queue.Workers) == 0 && queue.Held == 0:
		// A shard forgets its workers along with its last job, so only the time in which jobs have waited is certain.
		f.say("No worker has asked for such jobs for at least %s.", span(queue.Idle))
		f.blame("NO_WORKER", "Start a worker for this type. `millrace queues` shows the types that workers ask for, in case it is misspelt.")
		if isFull {
			f.Advice = "The workers that hold jobs fill the limit, so another would get none. Check that they are alive. `millrace job-limits set` changes the limit."
		} else if queue.Held > 0 {
			f.Advice = "The workers that hold jobs have died, or have no room for more. Check them, or start another."
		}
	case len(queue.Workers) == 0:
		f.say("No worker is known to have asked for such jobs in the last minute.")
	default:
		f.say("A worker last asked for such jobs %s ago.", span(queue.Unasked))
	}
	return f
}

// limitOf returns the limit of a job's type, or nil if it has none that the caller may know of.
func (q *inquiry) limitOf(w wait) *api.JobLimit {
	if q.limits == nil {
		q.limits = cmp.Or(q.ask(q.ctx, &api.Request{Op: &api.Request_GetJobLimits{GetJobLimits: new(api.GetJobLimits)}}).GetJobLimits(), new(api.JobLimits))
	}
	for _, limit := range q.limits.Limits {
		if limit.Type == w.Name && api.TenantID(limit.Tenant) == w.tenant() {
			return limit
		}
	}
	return nil
}

// A new job is in the list of queues within jobListedAfter, and a worker stays there for over workerListedFor.
const jobListedAfter, workerListedFor = 2 * time.Second, time.Minute

// queueOf returns what is known of the workers for a job, or nil. The list leaves out all but the oldest
// queues, but not those that a worker asks for. So a type that it lacks has no worker.
func (q *inquiry) queueOf(w wait) *api.JobQueue {
	cluster := q.readCluster()
	for _, queue := range cluster.Queues {
		if queue.Type == w.Name && api.TenantID(queue.Tenant) == w.tenant() {
			return queue
		}
	}
	age := w.instance.ReadAt - w.Since
	if len(cluster.Nodes) == 0 || age < jobListedAfter.Milliseconds() {
		return nil
	}
	return &api.JobQueue{Idle: min(age, workerListedFor.Milliseconds())}
}

func (w wait) tenant() string { return api.TenantID(w.instance.Summary.Definition.GetTenant()) }

func (q *inquiry) userTask(w wait) *Finding {
	f := w.finding("a person to complete the task %d", w.Key)
	task := q.ask(q.ctx, &api.Request{Op: &api.Request_GetUserTask{GetUserTask: &api.GetUserTask{UserTaskKey: w.Key}}}).GetUserTask()
	candidates := slices.Concat(task.GetCandidateUsers(), task.GetCandidateGroups())
	switch {
	case task == nil:
	case task.State >= api.UserTask_CREATING:
		return w.finding("the listeners of the task %d, which is %s", w.Key, strings.ToLower(task.State.String()))
	case task.Assignee != "":
		f.say("It is assigned to %q.", task.Assignee)
	case len(candidates) > 0:
		f.say("Nobody has claimed it, and its candidates are %q.", candidates[:min(len(candidates), maxRoots)])
	default:
		f.say("It has neither an assignee nor candidates.")
	}
	if w.isSuspended() {
		return untilResumed(f, "Nobody can work on it")
	}
	f.Advice = fmt.Sprintf("Work on it in the console, or with `millrace tasks complete %d`.", w.Key)
	if due, err := time.Parse(time.RFC3339, task.GetDueDate()); err == nil && due.UnixMilli() < w.instance.ReadAt {
		f.say("It was due %s ago.", span(w.instance.ReadAt-due.UnixMilli()))
		f.blame("TASK_OVERDUE", f.Advice)
	}
	return f
}

// standing explains a token that has no wait.
func (q *inquiry) standing(w wait) *Finding {
	view := w.instance.Summary
	f := &Finding{Cause: w.Kind, Instance: view, ElementID: w.ElementId, Text: fmt.Sprintf("%q stands at %q.", view.Definition.ProcessId, w.ElementId)}
	switch w.Kind {
	case "ACTIVATION":
		f.say("Nothing is active in that ad-hoc subprocess, and it waits for an element to be activated.")
		f.Advice = fmt.Sprintf("It does not go on by itself. See in the journal what has run, and then activate what is left with `POST /v2/element-instances/ad-hoc-activities/%d/activation`.", w.Key)
	case "SUBSCRIPTION":
		f.say("Its wait for the signal %q is being opened.", w.Name)
		return q.unlessShardIsDown(f)
	case "TERMINATION":
		f.say("It goes on once the elements that it interrupts have ended, which wait for their listeners or children.")
	case "RUN":
		f.say("It goes on from there as soon as the instance's present run does.")
	default:
		f.say("It has no open wait there, and nothing is known that would move it on.")
		f.blame("NO_WAIT", fmt.Sprintf("If that lasts, report it with the output of `millrace journal %d`.", view.InstanceKey))
	}
	return f
}

// ending is for the moment in which a resumption has yet to release an instance's end.
func ending(view *api.View) *Finding {
	text := fmt.Sprintf("%q has no token left, and is about to end.", view.Definition.ProcessId)
	advice := fmt.Sprintf("If that lasts, `millrace journal %d` shows its last step.", view.InstanceKey)
	return &Finding{Cause: "END", Instance: view, Text: text, Advice: advice}
}

// unlessShardIsDown adds to the finding of a wait for another shard that some have no leader.
func (q *inquiry) unlessShardIsDown(f *Finding) *Finding {
	shards := q.readCluster().Shards
	at := slices.IndexFunc(shards, func(s *api.Shard) bool { return s.Leader == 0 && !s.LeaderUnknown })
	if at < 0 {
		return f
	}
	f.say("It may need shard %d, which has no leader.", shards[at].Id)
	return shardDown(f)
}

func shardDown(f *Finding) *Finding {
	f.blame("SHARD_DOWN", "Nothing is lost, and it goes on once the shard is back. `millrace status` says which nodes that needs.")
	return f
}
