package shard

// parts lists the parts of a shard, from the lowest package up. Each owns some tables and some state in memory, and names
// in its fields the parts that it calls. It reaches a higher one only through a function or a small interface.
type parts struct {
	holds        holdTable
	outbox       outbox
	keptIDs      keptIDs
	models       *modelTable
	changes      *changeLog
	instances    instanceTable
	families     familyTable
	bindings     bindingTable
	jobs         jobQueues
	starts       startTable
	startEvents  startEventTable
	conditionals conditionalStarts
	eraser       eraser
	calls        callTable
	directory    signalDirectory
	signalWaits  signalWaits
	fanouts      signalFanouts
	retained     retainedSignals
	mailboxes    mailboxTable
	messageWaits messageWaits
	timers       timerQueue
	schedules    scheduleTable
	requests     instanceRequests
	batches      batchOperations
	inbox        inbox
}

// connectParts gives each part the others that it calls.
func (s *Shard) connectParts() {
	all := &s.state
	s.sweeps = sweepQueue{state: all}
	s.holds = holdTable{state: all, onFanoutSettled: s.fanouts.onHoldEnded}
	s.outbox = outbox{state: all, holds: &s.holds}
	s.keptIDs = keptIDs{state: all, outbox: &s.outbox, forgetLastTaken: s.mailboxes.deleteLastTaken}
	s.instances = newTable(s.models, s.changes, s.Config.CacheBytes, s.afterStep)
	s.families = familyTable{state: all, instances: &s.instances, holds: &s.holds, bindings: &s.bindings, taker: dispatcher{s}, alarms: &s.timers}
	s.bindings = bindingTable{state: all, models: s.models, families: &s.families}
	s.jobs = jobQueues{state: all}
	s.starts = startTable{state: all, models: s.models, instances: &s.instances}
	s.startEvents = startEventTable{state: all, models: s.models}
	s.conditionals = conditionalStarts{state: all, models: s.models, instances: &s.instances, starts: &s.starts}
	s.eraser = eraser{state: all, instances: &s.instances, starts: &s.starts, outbox: &s.outbox, holds: &s.holds}
	s.calls = callTable{
		state: all, models: s.models, instances: &s.instances, starts: &s.starts, outbox: &s.outbox, families: &s.families,
		eraser: &s.eraser, sampleBits: s.Config.treeSampleBits,
	}
	s.directory = signalDirectory{
		state: all, keptIDs: &s.keptIDs, models: s.models, instances: &s.instances, starts: &s.starts, families: &s.families,
		fanouts: &s.fanouts, retained: &s.retained, outbox: &s.outbox, holds: &s.holds, deliverLocal: s.inbox.deliverLocal,
	}
	s.signalWaits = signalWaits{state: all, fanouts: &s.fanouts, retained: &s.retained, families: &s.families, outbox: &s.outbox}
	s.fanouts = signalFanouts{
		state: all, instances: &s.instances, signalWaits: &s.signalWaits, retained: &s.retained, families: &s.families,
		outbox: &s.outbox, holds: &s.holds,
	}
	s.retained = retainedSignals{state: all}
	s.mailboxes = mailboxTable{
		state: all, keptIDs: &s.keptIDs, models: s.models, instances: &s.instances, starts: &s.starts,
		startEvents: &s.startEvents, outbox: &s.outbox,
	}
	s.messageWaits = messageWaits{state: all, instances: &s.instances, families: &s.families, outbox: &s.outbox}
	s.timers = timerQueue{state: all, instances: &s.instances, schedules: &s.schedules, fanouts: &s.fanouts, families: &s.families}
	s.schedules = scheduleTable{state: all, models: s.models, instances: &s.instances, starts: &s.starts, timers: &s.timers}
	s.requests = instanceRequests{
		state: all, instances: &s.instances, jobs: &s.jobs, fanouts: &s.fanouts, families: &s.families, holds: &s.holds,
		calls: &s.calls, timers: &s.timers, messageWaits: &s.messageWaits,
	}
	s.batches = batchOperations{
		state: all, newJudge: s.batches.newJudge, instances: &s.instances, requests: &s.requests, eraser: &s.eraser, families: &s.families,
		fanouts: &s.fanouts, deliverLocal: s.inbox.deliverLocal,
	}
	s.inbox = inbox{Shard: s}
	s.reads = reads{&s.batches, &s.bindings, s.changes, &s.eraser, &s.jobs, &s.instances, &s.mailboxes, s.models, &s.schedules, &s.startEvents, &s.timers, &s.fanouts, &s.starts}
}
