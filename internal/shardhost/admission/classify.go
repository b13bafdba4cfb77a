package admission

import (
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/flow"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shardhost/term"
)

// These are field numbers of record.Command, api.Request and record.Envelope. A test holds them to the schema.
const (
	commandRequest, commandDefinitions, commandEnvelope, commandBundle = 1, 4, 5, 12

	requestTag, requestID, requestProbablyNew   = 1, 2, 90
	requestPublish, requestBroadcast            = 4, 8
	requestCancel, requestErase, requestSuspend = 10, 173, 176
	requestDeleteDocument, requestForgetDiscard = 422, 424
	// The name is the first field of both of those. In a request to an instance, the key is.
	nameField, keyField = 1, 1

	envelopeVariables, envelopeWait, envelopeDeliveryAttempt, envelopeBinding = 3, 4, 5, 30
	// The process's id is the third field of a subscription update and of a delivery attempt.
	processIDField = 3
)

// nameBuckets bounds the number of flows that clients can make up. Names that collide share a queue.
const nameBuckets = 256

// Classify returns the ticket of an encoded command, as far as its bytes decide that. It runs on the
// leader's control loop, so it reads only a few field headers.
//
// A command that names a definition belongs to that process's starts. Other requests go by their kind
// and the name of their message or signal. Envelopes go by their kind, and those about a message by their process too.
func Classify(command []byte) flow.Ticket {
	ticket := flow.Ticket{Flow: flow.ID{Class: flow.Live}}
	var envelope []byte
	for number, value := range messageFields(command) {
		switch number {
		case commandDefinitions:
			start := classifyStart(value)
			start.NeedsRoom = ticket.NeedsRoom
			start.Owed = envelope != nil
			start.Caller = callerOf(envelope)
			return start
		case commandRequest:
			ticket = classifyRequest(value)
		case commandEnvelope:
			envelope = value
			ticket.Flow.Source, ticket.Tenant = classifyEnvelope(number, value)
		case commandBundle: // Bundles cost more, and so have flows of their own.
			ticket.Flow.Source, ticket.Tenant = classifyEnvelope(number, value)
			return ticket
		}
	}
	return ticket
}

func classifyStart(definitions []byte) flow.Ticket {
	first, size := protowire.ConsumeVarint(definitions)
	ticket := flow.Ticket{Flow: flow.ID{Class: flow.Start, Source: first}}
	for size > 0 && size < len(definitions) {
		definitions = definitions[size:]
		var other uint64
		other, size = protowire.ConsumeVarint(definitions)
		ticket.AlsoStarts = append(ticket.AlsoStarts, other)
	}
	return ticket
}

// callerOf returns the definition that makes an envelope's call, or zero if the envelope is no call.
func callerOf(envelope []byte) uint64 {
	var binding record.Binding
	for number, value := range messageFields(envelope) {
		if number == envelopeBinding && binding.UnmarshalVT(value) == nil && binding.Kind == record.Binding_PROCESS {
			return binding.From
		}
	}
	return 0
}

// liveSource combines the part of a command, the kind within that part, and a bucket.
func liveSource(part, kind protowire.Number, bucket uint64) uint64 {
	return uint64(part)<<48 | uint64(kind)<<16 | bucket
}

func classifyRequest(request []byte) flow.Ticket {
	ticket := flow.Ticket{Flow: flow.ID{Class: flow.Live}}
	for kind, op := range messageFields(request) {
		switch kind {
		case requestTag, requestID, requestProbablyNew:
			continue
		case requestPublish, requestBroadcast:
			ticket.Flow.Source, ticket.Tenant = namedSource(commandRequest, kind, op, nameField)
		default:
			if number, wireType, size := protowire.ConsumeTag(op); number == keyField && wireType == protowire.VarintType {
				ticket.Subject, _ = protowire.ConsumeVarint(op[size:])
			}
			ticket.Flow.Source = liveSource(commandRequest, kind, 0)
		}
		ticket.NeedsRoom = kind != requestCancel && kind != requestErase && kind != requestSuspend && kind != requestDeleteDocument && kind != requestForgetDiscard
		break
	}
	return ticket
}

func classifyEnvelope(part protowire.Number, envelope []byte) (uint64, flow.Tenant) {
	for kind, content := range messageFields(envelope) {
		switch kind {
		case envelopeVariables:
		case envelopeWait, envelopeDeliveryAttempt:
			return namedSource(part, kind, content, processIDField)
		default:
			return liveSource(part, kind, 0), 0
		}
	}
	return 0, 0
}

