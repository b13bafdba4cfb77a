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
	trees        cancelledTrees
	mailboxes    mailboxTable
	messageWaits messageWaits
	unheard      unheardClaims
	directory    signalDirectory
	signalWaits  signalWaits
	fanouts      signalFanouts
	outbox       outbox
	inbox        inbox
	barriers     ackBarriers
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
		mailboxes: &s.mailboxes, fanouts: &s.fanouts, barriers: &s.barriers, sweeps: &s.sweeps, disk: &s.disk,
	}
	s.disk = diskGuard{state: &s.state}
	s.changes = changeLog{state: &s.state, sweeps: &s.sweeps}
	s.requests = instanceRequests{
		state: &s.state, instances: &s.instances, jobs: &s.jobs,
		fanouts: &s.fanouts, barriers: &s.barriers, suspensions: &s.suspensions,
	}
	s.host = processHost{
		state: &s.state, instances: &s.instances, timers: &s.timers, jobs: &s.jobs,
		decisions: &s.decisions, calls: &s.calls, messageWaits: &s.messageWaits, signalWaits: &s.signalWaits,
		outbox: &s.outbox, barriers: &s.barriers,
	}
	s.starts = startTable{state: &s.state, models: &s.models, instances: &s.instances, barriers: &s.barriers}
	s.startEvents = startEventTable{state: &s.state, models: &s.models}
	s.conditionals = conditionalStarts{
		state: &s.state, models: &s.models, instances: &s.instances, starts: &s.starts,
		outbox: &s.outbox, barriers: &s.barriers, sweeps: &s.sweeps,
	}
	s.keptIDs = keptIDs{state: &s.state, outbox: &s.outbox, sweeps: &s.sweeps}
	s.schedules = scheduleTable{state: &s.state, models: &s.models, instances: &s.instances, starts: &s.starts, timers: &s.timers}
	s.timers = timerQueue{
		overdue: overdueTimers{state: &s.state},
		state:   &s.state, instances: &s.instances, schedules: &s.schedules, fanouts: &s.fanouts,
	}
	s.jobs = jobQueues{state: &s.state}
	s.decisions = decisionTasks{state: &s.state, models: &s.models, instances: &s.instances, outbox: &s.outbox}
	s.calls = callTable{
		state: &s.state, models: &s.models, instances: &s.instances, starts: &s.starts,
		outbox: &s.outbox, barriers: &s.barriers, sweeps: &s.sweeps, trees: &s.trees,
	}
	s.trees = cancelledTrees{state: &s.state, sweeps: &s.sweeps}
	s.mailboxes = mailboxTable{
		state: &s.state, keptIDs: &s.keptIDs, models: &s.models, instances: &s.instances, starts: &s.starts,
		startEvents: &s.startEvents, outbox: &s.outbox, barriers: &s.barriers, sweeps: &s.sweeps,
	}
	s.messageWaits = messageWaits{
		state: &s.state, instances: &s.instances, calls: &s.calls, fanouts: &s.fanouts, outbox: &s.outbox,
		barriers: &s.barriers,
	}
	s.unheard = unheardClaims{state: &s.state}
	s.directory = signalDirectory{
		state: &s.state, keptIDs: &s.keptIDs, models: &s.models, instances: &s.instances, starts: &s.starts,
		fanouts: &s.fanouts, outbox: &s.outbox, barriers: &s.barriers, sweeps: &s.sweeps,
	}
	s.signalWaits = signalWaits{
		state: &s.state, fanouts: &s.fanouts, outbox: &s.outbox, sweeps: &s.sweeps,
	}
	s.fanouts = signalFanouts{
		state: &s.state, instances: &s.instances, signalWaits: &s.signalWaits,
		outbox: &s.outbox, barriers: &s.barriers, sweeps: &s.sweeps,
	}
	s.outbox = outbox{
		state: &s.state, instances: &s.instances, mailboxes: &s.mailboxes, inbox: &s.inbox,
		barriers: &s.barriers, unheard: &s.unheard,
	}
	s.inbox = inbox{
		state: &s.state, keptIDs: &s.keptIDs, instances: &s.instances, decisions: &s.decisions, calls: &s.calls,
		mailboxes: &s.mailboxes, messageWaits: &s.messageWaits, directory: &s.directory, signalWaits: &s.signalWaits,
		fanouts: &s.fanouts, barriers: &s.barriers,
	}
	s.barriers = ackBarriers{state: &s.state, instances: &s.instances, fanouts: &s.fanouts, outbox: &s.outbox}
	s.sweeps = sweepQueue{state: &s.state}
	s.sweeper = sweeper{
		state: &s.state, keptIDs: &s.keptIDs, instances: &s.instances, changes: &s.changes, starts: &s.starts,
		calls: &s.calls, mailboxes: &s.mailboxes, directory: &s.directory, signalWaits: &s.signalWaits,
		fanouts: &s.fanouts, sweeps: &s.sweeps, splitRepair: &s.splitRepair, lossRepair: &s.lossRepair, batches: &s.batches, conditionals: &s.conditionals,
	}
	s.suspensions = suspensions{state: &s.state, jobs: &s.jobs, timers: &s.timers}
	s.eraser = eraser{state: &s.state, instances: &s.instances, sweeper: &s.sweeper}
	s.batches = batchOperations{
		state: &s.state, shard: s, instances: &s.instances, requests: &s.requests, eraser: &s.eraser,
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
