package record

// The journal's event types that the workload or the checks act on.
const (
	CallReceived       = "CALL_RECEIVED"
	ChildRequested     = "CHILD_REQUESTED"
	ChildStarted       = "CHILD_STARTED"
	ChildCompleted     = "CHILD_COMPLETED"
	ErrorCaught        = "ERROR_CAUGHT"
	InstanceStarted    = "INSTANCE_STARTED"
	InstanceCompleted  = "INSTANCE_COMPLETED"
	InstanceTerminated = "INSTANCE_TERMINATED"
	InstanceMigrated   = "INSTANCE_MIGRATED"
	InstanceModified   = "INSTANCE_MODIFIED"
	JobCreated         = "JOB_CREATED"
	JobCompleted       = "JOB_COMPLETED"
	JobFailed          = "JOB_FAILED"
	JobBackOffStarted  = "JOB_BACKOFF_STARTED"
	IncidentRaised     = "INCIDENT_RAISED"
	MessageWaitOpened  = "MESSAGE_WAIT_OPENED"
	MessageReceived    = "MESSAGE_RECEIVED"
	MessageConsumed    = "MESSAGE_CONSUMED"
	MessageMayBeMissed = "MESSAGE_MAY_HAVE_BEEN_MISSED"
	SignalWaitOpened   = "SIGNAL_WAIT_OPENED"
	SignalReceived     = "SIGNAL_RECEIVED"
	SignalThrown       = "SIGNAL_THROWN"
	ThrownToParent     = "THROWN_TO_PARENT"
	TimerScheduled     = "TIMER_SCHEDULED"
	TimerFired         = "TIMER_FIRED"
	UserTaskCreated    = "USER_TASK_CREATED"
	UserTaskCanceled   = "USER_TASK_CANCELED"
	WaitClosed         = "WAIT_CLOSED"
)

// What the checks need to know about the workload's models. In each, a single
// token moves from wait to wait: whatever triggers one of an instance's waits
// closes them all. The one exception is an element named Aside.
const (
	// Aside is the id of every non-interrupting boundary event.
	Aside = "aside"
	// Encore is the id of a catch that listens for a second signal, whose name is
	// the instance's own followed by this.
	Encore = "encore"
	// Prelude and Sequel are the ids of tasks that each wait for a message of their own, whose name ends in that id.
	Prelude, Sequel = "prelude", "sequel"
	// Instructed ends the id of the process whose starts have a runtime instruction to terminate it once its timer has fired or been cancelled.
	Instructed = "instructed"
	// RevisionElement, followed by a revision, is an element that only that
	// revision of a process has.
	RevisionElement = "revision-"
	// StartMessage ends the name of the message that starts instances.
	StartMessage = "summons"
	// TokenVariable carries Request.Token.
	TokenVariable = "token"
	// IDVariable is the contract's name for a request id among the variables.
	IDVariable = "millraceRequestId"
)
