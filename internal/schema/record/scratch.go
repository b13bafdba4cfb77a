package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/platform/reuse"
)

// Scratch is the memory of the messages that nearly every command of a shard makes or decodes. They are valid until Turn is raised.
//
// The generated code decodes a nested message into the memory that it finds in the field. So the methods here look
// which fields there are, supply their memory, and leave the decoding to that code.
type Scratch struct {
	Turn reuse.Turn

	Envelopes     reuse.Values[Envelope]
	Updates       reuse.Values[SubscriptionUpdate]
	Attempts      reuse.Values[DeliveryAttempt]
	Subscriptions reuse.Values[Subscription]
	Causals       reuse.Values[CausalContext]
	Inputs        reuse.Values[Input]
	Consumers     reuse.Values[Consumer]
	Buffered      reuse.Values[BufferedMessage]
}

// These are field numbers. A test holds them to the schema.
const (
	CommandRequest, CommandEnvelope, CommandConfirmations, CommandBundle = 1, 5, 6, 12

	requestStart, requestPublish, requestCompleteJob = 3, 4, 5
	envelopeWait, envelopeAttempt, envelopeCausal    = 4, 5, 14
	bufferNewest, bufferConsumers                    = 2, 4
	consumerFirst, consumerAttemptTo                 = 2, 6
)

// firstField returns the number and the size of the field at the beginning of an encoded message, and its content.
// The number is zero unless the field is length-delimited. What is malformed counts as one such field.
func firstField(encoded []byte) (number protowire.Number, size int, content []byte) {
	number, kind, tagSize := protowire.ConsumeTag(encoded)
	switch {
	case tagSize < 0:
		return 0, len(encoded), nil
	case kind == protowire.BytesType:
		content, size = protowire.ConsumeBytes(encoded[tagSize:])
	default:
		size = protowire.ConsumeFieldValue(number, kind, encoded[tagSize:])
		number = 0
	}
	if size < 0 {
		return 0, len(encoded), nil
	}
	return number, tagSize + size, content
}

// A fieldSet has the numbers, below 64, of a message's length-delimited fields.
type fieldSet uint64

func fieldsOf(encoded []byte) (set fieldSet) {
	for len(encoded) > 0 {
		number, size, _ := firstField(encoded)
		set |= 1 << uint(number)
		encoded = encoded[size:]
	}
	return set
}

func (set fieldSet) has(number uint) bool { return set&(1<<number) != 0 }

// DecodeEnvelope uses scratch memory only for an update or a delivery attempt. The caller may keep any other envelope.
func (s *Scratch) DecodeEnvelope(encoded []byte) (*Envelope, error) {
	fields := fieldsOf(encoded)
	if !fields.has(envelopeWait) && !fields.has(envelopeAttempt) {
		m := new(Envelope)
		return m, m.UnmarshalVT(encoded)
	}
	m := s.Envelopes.Zero(s.Turn)
	if fields.has(envelopeWait) {
		m.Wait = s.Updates.Zero(s.Turn)
		m.Wait.Subscription = s.Subscriptions.Zero(s.Turn)
	} else {
		m.DeliveryAttempt = s.Attempts.Zero(s.Turn)
		m.DeliveryAttempt.Subscription = s.Subscriptions.Zero(s.Turn)
	}
	if fields.has(envelopeCausal) {
		m.Causal = s.Causals.Zero(s.Turn)
	}
	return m, m.UnmarshalVT(encoded)
}

// DecodeBuffer decodes into an empty correlation buffer.
func (s *Scratch) DecodeBuffer(encoded []byte, b *CorrelationBuffer) (err error) {
	for len(encoded) > 0 && err == nil {
		number, size, content := firstField(encoded)
		switch number {
		case bufferNewest:
			if b.Newest == nil { // A converted row has the field twice.
				b.Newest = s.Buffered.Zero(s.Turn)
			}
			err = b.Newest.UnmarshalVT(content)
		case bufferConsumers:
			consumer := s.consumerWith(fieldsOf(content))
			b.Consumers = append(b.Consumers, consumer)
			err = consumer.UnmarshalVT(content)
		default:
			err = b.UnmarshalVT(encoded[:size])
		}
		encoded = encoded[size:]
	}
	return err
}

func (s *Scratch) consumerWith(fields fieldSet) *Consumer {
	consumer := s.Consumers.Zero(s.Turn)
	if fields.has(consumerFirst) {
		consumer.First = s.Subscriptions.Zero(s.Turn)
	}
	if fields.has(consumerAttemptTo) {
		consumer.AttemptTo = s.Subscriptions.Zero(s.Turn)
	}
	return consumer
}
