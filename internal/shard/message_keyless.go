package shard

import (
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// A message without a correlation key goes to the slot of its id, so that the instances which such
// messages start spread over all shards. But waits for the empty key are all in the slot of that key.
// So a message that starts nothing, or whose name some deployed process also waits for, is referred:
// the receiving node is told to publish it again in the slot of the empty key, and it starts its
// processes there too. A catch whose name is an expression counts as waiting for every name.
//
// A deployment can change whether a repeat would be referred. So every attempt begins at the slot of
// the id, which remembers what happened to the first.

// referralSlack is more than can pass between a referral and the publication that follows it.
const referralSlack = 60 * second

// refer reports whether a message that its own mailbox does not have is to be referred, and remembers
// a referral.
func (mb *mailboxTable) refer(cmd *record.Command, op *api.Publish, own *mailbox) bool {
	key := messageIDKey(own, cmd.Request.RequestId)
	row := mb.rows.Get(key)
	if row == nil && len(cmd.Definitions) > 0 && !mb.startEvents.caught(op.Name) {
		return false
	}
	until := mb.meta.Now + op.TimeToLive + mb.meta.Settings.DedupWindow + referralSlack
	if row == nil || until > int64(rows.Number(row)) {
		mb.rows.Put(key, rows.NumberValue(uint64(until)))
		mb.sweeps.at(until, sweepReferral, key)
	}
	return true
}

func (mb *mailboxTable) forgetReferral(key rows.Key) {
	if row := mb.rows.Get(key); row != nil && int64(rows.Number(row)) <= mb.meta.Passed {
		mb.rows.Delete(key)
	}
}

// Referred returns the command that follows a publication's referral.
func Referred(cmd *record.Command, salt keys.Salt) *record.Command {
	return &record.Command{
		Request: cmd.Request, Fingerprint: cmd.Fingerprint, BarrierPaths: cmd.BarrierPaths,
		AwaitsHorizon: cmd.AwaitsHorizon, AfterHorizon: cmd.AfterHorizon,
		Slot: keys.SlotOf(salt, ""), Referred: true,
	}
}
