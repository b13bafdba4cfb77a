package api

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// A decoded request is usually needed only until its command has been encoded. The commonest requests are then
// recycled, so that the next one is decoded into memory that is still in the processor's cache.

// These are the numbers of their fields in Request.
const startField, publishField, completeJobField, getViewField = 3, 4, 5, 7

// spareRequests has, by those numbers, requests with nothing in them but an empty operation.
var spareRequests [getViewField + 1]sync.Pool

// spareVariablesBytes is the most memory that a spare request keeps for variables.
const spareVariablesBytes = 32 << 10

// DecodeRequest decodes a request, and keeps no part of encoded. If the request has a tag,
// nothing may look at it once it has been submitted, since the engine may recycle it.
func DecodeRequest(encoded []byte) (*Request, error) {
	req := spareFor(encoded)
	return req, req.UnmarshalVT(encoded)
}

func spareFor(encoded []byte) *Request {
	for len(encoded) > 0 {
		field, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		if startField <= field && field <= getViewField {
			if req, ok := spareRequests[field].Get().(*Request); ok {
				return req
			}
			break
		}
		encoded = encoded[size:]
	}
	return new(Request)
}

// Keep exempts a request from being recycled, for code that uses it after Submit has returned.
func (r *Request) Keep() {
	if r.Tag != 0 {
		r.Tag = 0
	}
}

// RecycleIfTagged follows the engine's last use of a request. The callers of those without a tag may still need them.
func (r *Request) RecycleIfTagged() {
	if r.Tag != 0 {
		r.Recycle()
	}
}

// Recycle gives up a request with its operation and its variables.
func (r *Request) Recycle() {
	var field int
	switch op := r.Op.(type) {
	case *Request_Start:
		field = startField
		*op.Start = Start{Variables: emptied(op.Start.Variables)}
	case *Request_Publish:
		field = publishField
		*op.Publish = Publish{Variables: emptied(op.Publish.Variables)}
	case *Request_CompleteJob:
		field = completeJobField
		*op.CompleteJob = CompleteJob{Variables: emptied(op.CompleteJob.Variables)}
	case *Request_GetView:
		field = getViewField
		*op.GetView = GetView{}
	default:
		return
	}
	*r = Request{Op: r.Op}
	spareRequests[field].Put(r)
}

func emptied(variables []byte) []byte {
	if cap(variables) > spareVariablesBytes {
		return nil
	}
	return variables[:0]
}
