package shard

import (
	"cmp"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// The size of a tree of calls. This file owns tableTreeSample.
//
// The problem: a process that calls itself twice doubles at each level, long before it reaches the
// limit on depth. Its children wait instead of being refused, so it would grow until the disks were nearly
// full, and then every process's starts would be refused.
//
// The invariant: a sample of the active instances below a top call, chosen by a hash, have a row. While a tree
// has maxTreeSamples of them on a shard, its calls to that shard fail, and each raises an incident in its caller.
//
// Unlike a counter, a sample costs next to no writes, and a split divides it exactly.
const (
	// One instance in 1<<treeSampleBits is in the sample. So a tree has at most about 130,000 on each shard.
	treeSampleBits = 10
	maxTreeSamples = 128
)

func treeSamples(top process.CallID) rows.Key {
	return rows.In(tableTreeSample).Number(top.Instance).Number(top.Wait)
}

// treeIsFull reports whether a top call's tree may have no more instances on this shard. top may be zero.
func (ct *callTable) treeIsFull(top process.CallID) bool {
	samples := treeSamples(top)
	return top.Instance != 0 && len(ct.rows.FirstKeys(samples, samples.End(), maxTreeSamples)) == maxTreeSamples
}

// treeSampleKey returns the key of the row that a child has while it is active, or nil if it has none.
func (ct *callTable) treeSampleKey(child uint64, top process.CallID) rows.Key {
	if top.Instance == 0 || !isSampled(keys.Block(child), cmp.Or(ct.sampleBits, treeSampleBits)) {
		return nil
	}
	return treeSamples(top).Key(child)
}
