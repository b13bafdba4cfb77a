package families

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A member's backlog has the inputs that were acknowledged before it could take them: those that came while it was
// suspended, and the signals that a late wait has missed. It is a lane of the queue while the member is not suspended.
// So a suspended member does not stop the others, and a resumption moves no row.

// maxUnserved bounds the inputs that an instance's last step shows as lapsed one by one, and maxUnservedBytes what it reads for that.
// That is more results than an instance can have jobs.
const maxUnserved, maxUnservedBytes = 64 << 10, 256 << 20

// HoldsInputs reports whether an instance is suspended, and has not been terminated. One that has can enter no element whatever it takes.
func HoldsInputs(inst *process.Instance) bool {
	return inst.ShownState() == api.State_SUSPENDED && !inst.Terminating()
}

// AwaitsResumption reports whether an input goes into the backlog of an instance, which may be nil. An operator's requests do not.
func AwaitsResumption(i *instances.Instance, in *record.Input) bool {
	if i == nil || !HoldsInputs(i.Instance) {
		return false
	}
	if req := in.Request.GetRequest(); req != nil {
		target, _ := req.Target()
		return req.GetSendMessage() != nil || IsJobResult(req) && i.AcceptsResult(target)
	}
	return in.Signal != nil || in.Envelope.GetChild() != nil || in.Envelope.GetThrow() != nil
}

// DescribeInput returns what the journal shows of such an input.
func DescribeInput(in *record.Input) (requestID, what string, variables []byte) {
	switch req := in.Request.GetRequest(); {
	case req.GetSendMessage() != nil:
		return req.RequestId, "message " + req.GetSendMessage().Name, req.GetSendMessage().Variables
	case req.GetCompleteJob() != nil:
		return req.RequestId, fmt.Sprint("completion of job ", req.GetCompleteJob().JobKey), req.GetCompleteJob().Variables
	case req.GetFailJob() != nil:
		return req.RequestId, fmt.Sprint("failure of job ", req.GetFailJob().JobKey), req.GetFailJob().Variables
	case req.GetSetVariables() != nil:
		return req.RequestId, "variables", req.GetSetVariables().Variables
	case req != nil:
		return req.RequestId, fmt.Sprint("error of job ", req.GetThrowError().JobKey), req.GetThrowError().Variables
	case in.Signal != nil:
		return in.Signal.Signal.RequestId, "signal " + api.Bare(in.Signal.Signal.Name), in.Signal.Variables
	case in.Envelope.Child != nil:
		return "", fmt.Sprint("result of child ", in.Envelope.Child.Child), in.Envelope.Child.Variables
	default:
		return "", "throw of " + in.Envelope.Throw.Code, in.Envelope.Throw.Variables
	}
}

func backlogOf(inst *process.Instance) rows.Key {
	return lane(inst.Family(), laneBacklog).Key(inst.Key)
}

// Backlog returns what an instance's annex says about its backlog.
func (ft *Table) Backlog(instance uint64) *record.Backlog {
	return cmp.Or(rows.Load[record.Backlog](ft.Rows, rows.Annex(instance, rows.AnnexBacklog)), new(record.Backlog))
}

// HasQueuedInputs reports whether a backlog has more than early writes.
func (ft *Table) HasQueuedInputs(instance uint64) bool {
	b := ft.Backlog(instance)
	return b.Bytes > b.EarlyBytes
}

func (ft *Table) saveBacklog(instance uint64, b *record.Backlog) {
	if b.SizeVT() == 0 {
		ft.Rows.Delete(rows.Annex(instance, rows.AnnexBacklog))
	} else {
		ft.Rows.Put(rows.Annex(instance, rows.AnnexBacklog), ft.Encode(b))
	}
}

func (ft *Table) resizeBacklog(in *record.Input, bytes int) {
	instance := in.Instance
	b := ft.Backlog(instance)
	b.Bytes = max(0, b.Bytes+int64(bytes))
	if len(in.Writes) > 0 {
		b.EarlyBytes = max(0, b.EarlyBytes+int64(bytes))
	}
	ft.saveBacklog(instance, b)
}

