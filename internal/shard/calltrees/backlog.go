package calltrees

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A member's backlog is a lane of the queue. It has the signals that a late wait has missed, and what thaw.go describes.

// maxUnserved bounds the inputs that an instance's last step shows as lapsed one by one, and maxUnservedBytes what it reads for that.
// That is more results than an instance can have jobs.
const maxUnserved, maxUnservedBytes = 64 << 10, 256 << 20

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
	return lane(inst.CallTree(), laneBacklog).Key(inst.Key)
}

// Backlog returns what an instance's auxiliary rows say about its backlog.
func (ft *Table) Backlog(instance uint64) *record.Backlog {
	return cmp.Or(rows.Load[record.Backlog](ft.Rows, rows.Aux(instance, rows.AuxBacklog)), new(record.Backlog))
}

func (ft *Table) saveBacklog(instance uint64, b *record.Backlog) {
	if b.SizeVT() == 0 {
		ft.Rows.Delete(rows.Aux(instance, rows.AuxBacklog))
	} else {
		ft.Rows.Put(rows.Aux(instance, rows.AuxBacklog), ft.Encode(b))
	}
}

func (ft *Table) resizeBacklog(in *record.Input, bytes int) {
	instance := in.Instance
	b := ft.Backlog(instance)
	b.Bytes = max(0, b.Bytes+int64(bytes))
	ft.saveBacklog(instance, b)
}

// Collect adds an input to an instance's backlog, at its own time and with its own causal context.
func (ft *Table) Collect(inst *process.Instance, in *record.Input) {
	in.Instance = inst.Key
	in.Serial = cmp.Or(in.Serial, ft.NextSerial())
	if in.Path == nil {
		in.Path = []byte(inst.Caller.Path)
	}
	key := backlogOf(inst).Time(in.At).Number(in.Serial).Kind(0).Number(ft.NextSerial())
	ft.Rows.Insert(key, ft.Encode(in))
	ft.resizeBacklog(in, in.SizeVT())
	ft.openBacklog(inst)
}

// openBacklog makes an instance's backlog a lane of the queue, and the current reply barriers wait for it.
func (ft *Table) openBacklog(inst *process.Instance) {
	if f := ft.change(inst); f.backlogIndex(inst.Key) < 0 {
		f.Backlogs = append(f.Backlogs, &record.OpenBacklog{Instance: inst.Key, Barriers: ft.Causal.Barriers})
		ft.Barriers.Add(ft.Causal.Barriers)
	}
}

func (ft *Table) closeBacklog(f *callTree, instance uint64) {
	if n := f.backlogIndex(instance); n >= 0 {
		ft.Barriers.Remove(f.Backlogs[n].Barriers)
		f.Backlogs = slices.Delete(f.Backlogs, n, n+1)
	}
}

func (f *callTree) backlogIndex(instance uint64) int {
	return slices.IndexFunc(f.Backlogs, func(b *record.OpenBacklog) bool { return b.Instance == instance })
}

// firstOfBacklogs returns the earliest input of the open backlogs, and closes those that are empty.
func (ft *Table) firstOfBacklogs(f *callTree) (first queued) {
	for _, open := range slices.Backward(f.Backlogs) {
		q := ft.firstIn(lane(f.key, laneBacklog).Key(open.Instance))
		if q.Input == nil {
			ft.closeBacklog(f, open.Instance)
		}
		first = earlier(first, q)
	}
	return first
}

// leaveBacklog deletes the row of an input, and returns the reply barriers that wait for it.
func (ft *Table) leaveBacklog(f *callTree, q queued) (barriers []uint64) {
	ft.Rows.Delete(q.key)
	ft.resizeBacklog(q.Input, -q.SizeVT())
	return f.Backlogs[f.backlogIndex(q.Instance)].Barriers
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
	ft.openBacklog(inst)
	return inputs
}

func IsJobResult(req *api.Request) bool { return EndsJob(req) || req.GetFailJob() != nil }

// EndsJob reports whether a request, which may be nil, is a result after which its job accepts no other.
func EndsJob(req *api.Request) bool {
	return req.GetCompleteJob() != nil || req.GetThrowError() != nil || req.GetFailJob() != nil && req.GetFailJob().Retries <= 0
}
