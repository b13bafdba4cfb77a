package shard

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// bindingTable says which version of a called process, a decision or a form a model means. It owns
// tableBinding and tableBindingWaiter.
//
// The problem: only the catalog knows that, and the replicas' nodes may each know another version of the
// catalog. Yet a run must not wait for the catalog, and a deployment must not wait for every shard.
//
// The invariant: a run gets no older version than the leader's node knew when it proposed the run's input.
//
// The steps:
//
//  1. A run that finds no current row for a binding waits, and leaves a row that says so.
//  2. The leader looks the binding up in its node's cache, and logs a Resolution. That wakes the run, and
//     stays as a row for all later ones.
//  3. When the node learns of a deployment, the leader logs its version ahead of any further command. That
//     outdates all the rows. The deployment is acknowledged only after the nodes have learned of it.
//
// A leader whose node is behind lowers Meta.bindings_version. Its answers then count until the next leader raises it again.
type bindingTable struct {
	*state
	models   *modelTable
	families *familyTable
}

// missingBindingLife is how long a shard remembers that something is not deployed. Expressions can make up any number of such ids.
const missingBindingLife = 60 * second

func bindingOf(inst *process.Instance, kind record.Binding_Kind, id string, b bpmn.Binding) *record.Binding {
	return &record.Binding{Kind: kind, Id: id, Type: record.Binding_Type(b.Type), Tag: b.Tag, From: inst.DefinitionKey}
}

// bindingKey is the same for all bindings that must name the same resource.
func bindingKey(table byte, b *record.Binding) rows.Key {
	key := rows.In(table).Kind(byte(b.Kind)).Text(b.Id).Kind(byte(b.Type))
	if b.Type == record.Binding_DEPLOYMENT {
		return key.Number(b.From)
	}
	return key.Text(b.Tag)
}

// resolve returns the key that a binding names, which is zero if that is not deployed. If the shard does
// not know yet, it wakes the family once it does.
func (bt *bindingTable) resolve(family uint64, b *record.Binding) (key uint64, known bool) {
	if row := rows.Load[record.Resolution](bt.rows, bindingKey(tableBinding, b)); row != nil && row.Version >= bt.meta.BindingsVersion {
		return row.Key, true
	}
	bt.rows.Put(bindingKey(tableBindingWaiter, b).Key(family), bt.encode(b))
	bt.meta.WantsBindings = true
	return 0, false
}

// apply stores a resolution, and wakes some of the families that wait for it. The leader logs it again for the rest.
func (bt *bindingTable) apply(r *record.Resolution) {
	if r.Model != nil {
		bt.models.install(r.Model)
	}
	key := bindingKey(tableBinding, r.Binding)
	if r.Version >= rows.Load[record.Resolution](bt.rows, key).GetVersion() {
		bt.rows.Put(key, append([]byte{}, bt.encode(&record.Resolution{Key: r.Key, Version: r.Version})...))
	}
	if r.Key == 0 {
		bt.sweeps.at(bt.meta.Now+missingBindingLife, sweepMissingBinding, key)
	}
	waiters := bindingKey(tableBindingWaiter, r.Binding)
	for _, waiter := range bt.rows.FirstKeys(waiters, waiters.End(), rowsPerItem) {
		bt.rows.Delete(waiter)
		bt.families.wake(keys.FromAge(waiter[len(waiters):]))
	}
	all := rows.In(tableBindingWaiter)
	bt.meta.WantsBindings = len(bt.rows.FirstKeys(all, all.End(), 1)) > 0
}

func (bt *bindingTable) forgetIfMissing(key rows.Key) {
	if row := rows.Load[record.Resolution](bt.rows, key); row != nil && row.Key == 0 {
		bt.rows.Delete(key)
	}
}

// WantedBindings yields each binding that some run waits for, after a text that identifies it.
func (bt *bindingTable) WantedBindings(yield func(string, *record.Binding) bool) {
	if !bt.meta.WantsBindings {
		return
	}
	for from := rows.In(tableBindingWaiter); ; {
		var b *record.Binding
		bt.rows.Scan(from, rows.In(tableBindingWaiter).End(), func(_, value []byte) bool {
			b = rows.Parse[record.Binding](bytes.Clone(value))
			return false
		})
		if b == nil || !yield(string(bindingKey(tableBinding, b)), b) {
			return
		}
		from = bindingKey(tableBindingWaiter, b).End()
	}
}

// LacksModelOf reports whether a resolution, which may be nil, names a model that neither it nor the shard has.
// Of a form the shard needs only the key.
func (bt *bindingTable) LacksModelOf(r *record.Resolution) bool {
	return r.GetKey() != 0 && r.Binding.Kind != record.Binding_FORM && r.Model == nil && !bt.models.hasLogged(r.Key)
}
