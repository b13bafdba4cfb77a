package shard

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A migration can move an instance to another process, and so to another consumer of each mailbox.
//
// The problem: all buffered messages are new to that consumer. The instance must not get those that it has taken
// again, nor any before them, and must keep its claim to those that were on their way to it.
//
// The steps:
//
//  1. Each subscription of such an instance names its former processes.
//  2. The mailbox queues it only once no consumer of those awaits an answer from the instance. It then
//     knows all that the instance has taken.
//  3. The instance counts as having overtaken everything up to the last of that (message_overtaken.go),
//     and its stays are copied to the new consumer (message_extension.go).

// awaitsFormerAnswer reports whether an offer to a subscription's instance under a former process is unanswered.
func (b *mailbox) awaitsFormerAnswer(t *record.Subscription) bool {
	return slices.ContainsFunc(b.Consumers, func(former *record.Consumer) bool {
		return former.OfferedTo.GetInstance() == t.Instance && slices.Contains(t.FormerProcessIds, former.ProcessId)
	})
}

// carryOver gives a subscription that is about to be queued what its instance has done here under its former processes.
func (mb *mailboxTable) carryOver(b *mailbox, consumer *record.Consumer, t *record.Subscription, formerProcessIDs []string) {
	if len(formerProcessIDs) == 0 {
		return
	}
	t.TakenBefore = mb.recordedTaken(b, consumer, t.Instance)
	var stays []*record.Stay
	for _, former := range b.Consumers {
		if slices.Contains(formerProcessIDs, former.ProcessId) {
			t.TakenBefore = max(t.TakenBefore, mb.recordedTaken(b, former, t.Instance))
			for _, stay := range mb.instanceStays(b, former, t) {
				stays = joined(stays, stay.Since, stay.Until)
			}
		}
	}
	noteSkipped(consumer, t.TakenBefore)
	if len(stays) > 0 {
		mb.addStays(b, consumer, t, stays)
	}
}

// handOver queues the wait that a migration has opened in place of one under another process. The
// acknowledgements that waited for the old wait now wait for the new.
func (mb *mailboxTable) handOver(b *mailbox, from, to *record.Consumer, successor *record.Subscription) {
	mb.addSubscription(b, to, successor, nil)
	// The wait is offered nothing that its new consumer has passed for good, so nothing would release those messages.
	passed, _ := rewound(to, min(claimedSince(successor), mb.meta.Now))
	if untaken := max(from.HeldFrom, from.Cursor+1, passed+1); from.HeldFrom != 0 {
		to.HeldFrom = min(untaken, cmp.Or(to.HeldFrom, untaken))
	}
	mb.advance(b, to)
}
