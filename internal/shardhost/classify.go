package shardhost

import (
	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/millrace-io/millrace/internal/flow"
)

// These are field numbers of record.Command, api.Request and record.Envelope. A test holds them to the schema.
const (
	commandRequest, commandDefinitions, commandEnvelope = 1, 4, 5

	requestTag, requestID, requestProbablyNew = 1, 2, 90
	requestPublish, requestBroadcast          = 4, 8
	// The name is the first field of both of those.
	nameField = 1

	envelopeVariables = 3
)

// nameBuckets bounds the number of flows that clients can make up. Names that collide share a queue.
const nameBuckets = 256

// Classify returns the flow of an encoded command. It runs on the leader's control loop, so it reads only
// a few field headers. The result depends on nothing but the bytes, so that all attempts at a call share a queue.
//
// A command that names a definition belongs to that process's starts. Other requests go by their kind
// and the name of their message or signal, and envelopes by their kind.
func Classify(command []byte) flow.ID {
	id := flow.ID{Class: flow.Live}
	for number, value := range messageFields(command) {
		switch number {
		case commandDefinitions:
			definition, _ := protowire.ConsumeVarint(value)
			return flow.ID{Class: flow.Start, Source: definition}
		case commandRequest:
			id.Source = classifyRequest(value)
		case commandEnvelope:
			id.Source = classifyEnvelope(value)
		}
	}
	return id
}

// liveSource combines the part of a command, the kind within that part, and a bucket.
func liveSource(part, kind protowire.Number, bucket uint64) uint64 {
	return uint64(part)<<48 | uint64(kind)<<16 | bucket
}

func classifyRequest(request []byte) uint64 {
	for kind, op := range messageFields(request) {
		switch kind {
		case requestTag, requestID, requestProbablyNew:
		case requestPublish, requestBroadcast:
			for number, name := range messageFields(op) {
				if number == nameField {
					return liveSource(commandRequest, kind, xxhash.Sum64(name)%nameBuckets)
				}
			}
		default:
			return liveSource(commandRequest, kind, 0)
		}
	}
	return 0
}

func classifyEnvelope(envelope []byte) uint64 {
	for kind := range messageFields(envelope) {
		if kind != envelopeVariables {
			return liveSource(commandEnvelope, kind, 0)
		}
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
