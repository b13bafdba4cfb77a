package shard

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// This is the part of signalFanouts that keeps one process's subscribers from delaying another's.
//
// The problem: a fan-out goes by the age of the instances, which is their order on disk. A delivery is costly however
// brief its step is, if the signal's variables or the instance are large. Thousands of those would hold up all younger subscribers.
//
// The steps:
//
//  1. A fan-out adds up the costly deliveries of each process.
//  2. Once a process has had its quota, the fan-out passes over its subscriptions, and notes the first of them.
//  3. At the end it goes back there, with a larger quota. So a process waits for a small multiple of its own cost.
const (
	// A delivery is costly from this much work, where writing a byte counts as writtenByteWork.
	costlyDelivery, writtenByteWork = 20_000, 3
	// The quota is firstQuota in the first pass, and is doubled quotaDoublings times for each further one.
	firstQuota, quotaDoublings = 10 * process.BatchWork, 2
	// maxCostlyProcesses bounds a fan-out's row. Any further processes have no quota.
	maxCostlyProcesses = 64
)

func processHash(inst *process.Instance) uint32 { return uint32(xxhash.Sum64String(inst.Model.ID)) }

func (f *fanout) costlyProcess(hash uint32) *record.CostlyProcess {
	if at := slices.IndexFunc(f.Costly, func(p *record.CostlyProcess) bool { return p.Hash == hash }); at >= 0 {
		return f.Costly[at]
	}
	return nil
}

// chargeQuota notes what it has cost to serve an instance of a process.
func (f *fanout) chargeQuota(hash uint32, cost Cost) {
	work := int64(cost.Work + cost.Written*writtenByteWork)
	switch p := f.costlyProcess(hash); {
	case work < costlyDelivery || f.Signal == nil:
	case p != nil:
		p.Work += work
	case len(f.Costly) < maxCostlyProcesses:
		f.Costly = append(f.Costly, &record.CostlyProcess{Hash: hash, Work: work})
	}
}

// passesOver reports whether a subscription that is owed the signal is left to a later pass.
func (f *fanout) passesOver(key, value []byte) bool {
	if f.costlyProcess(binary.BigEndian.Uint32(value[8:])).GetWork()>>(f.Pass*quotaDoublings) < firstQuota {
		return false
	}
	if len(f.PassedOver) == 0 || slices.Compare(key, f.PassedOver) < 0 {
		f.PassedOver = slices.Clone(key)
	}
	return true
}

// beginNextPass reports false if no subscription is left for one.
func (f *fanout) beginNextPass() bool {
	if len(f.PassedOver) == 0 {
		return false
	}
	f.Cursor = f.PassedOver
	f.PassedOver = nil
	f.Pass++
	return true
}
