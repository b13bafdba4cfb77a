package shard

import (
	"github.com/millrace-io/millrace/internal/shard/batches"
	"github.com/millrace-io/millrace/internal/shard/calls"
	"github.com/millrace-io/millrace/internal/shard/calltrees"
	"github.com/millrace-io/millrace/internal/shard/documents"
	"github.com/millrace-io/millrace/internal/shard/erasure"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/jobs"
	"github.com/millrace-io/millrace/internal/shard/keptid"
	"github.com/millrace-io/millrace/internal/shard/messages"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/requests"
	"github.com/millrace-io/millrace/internal/shard/signals"
	"github.com/millrace-io/millrace/internal/shard/starts"
	"github.com/millrace-io/millrace/internal/shard/state"
	"github.com/millrace-io/millrace/internal/shard/timers"
)

// parts lists the parts of a shard, from the lowest package up. Each owns some tables and some state in memory, and names
// in its fields the parts that it calls. It reaches a higher one only through a function or a small interface.
type parts struct {
	barriers           outbox.ReplyBarriers
	outbox             outbox.Outbox
	keptIDs            keptid.Table
	models             *instances.Models
	changes            *instances.ChangeLog
	instances          instances.Table
	callTrees          calltrees.Table
	bindings           calltrees.Bindings
	jobs               jobs.Queues
	starts             starts.Table
	startEvents        starts.Events
	conditionals       starts.Conditionals
	eraser             erasure.Eraser
	documents          documents.Table
	calls              calls.Table
	directory          signals.Directory
	signalWaits        signals.Waits
	fanouts            signals.Fanouts
	retained           signals.Retained
	correlationBuffers messages.CorrelationBuffers
	messageWaits       messages.Waits
	timers             timers.Queues
	schedules          timers.Schedules
	requests           requests.Handler
	batches            batches.Operations
	receiver           receiver
}

// connectParts gives each part the others that it calls.
func (s *Shard) connectParts() {
	all := &s.State
	s.Sweeps = state.SweepQueue{State: all}
	s.barriers = outbox.ReplyBarriers{State: all, OnFanoutSettled: s.fanouts.OnBarrierEnded}
	s.outbox = outbox.Outbox{State: all, Barriers: &s.barriers}
	s.keptIDs = keptid.Table{State: all, Outbox: &s.outbox, ForgetLastTaken: s.correlationBuffers.DeleteLastTaken}
	s.instances = instances.NewTable(s.models, s.changes, s.Config.CacheBytes, s.afterStep)
	s.callTrees = calltrees.Table{State: all, Instances: &s.instances, Barriers: &s.barriers, Bindings: &s.bindings, Taker: dispatcher{s}, Alarms: &s.timers, Timers: &s.timers}
	s.bindings = calltrees.Bindings{State: all, Models: s.models, CallTrees: &s.callTrees}
	s.jobs = jobs.Queues{State: all}
	s.starts = starts.Table{State: all, Models: s.models, Instances: &s.instances, Barriers: &s.barriers}
	s.startEvents = starts.Events{State: all, Models: s.models}
	s.conditionals = starts.Conditionals{State: all, Models: s.models, Instances: &s.instances, Starts: &s.starts}
	s.eraser = erasure.Eraser{State: all, Instances: &s.instances, Starts: &s.starts, Outbox: &s.outbox, Barriers: &s.barriers}
	s.documents = documents.Table{State: all, Instances: &s.instances, Outbox: &s.outbox}
	s.calls = calls.Table{
		State: all, Models: s.models, Instances: &s.instances, Starts: &s.starts, Outbox: &s.outbox, CallTrees: &s.callTrees,
		Eraser: &s.eraser, SampleBits: s.Config.hierarchySampleBits,
	}
	s.directory = signals.Directory{
		State: all, KeptIDs: &s.keptIDs, Models: s.models, Instances: &s.instances, Starts: &s.starts, CallTrees: &s.callTrees,
		Fanouts: &s.fanouts, Retained: &s.retained, Outbox: &s.outbox, Barriers: &s.barriers, DeliverLocal: s.receiver.deliverLocal,
	}
	s.signalWaits = signals.Waits{State: all, Fanouts: &s.fanouts, Retained: &s.retained, CallTrees: &s.callTrees, Outbox: &s.outbox}
	s.fanouts = signals.Fanouts{
		State: all, Instances: &s.instances, Waits: &s.signalWaits, Retained: &s.retained, CallTrees: &s.callTrees,
		Outbox: &s.outbox, Barriers: &s.barriers,
	}
	s.retained = signals.Retained{State: all}
	s.correlationBuffers = messages.CorrelationBuffers{
		State: all, KeptIDs: &s.keptIDs, Models: s.models, Instances: &s.instances, Starts: &s.starts,
		StartEvents: &s.startEvents, Outbox: &s.outbox,
	}
	s.messageWaits = messages.Waits{State: all, Instances: &s.instances, CallTrees: &s.callTrees, Outbox: &s.outbox}
	s.timers = timers.Queues{State: all, Instances: &s.instances, Schedules: &s.schedules, Fanouts: &s.fanouts, CallTrees: &s.callTrees}
	s.schedules = timers.Schedules{State: all, Models: s.models, Instances: &s.instances, Starts: &s.starts, Timers: &s.timers}
	s.requests = requests.Handler{
		State: all, Instances: &s.instances, Jobs: &s.jobs, Fanouts: &s.fanouts, CallTrees: &s.callTrees, Barriers: &s.barriers,
		Calls: &s.calls, Timers: &s.timers, MessageWaits: &s.messageWaits,
	}
	s.batches = batches.Operations{
		State: all, NewJudge: s.batches.NewJudge, Instances: &s.instances, Requests: &s.requests, Eraser: &s.eraser, CallTrees: &s.callTrees,
		Fanouts: &s.fanouts, DeliverLocal: s.receiver.deliverLocal,
	}
	s.receiver = receiver{Shard: s}
	s.reads = reads{&s.batches, &s.bindings, s.changes, &s.eraser, &s.jobs, &s.instances, &s.correlationBuffers, s.models, &s.schedules, &s.startEvents, &s.timers, &s.fanouts, &s.starts}
}
