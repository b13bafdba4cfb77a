package starts

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Events says which process definitions each message name and signal name starts. It owns
// rows.TableMessageStart and rows.TableSignalStart.
//
// The problem: a message or signal that is acknowledged after a deployment must start what that
// deployment says. The node that receives it cannot know that, because it may have been paused or cut
// off during the deployment. It cannot ask the catalog either, because publications must go on while
// the catalog is down.
//
// So the receiving node does not decide. Each shard keeps this table in its own rows, and looks a
// name up when it applies the message or signal. The steps of a rollout are:
//
//  1. The catalog commits the deployment, and gossip takes it to every node's local cache.
//  2. Each shard's leader sees that its node's cache is ahead of the table. It logs the models that
//     the shard lacks, and then the rows that differ (package shardhost).
//  3. The node that took the deployment acknowledges it only once every shard concerned has applied
//     those rows (package engine).
//
// The invariant: whatever a shard logs after a deployment was acknowledged comes later in its log
// than that deployment's rows. The table never returns to an earlier version of the catalog, even
// under a leader whose node has an older cache.
type Events struct {
	*state.State
	Models *instances.Models
}

// StartEventKey returns the key of a name's row. Every shard has all message names, since a
// correlation key can lie in any slot. A signal starts its processes on the shard of its name, so
// only that shard has it.
func StartEventKey(signal bool, name string) rows.Key {
	if signal {
		return rows.In(rows.TableSignalStart).Text(name)
	}
	return rows.In(rows.TableMessageStart).Text(name)
}

// LookUp returns the keys of the definitions that a name starts.
func (se *Events) LookUp(signal bool, name string) []uint64 {
	return se.Row(signal, name).GetDefinitions()
}

// Row returns a name's row, or nil.
func (se *Events) Row(signal bool, name string) *record.StartEvent {
	if se.Meta.StartEventsBegun == 0 {
		return nil
	}
	return rows.Load[record.StartEvent](se.Rows, StartEventKey(signal, name))
}

// OnlyStarts reports whether a message name starts a process, and no instance can wait for it.
func (se *Events) OnlyStarts(name string) bool {
	row := se.Row(false, name)
	return row != nil && !row.Caught
}

// Resolve returns the definitions that a command uses. For a message or a signal they come from
// the table, and for anything else from the node that sent it.
func (se *Events) Resolve(cmd *record.Command) []uint64 {
	if publish := cmd.Request.GetPublish(); publish != nil {
		if len(publish.Starts) > 0 && !cmd.Deleted {
			return se.asPlanned(publish)
		}
		return se.LookUp(false, publish.Name)
	}
	if broadcast := cmd.Request.GetBroadcast(); broadcast != nil {
		return se.LookUp(true, broadcast.Name)
	}
	if request := cmd.Envelope.GetBroadcastRequest(); request != nil {
		if cmd.PostponeStarts {
			return nil
		}
		return se.LookUp(true, request.Name)
	}
	if start := cmd.Envelope.GetMessageStart(); start != nil {
		return []uint64{start.Definition}
	}
	return cmd.Definitions
}

// asPlanned returns the definitions that a message names, and what its name may start of other processes. A connector names
// them, because it has made its messages for those versions, and a later one may start on another.
func (se *Events) asPlanned(op *api.Publish) []uint64 {
	isNamed := map[string]bool{}
	for _, key := range op.Starts {
		if !se.Models.HasLogged(key) {
			return op.Starts // The command comes again after the model.
		}
		isNamed[se.Models.Definition(key).ProcessId] = true
	}
	others := slices.DeleteFunc(slices.Clone(se.LookUp(false, op.Name)), func(key uint64) bool { return isNamed[se.Models.Definition(key).ProcessId] })
	return append(others, op.Starts...)
}

// StartEventsNewerThan returns the version of the catalog that an update of the start events must exceed.
func (se *Events) StartEventsNewerThan() uint64 {
	if se.Meta.StartEventsBegun > se.Meta.StartEventsVersion {
		return se.Meta.StartEventsBegun - 1 // The rest of that version is still to come.
	}
	return se.Meta.StartEventsVersion
}

// update ignores rows from a version of the catalog that the table has passed.
func (se *Events) update(update *record.StartEvents) {
	if update.CatalogVersion <= se.StartEventsNewerThan() {
		return
	}
	for _, event := range update.Events {
		key := StartEventKey(event.Signal, event.Name)
		if len(event.Definitions) > 0 {
			value, err := event.MarshalVT()
			rows.Check(err)
			se.Rows.Put(key, value)
		} else if se.Rows.Get(key) != nil {
			se.Rows.Delete(key)
		}
	}
	se.UpdateProcessSettings(update.ProcessSettings)
	se.UpdateSettings(update.Settings)
	se.Meta.StartEventsBegun = update.CatalogVersion
	if !update.Partial {
		se.Meta.StartEventsVersion = update.CatalogVersion
	}
}

// StartEventUpdates returns the updates that would give the shard the wanted start events, and no others if those are the whole.
func (se *Events) StartEventUpdates(wanted []*record.StartEvent, isWhole bool) (updates []*record.StartEvent) {
	isWanted := map[string]bool{}
	for _, event := range wanted {
		isWanted[string(StartEventKey(event.Signal, event.Name))] = true
		row := se.Row(event.Signal, event.Name)
		if !slices.Equal(row.GetDefinitions(), event.Definitions) || row.GetCaught() != event.Caught {
			updates = append(updates, event)
		}
	}
	if !isWhole {
		return updates
	}
	for _, table := range []rows.Key{rows.In(rows.TableMessageStart), rows.In(rows.TableSignalStart)} {
		se.Rows.Scan(table, table.End(), func(key, _ []byte) bool {
			if !isWanted[string(key)] {
				updates = append(updates, &record.StartEvent{Signal: key[0] == rows.TableSignalStart, Name: rows.TextAt(key, 1)})
			}
			return true
		})
	}
	return updates
}

// Apply stores an update if the shard has logged its models, and reports which version the table has
// reached.
func (se *Events) Apply(update *record.StartEvents) state.Result {
	update.Events = slices.DeleteFunc(update.Events, func(event *record.StartEvent) bool {
		return event.Signal && !se.Slots.Contains(keys.SlotOf(se.Salt, event.Name))
	})
	if missing := se.MissingModels(update.Events); len(missing) > 0 {
		return state.Result{NeedsModel: missing[0]}
	}
	se.update(update)
	return state.Result{Ack: &record.Ack{StartEvents: &record.StartEventsProgress{LastSlot: se.Slots.Last, CatalogVersion: se.Meta.StartEventsVersion}}}
}

// StartEventsVersion returns the last version of the catalog of which the shard has logged all start events.
func (se *Events) StartEventsVersion() uint64 { return se.Meta.StartEventsVersion }

// MissingModels returns the keys of the definitions that some start events name and the shard has not logged.
func (se *Events) MissingModels(events []*record.StartEvent) []uint64 {
	var named []uint64
	for _, event := range events {
		named = append(named, event.Definitions...)
	}
	slices.Sort(named)
	return slices.DeleteFunc(slices.Compact(named), se.Models.HasLogged)
}
