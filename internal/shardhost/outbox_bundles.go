package shardhost

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// A command costs its nodes more than a small envelope costs its shard. So the envelopes of a frequent kind that one
// commit has for one shard travel as one command, a bundle.
//
// The receiver applies each envelope as if it were a command. If one cannot be answered at once, because it was put
// off or belongs to another shard by now, its sender repeats it alone. So a bundle never waits, and is never refused in part.

// A bundle weighs at most maxBundle, unless it has only one envelope.
const maxBundle = 32

// A bundle has envelopes of one flow, so that it takes no process's turn in front of the receiver's log; see Classify.
type bundle struct {
	key    bundleKey
	weight int
	all    []inFlightEnvelope
}

type bundleKey struct {
	destination *destination
	kind        bundleKind
	processID   string
}

type bundleKind uint8

const (
	notBundled bundleKind = iota
	updates
	offers
	childUpdates
	queries
	erasures
)

// bundleKindOf leaves out the envelopes that can be refused, wait for a hold, or are addressed to a range of slots.
func bundleKindOf(m *record.Envelope) bundleKind {
	switch {
	case m.Wait != nil:
		return updates
	case m.Offer != nil:
		return offers
	case m.Child != nil:
		return childUpdates
	case m.InstanceQuery != nil:
		return queries
	case m.Erasure != nil:
		return erasures
	default:
		return notBundled
	}
}

// bundle adds an envelope to one that has room. It looks at only the last few, in case there are very many processes.
func (s *outboxSender) bundle(sent inFlightEnvelope) {
	const searched = 64
	m := sent.envelope
	key := bundleKey{sent.destination, bundleKindOf(m), cmp.Or(m.Offer.GetProcessId(), m.Wait.GetProcessId())}
	for n := len(s.bundles) - 1; n >= max(0, len(s.bundles)-searched); n-- {
		if b := &s.bundles[n]; b.key == key && b.weight+sent.weight <= maxBundle {
			b.weight += sent.weight
			b.all = append(b.all, sent)
			return
		} else if b.key == key {
			break // The envelopes keep their order.
		}
	}
	s.bundles = append(s.bundles, bundle{key, sent.weight, append(make([]inFlightEnvelope, 0, maxBundle/4), sent)})
}

func (s *outboxSender) transmitBundles() {
	for _, b := range s.bundles {
		s.transmit(b.all)
	}
	clear(s.bundles)
	s.bundles = s.bundles[:0]
}

func envelopesOf(all []inFlightEnvelope) []*record.Envelope {
	envelopes := make([]*record.Envelope, len(all))
	for n, sent := range all {
		envelopes[n] = sent.envelope
	}
	return envelopes
}
