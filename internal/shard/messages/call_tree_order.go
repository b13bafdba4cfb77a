package messages

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// One message can be for several members of a call tree, if they are instances of different processes.
//
// The problem: each process gets a delivery attempt of its own, and those could arrive in any order. A child might then
// end its call before the boundary event of that call has had the message, or not.
//
// The invariant: the members take a message in the order of their ages, as they do a signal.
//
// So the attempt to a child is withheld until the correlation buffer is saved, and from then on while an older member
// has an unanswered attempt of that message or an earlier one. The call tree's own part is in
// calltrees/unconfirmed_waits.go, for the waits that the correlation buffer has yet to hear of.

// mayHaveOlderRelative reports whether the attempt to a subscription is to be withheld at first.
func (b *buffer) mayHaveOlderRelative(t *record.Subscription) bool {
	return t.TopInstance != 0 && !t.Once && len(b.Consumers) > 1
}

// isOlderRelative reports whether a subscription, which may be nil, is that of an older instance in another's call
// tree.
func isOlderRelative(t, younger *record.Subscription) bool {
	isKin := t != nil && (t.Instance == younger.TopInstance || t.TopInstance == younger.TopInstance) && keys.Slot(t.Instance) == keys.Slot(younger.Instance)
	return isKin && keys.Age(t.Instance) < keys.Age(younger.Instance)
}

// sendWithheld sends the attempts that no longer have to wait.
func (mb *CorrelationBuffers) sendWithheld(b *buffer) {
	for _, consumer := range b.Consumers {
		isAhead := func(other *record.Consumer) bool {
			return isOlderRelative(other.AttemptTo, consumer.AttemptTo) && other.AttemptPosition <= consumer.AttemptPosition
		}
		if consumer.AttemptWithheld && !slices.ContainsFunc(b.Consumers, isAhead) {
			mb.sendFirstAttempt(b, consumer, mb.inFlightAttempt(b, consumer))
		}
	}
}
