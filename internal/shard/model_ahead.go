package shard

import (
	"bytes"
	"encoding/binary"

	"github.com/millrace-io/millrace/internal/model/parsed"
	"github.com/millrace-io/millrace/internal/process"
)

// This is the part of modelTable that keeps timers and deliveries from parsing on the apply loop.
//
// The problem: a parse cannot be divided, and can take half a second. Where more models are in use than
// stay paid for, each batch would hold up all other requests for so long.
//
// The invariant: where a batch stops, and what it is charged, follows from the rows and the log, and never from a cache.
//
// The steps:
//
//  1. A batch with Work.leaves_parsing stops before it needs a costly model that is not paid for. Its result names the model.
//  2. The leader parses it on another loop, and meanwhile proposes no batches for that flow.
//  3. The next batch has the model in Work.parsed, which pays for it without a charge. An entry does that for at
//     most maxPaidWork, because a replica that replays it has to parse after all.

// costlyParse is the work from which a model is parsed off the apply loop.
const costlyParse = process.BatchWork

// leavingParsing runs f, and returns the model at which it has stopped, or zero. It stops only if leaves is set.
func (mt *modelTable) leavingParsing(leaves bool, f func()) (unparsed uint64) {
	outer := mt.ahead
	// Until so much has been paid, every model that an instance has used is still free.
	mt.ahead = parsingAhead{leaves: leaves && mt.meta.HasCostlyModel && mt.meta.ParseWork > maxPaidWork}
	f()
	unparsed = mt.ahead.stoppedAt
	mt.ahead = outer
	return unparsed
}

// parsingAhead describes the batch that is running.
type parsingAhead struct {
	leaves    bool
	stoppedAt uint64
}

// stopsAt reports whether the running batch must end before it uses a definition. sliceSpent then says so too.
// Ask only where there is work for that definition, or batches could take turns at parsing and never reach any.
func (mt *modelTable) stopsAt(definition uint64) bool {
	if !mt.ahead.leaves || mt.head(definition).GetParseWork() < costlyParse || mt.used[definition].paid || mt.isLatelyPaid(definition) {
		return false
	}
	mt.ahead.stoppedAt = definition
	return true
}

// stopsAtInstance is stopsAt for the definition with which an instance's replay begins. It does not load the instance.
func (mt *modelTable) stopsAtInstance(key uint64) bool {
	if !mt.ahead.leaves {
		return false
	}
	definition, _ := binary.Uvarint(mt.rows.Get(instanceKey(key)))
	return mt.stopsAt(definition)
}

// prepay pays for a model that the leader has parsed.
func (mt *modelTable) prepay(definition uint64) {
	if work := int(mt.head(definition).GetParseWork()); mt.prepaid+work <= maxPaidWork && mt.notePayment(definition) {
		mt.prepaid += work
	}
}

// CostOfParse returns the work of parsing a definition that the shard has logged.
func (mt *modelTable) CostOfParse(definition uint64) int { return int(mt.head(definition).ParseWork) }

// PrepareParse returns a function that brings such a definition into memory, and is safe on any goroutine.
// The model stays there for as long as that function's result is kept.
func (mt *modelTable) PrepareParse(definition uint64) func() parsed.Model {
	head := mt.head(definition)
	if m, ok := mt.cached(definition, head); ok {
		return func() parsed.Model { return m }
	}
	cache := mt.cache
	id := parsed.ID{Key: definition, Hash: head.XmlHash}
	size := int(head.ParseWork / workPerByte)
	source := bytes.Clone(mt.rows.Unmetered.Get(modelRow(definition, modelSource)))
	return func() parsed.Model {
		if m, ok := cache.Get(id, size); ok {
			return m // Another shard has parsed it meanwhile.
		}
		m, err := parseModel(head, source)
		if err != nil {
			return m // The apply loop will find that too, and knows what to do.
		}
		return cache.Add(id, m, size)
	}
}
