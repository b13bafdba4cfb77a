package term

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/schema/wire"
)

// A Node is what a shard's host needs of the node around it. Its methods are safe on any loop.
type Node interface {
	// Owner returns the slots of the shard that owns a slot, or is about to.
	Owner(slot uint32) keys.Range
	// Deliver asks the owner of a slot to log a command. If there is a binding, the node first resolves it in
	// the catalog and adds the result to the command. done may run on any loop.
	Deliver(slot uint32, binding *record.Binding, command []byte, done func(*record.Ack, Outcome))
	// Answer sends the responses of some direct replies to the nodes that wait for them.
	Answer(directReplies []*record.DirectReply)
	// Schedules returns the node's version of the catalog. If that differs from known, it also returns the
	// timer start events that belong to the slots.
	Schedules(slots keys.Range, known uint64) (schedules []*record.Schedule, version uint64)
	// DeletedTimerStarts returns the definitions with timer start events in some slots that may have been deleted since a version.
	DeletedTimerStarts(slots keys.Range, since uint64) []*api.Definition
	// Settled reports whether the node has checked its version of the catalog against others since it started.
	Settled() bool
	// StartEvents returns the message and signal start events of some slots that may have changed since the version that
	// the shard has, or nil unless the node has a newer one than newerThan. isWhole says that no other names have any.
	StartEvents(slots keys.Range, has, newerThan uint64) (update *record.StartEvents, isWhole bool)
	// BindingsVersion returns the version of the last deployment or deletion that the node knows of.
	BindingsVersion() uint64
	// Resolve finds out what a binding names. done may run on any loop, and gets nil if the node cannot tell yet.
	Resolve(binding *record.Binding, done func(*record.Resolution))
	// Losses returns those that operators have accepted, by the node's catalog, or nil.
	Losses() *record.Losses
	// Model returns a definition or a DMN file that the node has named, or nil while the node cannot
	// read it.
	Model(definition uint64) *record.Model
	// ProcessID returns the id of a definition's process, or nothing if the node does not know it yet.
	ProcessID(definition uint64) string
	// Supply says whether a shard that this node leads has jobs of a type to hand out, and their highest priority.
	Supply(shard uint64, jobType string, available bool, priority int32)
	// Tenants returns those of the node's catalog, with their quotas. One that has changed is another pointer.
	Tenants() []*api.Tenant
	// ReportQuotas sends reports to the shard of a slot. done may run on any loop, and is not called unless that shard answers in time.
	ReportQuotas(slot uint32, reports *wire.QuotaReports, done func([]*wire.QuotaAnswer))
	// JobLimit returns the limit of a job type by the node's catalog, or nil.
	JobLimit(jobType string) *api.JobLimit
	// CountLeases asks the shard that has some slots how many jobs of a type workers hold. done may run on any loop.
	CountLeases(slots keys.Range, jobType string, done func(leases int, counted bool))
	// CollectLeases begins a term. It fetches the leases of the last leader that had any to give. done may run on any loop.
	CollectLeases(claim Claim, done func([]*wire.PassedLeases))
	// SettleLeases says that the term has taken them, so that those of earlier terms are void.
	SettleLeases(claim Claim)
	// LeaveLeases ends the term. left is nil unless it has settled.
	LeaveLeases(claim Claim, left Bequest)
}

// A Claim is a term's right to the leases of its shard.
type Claim struct {
	Shard uint64
	Slots keys.Range
	// Term is the index of the term's first entry, which orders the terms of a shard and of its parent.
	Term   uint64
	Parent Parent
}

// A Parent is the shard that a move has replaced by this one. Nodes held it, and is empty if that was long ago.
type Parent struct {
	ID    uint64
	Nodes []uint64
}

// A Bequest is the leases that a term has left. It never changes, and is safe on any loop.
type Bequest interface {
	Len() int
	// Stretch returns as many of those in some slots as fit a message.
	Stretch(slots keys.Range, offset uint32) *wire.PassedLeases
}

// An Outcome is the result of one attempt to deliver an envelope.
type Outcome uint8

// Unless the outcome is Logged, the envelope must be sent again.
const (
	Unconfirmed Outcome = iota
	Logged
	// Postponed says that the receiver refuses such envelopes for now: the calls of that process, or the signals of that name.
	Postponed
	// NoRoom is Postponed for a disk that is nearly full. Less load would not help.
	NoRoom
	// StartsPostponed says that a thrown signal goes to its subscribers, and that only its starts were refused.
	StartsPostponed
)