// keepRunTime remembers the effective time of a suspended instance's unfinished work.
func (ft *Table) keepRunTime(instance uint64, c state.Cause) {
	if b := ft.Backlog(instance); b.Run == nil {
		b.Run = c.Released().Record()
		ft.saveBacklog(instance, b)
	}
}

// Collect adds an input to an instance's backlog, at its own time and with its own cause.
func (ft *Table) Collect(inst *process.Instance, in *record.Input) { ft.collect(inst, in) }

// Several inputs can have one place, and go by these ranks there.
const rankOfOthers, rankOfEvents, rankOfTokens = 0, 1, 2

func rankOf(in *record.Input) byte {
	switch {
	case in.Event != nil:
		return rankOfEvents
	case in.Token != nil:
		return rankOfTokens
	}
	return rankOfOthers
}

// collect returns the key of the input's row.
func (ft *Table) collect(inst *process.Instance, in *record.Input) rows.Key {
	in.Instance = inst.Key
	in.Serial = cmp.Or(in.Serial, ft.NextSerial())
	if in.Path == nil {
		in.Path = []byte(inst.Caller.Path)
	}
	key := backlogOf(inst).Time(in.At).Number(in.Serial).Kind(rankOf(in)).Number(ft.NextSerial())
	ft.Rows.Insert(key, ft.Encode(in))
	ft.resizeBacklog(in, in.SizeVT())
	if !inst.Suspended() {
		ft.openBacklog(inst)
	}
	return key
}

// KeepUnanswered moves a request from the queue to an instance's backlog. Its reply goes on waiting.
func (ft *Table) KeepUnanswered(inst *process.Instance, in *record.Input) {
	ft.Holds.Add(in.Cause.Holds)
	ft.Collect(inst, in)
}

// openBacklog makes an instance's backlog a lane of the queue, and the present holds wait for it.
func (ft *Table) openBacklog(inst *process.Instance) {
	if f := ft.change(inst); f.backlogIndex(inst.Key) < 0 {
		f.Backlogs = append(f.Backlogs, &record.OpenBacklog{Instance: inst.Key, Holds: ft.Cause.Holds})
		ft.Holds.Add(ft.Cause.Holds)
	}
}

func (ft *Table) closeBacklog(f *family, instance uint64) {
	if n := f.backlogIndex(instance); n >= 0 {
		ft.Holds.Remove(f.Backlogs[n].Holds)
		f.Backlogs = slices.Delete(f.Backlogs, n, n+1)
	}
}

func (f *family) backlogIndex(instance uint64) int {
	return slices.IndexFunc(f.Backlogs, func(b *record.OpenBacklog) bool { return b.Instance == instance })
}

// firstOfBacklogs returns the earliest input of the open backlogs, and closes those that are empty.
func (ft *Table) firstOfBacklogs(f *family) (first queued) {
	for _, open := range slices.Backward(f.Backlogs) {
		q := ft.firstIn(lane(f.key, laneBacklog).Key(open.Instance))
		if q.Input == nil {
			ft.closeBacklog(f, open.Instance)
		}
		first = earlier(first, q)
	}
	return first
}

// leaveBacklog deletes the row of an input, and returns the holds that wait for it.
func (ft *Table) leaveBacklog(f *family, q queued) (holds []uint64) {
	ft.Rows.Delete(q.key)
	ft.resizeBacklog(q.Input, -q.SizeVT())
	return f.Backlogs[f.backlogIndex(q.Instance)].Holds
}

// Suspend takes an instance that has just been suspended out of its family's run and queue.
func (ft *Table) Suspend(i *instances.Instance) {
	f := ft.peek(i.Family())
	if f == nil {
		return
	}
	if f.Run != nil && i.Running() {
		b := ft.Backlog(i.Key)
		b.Run = state.CauseOf(f.Run).Released().Record()
		b.Work = f.Work
		ft.saveBacklog(i.Key, b)
	}
	f.Paused = slices.DeleteFunc(f.Paused, func(key uint64) bool { return key == i.Key })
	ft.closeBacklog(f, i.Key)
	ft.touch(f)
}

