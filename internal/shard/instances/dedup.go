package instances

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// A dedup record is what an instance keeps of a request id. This file owns the auxiliary rows of the kind
// rows.AuxDedupRecord.
//
// The problem: a caller is judged by the job or the instance that it addresses, and a request id outlasts both.
//
// The invariant: a dedup record says whose it is. It belongs to its instance's tenant, whichever tenants the request
// could reach, and does not exist for any other. Within that tenant, its own caller is always told of it.

// callerBits are the part of a dedup record's fingerprint that depends only on its caller, if that has a name. They
// only choose between two refusals. The first answer needs all the bits, and the others depend on the caller too.
const callerBits = (1<<20 - 1) << 44

// FingerprintOf returns the fingerprint for the dedup record of a request. It is odd.
func FingerprintOf(cmd *record.Command) uint64 { return withCaller(cmd.Fingerprint, cmd.Scope) }

func withCaller(fingerprint uint64, scope *api.Scope) uint64 {
	if user := scope.GetUser(); user != "" {
		return fingerprint&^callerBits | xxhash.Sum64String(user)&callerBits
	}
	return fingerprint
}

// SaveDedupRecords gives the request ids in some steps rows of their own, so that they are found once
// those steps have left the tail.
func (it *Table) SaveDedupRecords(i *Instance, steps []byte) {
	for id, dedup := range process.DedupRecords(i.Key, steps) {
		it.SaveDedupRecord(i, string(id), dedup)
	}
}

// SaveDedupRecord gives one request id a row. That has the fingerprint without its lowest bit, and then any tenant but the default one.
// Where that bit is set, the row is from an earlier build and its tenant is unknown.
func (it *Table) SaveDedupRecord(i *Instance, requestID string, dedup process.DedupRecord) {
	value := rows.NumberValue(dedup.Fingerprint &^ 1)
	if tenant := api.TenantOf(i.Model.ID); tenant != api.DefaultTenant {
		value = append(value, tenant...)
	}
	it.Rows.Put(dedupKey(i.Key, dedup.Target, requestID), value)
}

func dedupKey(instance, target uint64, requestID string) rows.Key {
	return rows.Aux(instance, rows.AuxDedupRecord).Number(target).Text(requestID)
}

// dedup returns the fingerprint of the request that was accepted under a request id, or zero, and the instance's tenant if that is known.
func (it *Table) dedup(i *Instance, key, target uint64, requestID string) (fingerprint uint64, tenant string) {
	if i != nil {
		tenant = api.TenantOf(i.Model.ID)
		for id, dedup := range process.DedupRecords(key, i.Tail()) {
			if dedup.Target == target && string(id) == requestID {
				return dedup.Fingerprint, tenant
			}
		}
		if i.Head.Chunked == 0 {
			return 0, tenant
		}
	}
	switch value := it.Rows.Get(dedupKey(key, target, requestID)); {
	case value == nil:
		return 0, tenant
	case rows.Number(value)&1 != 0:
		return rows.Number(value), tenant
	default:
		return rows.Number(value) | 1, api.TenantID(string(value[8:]))
	}
}

// Admit judges a request to an instance by its id and its scope. The refusal's code is OK if it is a repeat or may be run. i is nil if the
// instance is no longer kept. queued is the fingerprint of a request with this id that waits for its turn, or zero.
func (it *Table) Admit(cmd *record.Command, i *Instance, key, queued uint64) (isRepeat bool, refusal state.Result) {
	target, noun := cmd.Request.Target()
	first, tenant := it.dedup(i, key, target, cmd.Request.RequestId)
	first = cmp.Or(queued, first)
	scope := cmd.Scope
	own := FingerprintOf(cmd)
	switch {
	case tenant != "" && !scope.HasTenant(tenant):
	case first == cmp.Or(cmd.FormerFingerprint, cmd.Fingerprint):
		return true, refusal
	case tenant == "" && scope != nil:
	case first == own, cmd.FormerFingerprint != 0 && first == withCaller(cmd.FormerFingerprint, scope):
		return true, refusal
	case first == 0:
		if i != nil && it.InScope(scope, i, target) {
			return false, refusal
		}
	case it.InScope(scope, i, target), scope.HasEveryProcess(), scope.User != "" && (first^own)&callerBits == 0:
		return false, state.Reused(cmd.Request.RequestId)
	}
	return false, state.NotFound(noun, target)
}
