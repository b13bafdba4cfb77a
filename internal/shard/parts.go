package shard

// parts lists the parts of a shard. Each owns some tables and some state in memory, and names in
// its fields the other parts that it calls.
type parts struct {
	models       modelTable
	instances    instanceTable
	disk         diskGuard
	changes      changeLog
	requests     instanceRequests
	host         processHost
	starts       startTable
	startEvents  startEventTable
	conditionals conditionalStarts
	keptIDs      keptIDs
	schedules    scheduleTable
	timers       timerQueue
	jobs         jobQueues
	decisions    decisionTasks
	calls        callTable
	bindings     bindingTable
	mailboxes    mailboxTable
	messageWaits messageWaits
	directory    signalDirectory
	signalWaits  signalWaits
	fanouts      signalFanouts
	retained     retainedSignals
	outbox       outbox
	inbox        inbox
	families     familyTable
	dispatch     dispatcher
	holds        holdTable
	sweeps       sweepQueue
	sweeper      sweeper
	splitRepair  splitRepair
	lossRepair   lossRepair
	eraser       eraser
	suspensions  suspensions
	batches      batchOperations
}

// connectParts resets every part, and gives it the others that it calls.
func (s *Shard) connectParts() {
	s.models = modelTable{state: &s.state}
	s.instances = instanceTable{
		state: &s.state, models: &s.models, changes: &s.changes, calls: &s.calls,
		mailboxes: &s.mailboxes, fanouts: &s.fanouts, families: &s.families, sweeps: &s.sweeps, disk: &s.disk,
	}
	s.disk = diskGuard{state: &s.state}
	s.changes = changeLog{state: &s.state, sweeps: &s.sweeps}
	s.requests = instanceRequests{
		state: &s.state, instances: &s.instances, jobs: &s.jobs,
		fanouts: &s.fanouts, families: &s.families, holds: &s.holds, suspensions: &s.suspensions,
	}
	s.host = processHost{
		state: &s.state, sweeps: &s.sweeps, instances: &s.instances, timers: &s.timers, jobs: &s.jobs,
		decisions: &s.decisions, calls: &s.calls, messageWaits: &s.messageWaits, signalWaits: &s.signalWaits,
		outbox: &s.outbox, families: &s.families,
	}
	s.starts = startTable{state: &s.state, models: &s.models, instances: &s.instances}
	s.startEvents = startEventTable{state: &s.state, models: &s.models}
	s.conditionals = conditionalStarts{
		state: &s.state, models: &s.models, instances: &s.instances, starts: &s.starts,
		sweeps: &s.sweeps,
	}
	s.keptIDs = keptIDs{state: &s.state, outbox: &s.outbox, sweeps: &s.sweeps}
	s.schedules = scheduleTable{state: &s.state, models: &s.models, instances: &s.instances, starts: &s.starts, timers: &s.timers}
	s.timers = timerQueue{
		overdue: overdueTimers{state: &s.state},
		state:   &s.state, instances: &s.instances, schedules: &s.schedules, fanouts: &s.fanouts, families: &s.families,
	}
	s.jobs = jobQueues{state: &s.state}
	s.decisions = decisionTasks{state: &s.state, models: &s.models, instances: &s.instances, families: &s.families}
	s.calls = callTable{
		state: &s.state, models: &s.models, instances: &s.instances, starts: &s.starts,
		outbox: &s.outbox, sweeps: &s.sweeps, families: &s.families, eraser: &s.eraser,
	}
	s.bindings = bindingTable{state: &s.state, models: &s.models, families: &s.families, sweeps: &s.sweeps}
	s.mailboxes = mailboxTable{
		state: &s.state, keptIDs: &s.keptIDs, models: &s.models, instances: &s.instances, starts: &s.starts,
		startEvents: &s.startEvents, outbox: &s.outbox, sweeps: &s.sweeps,
	}
	s.messageWaits = messageWaits{
		state: &s.state, instances: &s.instances, families: &s.families, outbox: &s.outbox,
	}
	s.directory = signalDirectory{
		state: &s.state, keptIDs: &s.keptIDs, models: &s.models, instances: &s.instances, starts: &s.starts,
		fanouts: &s.fanouts, retained: &s.retained, outbox: &s.outbox, holds: &s.holds, sweeps: &s.sweeps,
	}
	s.signalWaits = signalWaits{
		state: &s.state, fanouts: &s.fanouts, retained: &s.retained, families: &s.families, outbox: &s.outbox, sweeps: &s.sweeps,
	}
	s.fanouts = signalFanouts{
		state: &s.state, instances: &s.instances, signalWaits: &s.signalWaits, retained: &s.retained, families: &s.families,
		outbox: &s.outbox, holds: &s.holds, sweeps: &s.sweeps,
	}
	s.retained = retainedSignals{state: &s.state, sweeps: &s.sweeps}
	s.outbox = outbox{
		state: &s.state, instances: &s.instances, mailboxes: &s.mailboxes, inbox: &s.inbox,
		families: &s.families, holds: &s.holds,
	}
	s.inbox = inbox{
		state: &s.state, keptIDs: &s.keptIDs, instances: &s.instances, calls: &s.calls,
		mailboxes: &s.mailboxes, messageWaits: &s.messageWaits, directory: &s.directory, signalWaits: &s.signalWaits,
		fanouts: &s.fanouts,
	}
	s.families = familyTable{
		state: &s.state, instances: &s.instances, holds: &s.holds, timers: &s.timers, bindings: &s.bindings, dispatch: &s.dispatch,
	}
	s.dispatch = dispatcher{
		state: &s.state, instances: &s.instances, families: &s.families, requests: &s.requests, timers: &s.timers,
		messageWaits: &s.messageWaits, fanouts: &s.fanouts, calls: &s.calls, decisions: &s.decisions, batches: &s.batches,
	}
	s.holds = holdTable{state: &s.state, mailboxes: &s.mailboxes, directory: &s.directory, fanouts: &s.fanouts}
	s.sweeps = sweepQueue{state: &s.state}
	s.sweeper = sweeper{
		state: &s.state, keptIDs: &s.keptIDs, instances: &s.instances, changes: &s.changes, starts: &s.starts,
		calls: &s.calls, bindings: &s.bindings, eraser: &s.eraser, mailboxes: &s.mailboxes, directory: &s.directory, signalWaits: &s.signalWaits,
		fanouts: &s.fanouts, sweeps: &s.sweeps, splitRepair: &s.splitRepair, lossRepair: &s.lossRepair, batches: &s.batches, conditionals: &s.conditionals,
	}
	s.suspensions = suspensions{state: &s.state, families: &s.families, messageWaits: &s.messageWaits, jobs: &s.jobs, timers: &s.timers}
	s.eraser = eraser{state: &s.state, instances: &s.instances, sweeper: &s.sweeper, sweeps: &s.sweeps, outbox: &s.outbox, holds: &s.holds}
	s.batches = batchOperations{
		state: &s.state, shard: s, instances: &s.instances, requests: &s.requests, eraser: &s.eraser, families: &s.families,
		fanouts: &s.fanouts, outbox: &s.outbox, sweeps: &s.sweeps,
	}
	s.lossRepair = lossRepair{
		state: &s.state, instances: &s.instances, calls: &s.calls, mailboxes: &s.mailboxes,
		signalWaits: &s.signalWaits, messageWaits: &s.messageWaits, sweeps: &s.sweeps,
	}
	s.splitRepair = splitRepair{
		state: &s.state, signalWaits: &s.signalWaits, fanouts: &s.fanouts, outbox: &s.outbox,
		sweeps: &s.sweeps,
	}
}
