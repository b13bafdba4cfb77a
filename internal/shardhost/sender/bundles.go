package sender

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard"
)

// A command costs its nodes more than a small envelope costs its shard. So the envelopes of a frequent kind that one
// commit has for one shard travel as one command, a bundle.
//
// The receiver applies each envelope as if it were a command. If one cannot be answered at once, because it was put
// off or belongs to another shard by now, its sender repeats it alone. So a bundle never waits, and is never refused in part.

// A bundle weighs at most maxBundle, unless it has only one envelope.
const maxBundle = 32

// A bundle has envelopes of one flow, so that it takes no process's turn in front of the receiver's log; see admission.Classify.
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
	deliveryAttempts
	childUpdates
	queries
	erasures
)

// bundleKindOf leaves out the envelopes that can be refused, wait for a barrier, or are addressed to a range of slots.
func bundleKindOf(sent *shard.Outgoing) bundleKind {
	switch m := sent.Other; {
	case sent.IsAttempt:
		return deliveryAttempts
	case m == nil:
		return updates
	case m.Child != nil:
		return childUpdates
	case m.InstanceQuery != nil:
		return queries
	case m.Erasure != nil, m.OutlastingChild != nil:
		return erasures
	default:
		return notBundled
	}
}

// bundle adds an envelope to one that has room. It looks at only the last few, in case there are very many processes.
func (s *Sender) bundle(sent *inFlightEnvelope) {
	const searched = 64
	key := bundleKey{sent.destination, bundleKindOf(&sent.Outgoing), sent.ProcessID}
	for n := len(s.bundles) - 1; n >= max(0, len(s.bundles)-searched); n-- {
		if b := &s.bundles[n]; b.key == key && b.weight+sent.weight <= maxBundle {
			b.weight += sent.weight
			b.all = append(b.all, *sent)
			return
		} else if b.key == key {
			break // The envelopes keep their order.
		}
	}
	s.bundles = slices.Grow(s.bundles, 1)[:len(s.bundles)+1]
	b := &s.bundles[len(s.bundles)-1]
	*b = bundle{key, sent.weight, append(b.all[:0], *sent)}
}

func (s *Sender) transmitBundles() {
	const reused = 16
	for _, b := range s.bundles {
		s.transmit(slices.Clone(b.all))
		clear(b.all)
	}
	clear(s.bundles[min(reused, len(s.bundles)):])
	s.bundles = s.bundles[:0]
}

// commandWith encodes a command that has some envelopes and the fields of rest. Their encodings are slices of it from then on.
func commandWith(all []inFlightEnvelope, rest *record.Command) []byte {
	field := protowire.Number(record.CommandBundle)
	if len(all) == 1 {
		field = record.CommandEnvelope
	}
	size := rest.SizeVT()
	for n := range all {
		size += protowire.SizeTag(field) + protowire.SizeBytes(len(all[n].Encoded))
	}
	command := make([]byte, 0, size)
	for n := range all {
		command = protowire.AppendBytes(protowire.AppendTag(command, field, protowire.BytesType), all[n].Encoded)
		all[n].Encoded = command[len(command)-len(all[n].Encoded):]
	}
	_, _ = rest.MarshalToSizedBufferVT(command[:size])
	return command[:size]
}
