package shard

import (
	"bytes"
	"fmt"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// These methods implement process.DeferredPaths in the annex rows of kinds annexDeferredPath and
// annexPathHolder. The rows of a holder that is terminated stay until the journal is deleted.

func pathHolderKey(inst *process.Instance, scope uint64, element int) rows.Key {
	return annex(inst.Key, annexPathHolder).Number(scope).Number(uint64(element))
}

// PathHolder implements process.Host.
func (it *instanceTable) PathHolder(inst *process.Instance, scope uint64, element int) uint64 {
	if row := it.rows.Get(pathHolderKey(inst, scope, element)); row != nil {
		return rows.Number(row)
	}
	return 0
}

// SetPathHolder implements process.Host.
func (it *instanceTable) SetPathHolder(inst *process.Instance, scope uint64, element int, holder uint64) {
	it.rows.Put(pathHolderKey(inst, scope, element), rows.NumberValue(holder))
}

// DeferPath implements process.Host.
func (it *instanceTable) DeferPath(inst *process.Instance, holder uint64, variables []byte) {
	it.rows.Insert(annex(inst.Key, annexDeferredPath).Number(holder).Number(inst.Version), append([]byte{}, variables...))
}

// TakePath implements process.Host.
func (it *instanceTable) TakePath(inst *process.Instance, holder uint64) (variables []byte, more bool) {
	queue := annex(inst.Key, annexDeferredPath).Number(holder)
	first := it.rows.FirstKeys(queue, queue.End(), 2)
	if len(first) == 0 {
		panic(fmt.Sprintf("shard: token %d of instance %d holds no deferred path", holder, inst.Key))
	}
	variables = bytes.Clone(it.rows.Get(first[0]))
	it.rows.Delete(first[0])
	return variables, len(first) > 1
}
