package calltrees

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Bindings says which version of a called process, a decision or a form a model means. It owns
// rows.TableBinding and rows.TableBindingWaiter.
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
type Bindings struct {
	*state.State
	Models    *instances.Models
	CallTrees *Table
}

// missingBindingLife is how long a shard remembers that something is not deployed. Expressions can make up any number of such ids.
const missingBindingLife = 60 * state.Second

func BindingOf(inst *process.Instance, kind record.Binding_Kind, id string, b bpmn.Binding) *record.Binding {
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
// not know yet, it wakes the call tree once it does.
func (bt *Bindings) resolve(callTree uint64, b *record.Binding) (key uint64, known bool) {
	if row := rows.Load[record.Resolution](bt.Rows, bindingKey(rows.TableBinding, b)); row != nil && row.Version >= bt.Meta.BindingsVersion {
		return row.Key, true
	}
	bt.Rows.Put(bindingKey(rows.TableBindingWaiter, b).Key(callTree), bt.Encode(b))
	bt.Meta.WantsBindings = true
	return 0, false
}

// Apply stores a resolution, and wakes some of the call trees that wait for it. The leader logs it again for the rest.
func (bt *Bindings) Apply(r *record.Resolution) {
	if r.Model != nil {
		bt.Models.Install(r.Model)
	}
	key := bindingKey(rows.TableBinding, r.Binding)
	if r.Version >= rows.Load[record.Resolution](bt.Rows, key).GetVersion() {
		bt.Rows.Put(key, append([]byte{}, bt.Encode(&record.Resolution{Key: r.Key, Version: r.Version})...))
	}
	if r.Key == 0 {
		bt.Sweeps.At(bt.Meta.Now+missingBindingLife, state.SweepMissingBinding, key)
	}
	waiters := bindingKey(rows.TableBindingWaiter, r.Binding)
	for _, waiter := range bt.Rows.FirstKeys(waiters, waiters.End(), state.RowsPerItem) {
		bt.Rows.Delete(waiter)
		bt.CallTrees.wake(keys.FromAge(waiter[len(waiters):]))
	}
	all := rows.In(rows.TableBindingWaiter)
	bt.Meta.WantsBindings = len(bt.Rows.FirstKeys(all, all.End(), 1)) > 0
}

func (bt *Bindings) ForgetIfMissing(key rows.Key) {
	if row := rows.Load[record.Resolution](bt.Rows, key); row != nil && row.Key == 0 {
		bt.Rows.Delete(key)
	}
}

// WantedBindings yields each binding that some run waits for, after a text that identifies it.
func (bt *Bindings) WantedBindings(yield func(string, *record.Binding) bool) {
	if !bt.Meta.WantsBindings {
		return
	}
	for from := rows.In(rows.TableBindingWaiter); ; {
		var b *record.Binding
		bt.Rows.Scan(from, rows.In(rows.TableBindingWaiter).End(), func(_, value []byte) bool {
			b = rows.Parse[record.Binding](bytes.Clone(value))
			return false
		})
		if b == nil || !yield(string(bindingKey(rows.TableBinding, b)), b) {
			return
		}
		from = bindingKey(rows.TableBindingWaiter, b).End()
	}
}

// LacksModelOf reports whether a resolution, which may be nil, names a model that neither it nor the shard has.
// Of a form the shard needs only the key.
func (bt *Bindings) LacksModelOf(r *record.Resolution) bool {
	return r.GetKey() != 0 && r.Binding.Kind != record.Binding_FORM && r.Model == nil && !bt.Models.HasLogged(r.Key)
}

// The DMN decisions of business rule tasks, and the forms of user tasks, are each a task of the run that reaches
// them, because Bindings may first have to find out which version is meant.

// AskForDecision asks for the decision of a wait.
func (ft *Table) AskForDecision(inst *process.Instance, w *process.Wait) {
	ft.lookUp(inst, w, BindingOf(inst, record.Binding_DECISION, w.Name, w.Binding()))
}

// AskForForm asks for the form of a wait.
func (ft *Table) AskForForm(inst *process.Instance, w *process.Wait) {
	ft.lookUp(inst, w, BindingOf(inst, record.Binding_FORM, w.Name, w.FormBinding()))
}

// afterLookUps is above the ID of any wait.
const afterLookUps = 1 << 62

func (ft *Table) lookUp(inst *process.Instance, w *process.Wait, binding *record.Binding) {
	m := &record.Envelope{Decide: &record.Decide{Instance: inst.Key, Wait: w.ID}, Binding: binding}
	order := w.ID
	switch w.Kind {
	case process.FormWait:
		order = 0 // Its task must not see the result of a decision that is still open.
	case process.TurnWait:
		order += afterLookUps
	}
	if w.IsDecided() {
		m.Binding = nil
	}
	ft.AddTask(inst, order, &record.Input{Instance: inst.Key, Envelope: m})
}

// TakeLookUp ends such a wait, which is open. resource is the key of the DMN file or the form, or zero if none is deployed.
func (ft *Table) TakeLookUp(i *instances.Instance, m *record.Envelope, resource uint64) {
	causal := process.Cause{Time: ft.Meta.Now}
	if m.Binding.GetKind() == record.Binding_FORM {
		ft.Instances.Record(i, ft.Runner.BindForm(i.Instance, causal, m.Decide.Wait, resource))
		return
	}
	var key uint64
	var decision *dmn.Decision
	if resource != 0 {
		f := ft.Instances.Models.DmnFile(resource)
		key = f.Deployed(m.Binding.Id).GetKey()
		decision = f.Decision(m.Binding.Id)
	}
	ft.Instances.Record(i, ft.Runner.Decide(i.Instance, causal, m.Decide.Wait, key, resource, decision))
}

// waitOf returns the wait for which a task needs a resource. It is nil if the task has lapsed.
func (ft *Table) waitOf(task *record.Envelope) (*instances.Instance, *process.Wait) {
	key := task.Decide.GetInstance()
	wait := task.Decide.GetWait()
	if task.Call != nil {
		key = task.Call.Caller.Instance
		wait = task.Call.Caller.Wait
	}
	i := ft.Instances.Get(key)
	if i == nil {
		return nil, nil
	}
	return i, i.Wait(wait)
}

// repeatLookUps adds a task for each decision and form that an instance waits for.
func (ft *Table) repeatLookUps(i *instances.Instance) {
	if !i.Awaits(process.DecisionWait) && !i.Awaits(process.FormWait) && !i.Awaits(process.TurnWait) {
		return
	}
	for w := range i.Waits() {
		switch w.Kind {
		case process.DecisionWait, process.TurnWait:
			ft.AskForDecision(i.Instance, w)
		case process.FormWait:
			ft.AskForForm(i.Instance, w)
		}
	}
}