// namedSource hashes a qualified name in an encoded message. Each tenant has buckets of its own.
func namedSource(part, kind protowire.Number, message []byte, field protowire.Number) (uint64, flow.Tenant) {
	for number, text := range messageFields(message) {
		if number == field {
			var tenant flow.Tenant
			if api.IsQualified(text) {
				tenant = term.TenantOf(string(text))
			}
			return liveSource(part, kind, xxhash.Sum64(text)%nameBuckets) | uint64(tenant)<<32, tenant
		}
	}
	return liveSource(part, kind, 0), 0
}

// A Classifier is Classify with what one replica knows of processes and keys.
type Classifier struct {
	Replica *term.Replica
	sources sourceCache
}

// NoteInstance remembers the definition that a key belongs to. Only the apply loop may call it.
func (c *Classifier) NoteInstance(key, definition uint64) {
	c.sources.note(key, c.Replica.ProcessOf(definition))
}

// NoteJob remembers a job's process and type. Only the apply loop may call it.
func (c *Classifier) NoteJob(key, process uint64, jobType string) {
	// The factor keeps a job type that is named after its process from cancelling out.
	c.sources.note(key, term.WithTenantOf(jobType, 3*process^xxhash.Sum64String(jobType)))
}

// Classify is safe on any loop. A request to an instance goes by the instance's process if that is
// known, and the result of a job by the job's type too. The jobs of a fan-out then do not delay the same process's others.
func (c *Classifier) Classify(command []byte) flow.Ticket {
	ticket := Classify(command)
	if source := c.sources.lookUp(ticket.Subject); source != 0 {
		ticket.Flow.Source = uint64(source)
		ticket.Tenant = term.TenantIn(uint64(source))
	}
	if ticket.Flow.Class == flow.Start {
		// The flow stays the definition's, because it must not change between two attempts at one start.
		ticket.Process = c.Replica.ProcessOf(ticket.Flow.Source)
		ticket.Tenant = term.TenantIn(ticket.Process)
		for i, definition := range ticket.AlsoStarts {
			ticket.AlsoStarts[i] = c.Replica.ProcessOf(definition)
		}
	}
	if ticket.Caller != 0 {
		// One model's calls of another have a flow of their own, so that they do not queue behind that one's clients.
		ticket.Flow.Source ^= bits.Reverse64(ticket.Caller)
		ticket.Caller = c.Replica.ProcessOf(ticket.Caller)
	}
	return ticket
}

// cachedSources is far more than the jobs that are with workers at one time.
const cachedSources = 1 << 15

// A sourceCache has the source of the flow for the requests to a key, because the key does not tell its process, and the control loop cannot
// read rows. It knows the keys that this replica has lately handed out or served as leader. The apply loop
// writes it, and any loop may read it.
//
// It is direct-mapped by the key's block. Each entry has the rest of the block's number in its upper half, and
// the lower half of the source in the other.
type sourceCache struct {
	// entries is nil until the replica leads.
	entries atomic.Pointer[[cachedSources]atomic.Uint64]
}

func (c *sourceCache) note(key, source uint64) {
	if c.entries.Load() == nil {
		c.entries.Store(new([cachedSources]atomic.Uint64))
	}
	block := keys.Block(key)
	c.entries.Load()[block%cachedSources].Store(block/cachedSources<<32 | uint64(uint32(source)))
}

// lookUp returns zero for a key that is not in the cache.
func (c *sourceCache) lookUp(key uint64) uint32 {
	entries := c.entries.Load()
	if entries == nil || key == 0 {
		return 0
	}
	block := keys.Block(key)
	if entry := entries[block%cachedSources].Load(); entry>>32 == block/cachedSources {
		return uint32(entry)
	}
	return 0
}

// messageFields yields the length-delimited fields of an encoded message, as far as it is well formed.
func messageFields(message []byte) func(yield func(protowire.Number, []byte) bool) {
	return func(yield func(protowire.Number, []byte) bool) {
		for rest := message; len(rest) > 0; {
			number, kind, tagSize := protowire.ConsumeTag(rest)
			if tagSize < 0 {
				return
			}
			rest = rest[tagSize:]
			size := protowire.ConsumeFieldValue(number, kind, rest)
			if size < 0 {
				return
			}
			if kind == protowire.BytesType {
				value, _ := protowire.ConsumeBytes(rest)
				if !yield(number, value) {
					return
				}
			}
			rest = rest[size:]
		}
	}
}
