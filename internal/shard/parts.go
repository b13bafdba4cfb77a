package shard

import (
	"github.com/millrace-io/millrace/internal/shard/batches"
	"github.com/millrace-io/millrace/internal/shard/calls"
	"github.com/millrace-io/millrace/internal/shard/documents"
	"github.com/millrace-io/millrace/internal/shard/erasure"
	"github.com/millrace-io/millrace/internal/shard/families"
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
	holds        outbox.Holds
	outbox       outbox.Outbox
	keptIDs      keptid.Table
	models       *instances.Models
	changes      *instances.ChangeLog
	instances    instances.Table
	families     families.Table
	bindings     families.Bindings
	jobs         jobs.Queues
	starts       starts.Table
	startEvents  starts.Events
	conditionals starts.Conditionals
	eraser       erasure.Eraser
	documents    documents.Table
	calls        calls.Table
	directory    signals.Directory
	signalWaits  signals.Waits
	fanouts      signals.Fanouts
	retained     signals.Retained
	mailboxes    messages.Mailboxes
	messageWaits messages.Waits
	timers       timers.Queues
	schedules    timers.Schedules
	requests     requests.Handler
	batches      batches.Operations
	receiver     receiver
}

// connectParts gives each part the others that it calls.
func (s *Shard) connectParts() {
	all := &s.State
	s.Sweeps = state.SweepQueue{State: all}
	s.holds = outbox.Holds{State: all, OnFanoutSettled: s.fanouts.OnHoldEnded}
	s.outbox = outbox.Outbox{State: all, Holds: &s.holds}
	s.keptIDs = keptid.Table{State: all, Outbox: &s.outbox, ForgetLastTaken: s.mailboxes.DeleteLastTaken}
	s.instances = instances.NewTable(s.models, s.changes, s.Config.CacheBytes, s.afterStep)
	s.families = families.Table{State: all, Instances: &s.instances, Holds: &s.holds, Bindings: &s.bindings, Taker: dispatcher{s}, Alarms: &s.timers, Timers: &s.timers}
	s.bindings = families.Bindings{State: all, Models: s.models, Families: &s.families}
	s.jobs = jobs.Queues{State: all}
	s.starts = starts.Table{State: all, Models: s.models, Instances: &s.instances, Holds: &s.holds}
	s.startEvents = starts.Events{State: all, Models: s.models}
	s.conditionals = starts.Conditionals{State: all, Models: s.models, Instances: &s.instances, Starts: &s.starts}
	s.eraser = erasure.Eraser{State: all, Instances: &s.instances, Starts: &s.starts, Outbox: &s.outbox, Holds: &s.holds}
	s.documents = documents.Table{State: all, Instances: &s.instances}
	s.calls = calls.Table{
		State: all, Models: s.models, Instances: &s.instances, Starts: &s.starts, Outbox: &s.outbox, Families: &s.families,
		Eraser: &s.eraser, SampleBits: s.Config.treeSampleBits,
	}
	s.directory = signals.Directory{
		State: all, KeptIDs: &s.keptIDs, Models: s.models, Instances: &s.instances, Starts: &s.starts, Families: &s.families,
		Fanouts: &s.fanouts, Retained: &s.retained, Outbox: &s.outbox, Holds: &s.holds, DeliverLocal: s.receiver.deliverLocal,
	}
	s.signalWaits = signals.Waits{State: all, Fanouts: &s.fanouts, Retained: &s.retained, Families: &s.families, Outbox: &s.outbox}
	s.fanouts = signals.Fanouts{
		State: all, Instances: &s.instances, Waits: &s.signalWaits, Retained: &s.retained, Families: &s.families,
		Outbox: &s.outbox, Holds: &s.holds,
	}
	s.retained = signals.Retained{State: all}
	s.mailboxes = messages.Mailboxes{
		State: all, KeptIDs: &s.keptIDs, Models: s.models, Instances: &s.instances, Starts: &s.starts,
		StartEvents: &s.startEvents, Outbox: &s.outbox,
	}
	s.messageWaits = messages.Waits{State: all, Instances: &s.instances, Families: &s.families, Outbox: &s.outbox}
	s.timers = timers.Queues{State: all, Instances: &s.instances, Schedules: &s.schedules, Fanouts: &s.fanouts, Families: &s.families}
	s.schedules = timers.Schedules{State: all, Models: s.models, Instances: &s.instances, Starts: &s.starts, Timers: &s.timers}
	s.requests = requests.Handler{
		State: all, Instances: &s.instances, Jobs: &s.jobs, Fanouts: &s.fanouts, Families: &s.families, Holds: &s.holds,
		Calls: &s.calls, Timers: &s.timers, MessageWaits: &s.messageWaits,
	}
	s.batches = batches.Operations{
		State: all, NewJudge: s.batches.NewJudge, Instances: &s.instances, Requests: &s.requests, Eraser: &s.eraser, Families: &s.families,
		Fanouts: &s.fanouts, DeliverLocal: s.receiver.deliverLocal,
	}
	s.receiver = receiver{Shard: s}
	s.reads = reads{&s.batches, &s.bindings, s.changes, &s.eraser, &s.jobs, &s.instances, &s.mailboxes, s.models, &s.schedules, &s.startEvents, &s.timers, &s.fanouts, &s.starts}
}
