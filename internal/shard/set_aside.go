package shard

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/outbox"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// An operator can set aside a command or an instance that makes the shard panic. The order reaches
// the replicas as an override; see package replica.
//
// A command is known by its identity and not by its place in the log, because its sender repeats it.
//
// An instance is set aside without being loaded, since loading it may be what panics. Its row moves
// to its auxiliary rows, where it stays for whoever investigates, and the shard treats it as no longer kept.
// The rows of its waits cannot be found without loading it, so each part deletes such a row when it
// meets one.

// maxSetAsideCommands bounds the list in the shard's meta row. The oldest identities are forgotten, but only after the entry that they were for.
const maxSetAsideCommands = 64

// A Suspect is what the shard was working on. Any part may be zero.
type Suspect struct {
	// Command is the identity of the request or the envelope that was being applied.
	Command uint64
	// Instance is the stored instance that was used last.
	Instance uint64
	// Order is what may get the shard past the panic without an operator, or nil.
	Order *record.Quarantine
}

// Suspect is called after a panic, to say what could be put in quarantine or set aside.
func (s *Shard) Suspect() Suspect {
	return Suspect{identity(s.running), s.instances.LastUsed, quarantines{s}.orderFor(s.Runner.Stepping, s.running)}
}

// identity returns a number below 2^63 that a request or an envelope has in common only with its
// repeats. It is zero for the shard's own commands, which are all alike.
func identity(cmd *record.Command) uint64 {
	var key rows.Key
	switch {
	case cmd.GetRequest() != nil:
		key = key.Text(cmd.Request.RequestId).Number(cmp.Or(cmd.FormerFingerprint, cmd.Fingerprint))
	case cmd.GetEnvelope() != nil:
		key = outbox.AppendKey(key, cmd.Envelope).Number(cmd.Envelope.Serial)
	default:
		return 0
	}
	return xxhash.Sum64(key)>>1 | 1
}

// answerSetAside refuses a request that has been set aside. It confirms such an envelope, so that its
// sender drops it.
func (s *Shard) answerSetAside(cmd *record.Command) (_ Result, isSetAside bool) {
	switch {
	case len(s.Meta.SetAside) == 0 || !slices.Contains(s.Meta.SetAside, identity(cmd)):
		return Result{}, false
	case cmd.Envelope != nil:
		return Result{}, true
	default:
		return state.Refuse(api.Code_INVALID_STATE, "an operator has set this request aside, because it stopped its shard: do not send it again"), true
	}
}

func (s *Shard) setAside(order *record.SetAside) {
	s.isOrdering = true
	if order.Command != 0 && !slices.Contains(s.Meta.SetAside, order.Command) {
		s.Meta.SetAside = append(s.Meta.SetAside, order.Command)
	}
	if s.instances.SetAside(order.Instance) {
		s.callTrees.WakeRunOf(order.Instance)
	}
}

// forgetSetAside is called as a commit ends.
func (s *Shard) forgetSetAside() {
	if excess := len(s.Meta.SetAside) - maxSetAsideCommands; excess > 0 && !s.isOrdering {
		s.Meta.SetAside = s.Meta.SetAside[excess:]
	}
}
