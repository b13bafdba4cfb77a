package shard

import (
	"bytes"
	"maps"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The node that receives an awaited start reads the result from the instance. That fails if the instance
// has been terminated or deleted, and a client would repeat its start for ever. So the shard answers those repeats.
//
// The result of an awaited start outlasts a short retention or an erasure, in the instance's annex, until the
// request ids are forgotten. A repeat for which there is no result is refused, with the instance's key.

// settledOutcome returns the reply to the repeat of an awaited start, and reports false if the instance itself can give that.
func (st *startTable) settledOutcome(key uint64, await *api.Await) (_ Result, settled bool) {
	if i := st.instances.get(key); i != nil {
		return withoutResult(key, "was cancelled before it had a result"), i.State == api.State_TERMINATED
	}
	ended := rows.Load[api.Instance](st.rows, annex(key, annexResult))
	if ended == nil {
		return withoutResult(key, "has since been deleted, together with any result"), true
	}
	ended.Variables = fetched(ended.Variables, await.FetchVariables)
	return Result{Key: key, Ended: ended}, true
}

func withoutResult(key uint64, fate string) Result {
	result := refuse(api.Code_INVALID_STATE, "this request has started instance %d, which %s: a new request id would start another instance", key, fate)
	result.Key = key
	result.Receipt = &record.Receipt{RefusesRepeat: true}
	return result
}

// fetched returns some variables of a document in the order of their names, or all of it if none is named.
func fetched(doc []byte, names []string) (part []byte) {
	if len(names) == 0 {
		return bytes.Clone(doc)
	}
	values := make(map[string][]byte, len(names))
	for _, name := range names {
		values[name] = nil
	}
	for name, value := range variables.All(doc) {
		if _, wanted := values[string(name)]; wanted {
			values[string(name)] = value
		}
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if value := values[name]; value != nil {
			part = variables.Append(part, []byte(name), value)
		}
	}
	return part
}

// keepResult stores the result of an instance whose journal is about to be deleted, if its start awaited that and may still be repeated.
func (st *startTable) keepResult(i *instance) {
	if i.State != api.State_COMPLETED || i.EndedAt+st.idLife() <= st.meta.Passed {
		return
	}
	row := st.startRow(i)
	if row[startKindAt] == startEarlier && st.rows.Get(row) == nil {
		_, row = businessKeys(row)
	}
	if answer := rows.Load[record.Answer](st.rows, row); answer.GetKey() == i.Key && answer.Awaited {
		st.rows.Put(annex(i.Key, annexResult), st.encode(st.instances.describe(i, &api.GetInstance{}).GetInstance()))
	}
}