// Resume lets an instance that has just been resumed finish its run, and then take its backlog.
func (ft *Table) Resume(i *instances.Instance) {
	b := ft.Backlog(i.Key)
	if i.Running() {
		c := ft.causeOfUnfinished(i, b)
		c.Holds = ft.Cause.Holds
		ft.CausedBy(c, func() { ft.beginRunOf(i) })
		f := ft.change(i.Instance)
		f.Work += b.Work
		f.Resumed = i.Key
		f.RunBlock = 0
	}
	if b.Bytes > 0 {
		ft.openBacklog(i.Instance)
	}
	if ft.peek(i.Family()) != nil {
		ft.change(i.Instance).ResumedAt = ft.Meta.Now
	}
	if b.Run != nil {
		b.Run = nil
		b.Work = 0
		ft.saveBacklog(i.Key, b)
	}
}

// causeOfUnfinished returns the cause of the work that a resumption lets go on. Cluster version 1 kept none. That work
// counts from just after the event before the resumption, by which time all its inputs had come.
func (ft *Table) causeOfUnfinished(i *instances.Instance, b *record.Backlog) state.Cause {
	if b.Run != nil {
		return state.CauseOf(b.Run)
	}
	c := ft.Unheld()
	for _, last := range ft.Instances.Events(i, i.Version-1, 1) {
		c.From = min(c.From, last.Time+1)
	}
	return state.CauseOf(c.Record())
}

// Unserved implements process.Host. It returns the inputs that the journal of an instance shows as queued, as that is about to end. It also
// opens the backlog, so that its rows go.
func (ft *Table) Unserved(inst *process.Instance) (inputs []process.Unserved) {
	if ft.Backlog(inst.Key).Bytes == 0 {
		return nil
	}
	size := 0
	ft.Rows.Scan(backlogOf(inst), backlogOf(inst).End(), func(_, value []byte) bool {
		size += len(value)
		if len(inputs) == maxUnserved || size > maxUnservedBytes {
			inputs = append(inputs, process.Unserved{What: "all later inputs"})
			return false
		}
		in := rows.Parse[record.Input](value)
		if writes := ft.writesOf(inst, in); writes != nil {
			inputs = append(inputs, process.Unserved{Writes: writes})
		} else if in.Journalled {
			id, what, _ := DescribeInput(in)
			inputs = append(inputs, process.Unserved{RequestID: id, What: what})
		}
		return true
	})
	if writes := ft.Runner.Written(ft.buildsOn(inst)); writes != nil {
		inputs = append(inputs, process.Unserved{Writes: writes})
	}
	ft.openBacklog(inst)
	return inputs
}

// Outlook returns the earliest time from which the next waits of a suspended instance can count, and its first few queued inputs.
func (ft *Table) Outlook(inst *process.Instance, limit int) (since int64, inputs []process.QueuedInput) {
	since = min(inst.SuspendedAt(), cmp.Or(ft.Backlog(inst.Key).Run.GetFrom(), state.Never))
	size := 0
	ft.Rows.Scan(backlogOf(inst), backlogOf(inst).End(), func(_, value []byte) bool {
		in := rows.Parse[record.Input](value)
		since = min(since, in.Cause.GetFrom())
		if in.Journalled {
			_, _, variables := DescribeInput(in)
			req := in.Request.GetRequest()
			inputs = append(inputs, process.QueuedInput{
				Variables: variables, Job: req.GetCompleteJob().GetJobKey(), ChildWait: in.Envelope.GetChild().GetCaller().GetWait(),
				Message: req.GetSendMessage().GetName(), Signal: in.Signal.GetSignal().GetName(),
			})
		}
		size += len(value)
		return len(inputs) < limit && size < api.MaxInstanceVariables
	})
	return since, inputs
}

func IsJobResult(req *api.Request) bool { return EndsJob(req) || req.GetFailJob() != nil }

// EndsJob reports whether a request, which may be nil, is a result after which its job accepts no other.
func EndsJob(req *api.Request) bool {
	return req.GetCompleteJob() != nil || req.GetThrowError() != nil || req.GetFailJob() != nil && req.GetFailJob().Retries <= 0
}
