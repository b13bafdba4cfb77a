package shard

import (
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// cancelledTrees lets a cancellation overtake the growth of a tree of calls. It owns tableCancelledTree.
//
// The problem: a cancellation descends a tree one level at a time, at about the speed at which a process
// that calls itself adds levels. If each instance has several children, it never catches up.
//
// The invariant: a shard has a row only for a tree whose top call is cancelled. Every instance in that
// tree is going to be terminated, so none of them needs another child.
//
// The steps:
//
//  1. Every call names the top call of its tree, which an instance without a parent made.
//  2. The cancellation of a top call says so in Call.top_cancelled, as do those that follow from it.
//  3. A shard that receives such a cancellation writes a row, and starts no more children in that tree.
//
// Children are spread evenly over the shards. So the first few levels of cancellations reach every
// shard, and stop the growth of all the levels below them. A tree with only one level gets no row.
type cancelledTrees struct {
	*state
	sweeps *sweepQueue
}

// cancelledTreeLife is how long a row is kept. If the tree lasts longer, its next cancellation writes the
// row again.
const cancelledTreeLife = 600 * second

func cancelledTreeKey(top process.CallID) rows.Key {
	return rows.In(tableCancelledTree).Number(top.Instance).Number(top.Wait)
}

// isCancelled reports whether the shard has heard of a top call's cancellation. top may be zero.
func (t *cancelledTrees) isCancelled(top process.CallID) bool {
	return top.Instance != 0 && t.rows.Get(cancelledTreeKey(top)) != nil
}

func (t *cancelledTrees) markCancelled(top process.CallID) {
	if !t.isCancelled(top) {
		t.rows.Insert(cancelledTreeKey(top), []byte{})
		t.sweeps.at(t.meta.Now+cancelledTreeLife, sweepCancelledTree, cancelledTreeKey(top))
	}
}
