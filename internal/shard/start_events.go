package shard

import (
	"slices"

	"github.com/millrace-io/millrace/internal/schema/keys"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// startEventTable says which process definitions each message name and signal name starts. It owns
// tableMessageStart and tableSignalStart.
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
type startEventTable struct {
	*state
	models *modelTable
}

// startEventKey returns the key of a name's row. Every shard has all message names, since a
// correlation key can lie in any slot. A signal starts its processes on the shard of its name, so
// only that shard has it.
func startEventKey(signal bool, name string) rows.Key {
	if signal {
		return rows.In(tableSignalStart).Text(name)
	}
	return rows.In(tableMessageStart).Text(name)
}

// lookUp returns the keys of the definitions that a name starts.
func (se *startEventTable) lookUp(signal bool, name string) []uint64 {
	return se.row(signal, name).GetDefinitions()
}

// row returns a name's row, or nil.
func (se *startEventTable) row(signal bool, name string) *record.StartEvent {
	if se.meta.StartEventsBegun == 0 {
		return nil
	}
	return rows.Load[record.StartEvent](se.rows, startEventKey(signal, name))
}

// caught reports whether instances can wait for a message name that also starts a process.
func (se *startEventTable) caught(name string) bool {
	return rows.Load[record.StartEvent](se.rows, startEventKey(false, name)).GetCaught()
}

// resolve returns the definitions that a command uses. For a message or a signal they come from
// the table, and for anything else from the node that sent it.
func (se *startEventTable) resolve(cmd *record.Command) []uint64 {
	if publish := cmd.Request.GetPublish(); publish != nil {
		return se.lookUp(false, publish.Name)
	}
	if broadcast := cmd.Request.GetBroadcast(); broadcast != nil {
		return se.lookUp(true, broadcast.Name)
	}
	if request := cmd.Envelope.GetBroadcastRequest(); request != nil {
		if cmd.PostponeStarts {
			return nil
		}
		return se.lookUp(true, request.Name)
	}
	if start := cmd.Envelope.GetMessageStart(); start != nil {
		return []uint64{start.Definition}
	}
	return cmd.Definitions
}

// StartEventsNewerThan returns the version of the catalog that an update of the start events must exceed.
func (se *startEventTable) StartEventsNewerThan() uint64 {
	if se.meta.StartEventsBegun > se.meta.StartEventsVersion {
		return se.meta.StartEventsBegun - 1 // The rest of that version is still to come.
	}
	return se.meta.StartEventsVersion
}

// update ignores rows from a version of the catalog that the table has passed.
func (se *startEventTable) update(update *record.StartEvents) {
	if update.CatalogVersion <= se.StartEventsNewerThan() {
		return
	}
	for _, event := range update.Events {
		key := startEventKey(event.Signal, event.Name)
		if len(event.Definitions) > 0 {
			value, err := event.MarshalVT()
			rows.Check(err)
			se.rows.Put(key, value)
		} else if se.rows.Get(key) != nil {
			se.rows.Delete(key)
		}
	}
	se.updateProcessSettings(update.ProcessSettings)
	se.meta.StartEventsBegun = update.CatalogVersion
	if !update.Partial {
		se.meta.StartEventsVersion = update.CatalogVersion
	}
}

// StartEventUpdates returns the updates that would give the shard the wanted start events, and no others if those are the whole.
func (se *startEventTable) StartEventUpdates(wanted []*record.StartEvent, isWhole bool) (updates []*record.StartEvent) {
	isWanted := map[string]bool{}
	for _, event := range wanted {
		isWanted[string(startEventKey(event.Signal, event.Name))] = true
		row := se.row(event.Signal, event.Name)
		if !slices.Equal(row.GetDefinitions(), event.Definitions) || row.GetCaught() != event.Caught {
			updates = append(updates, event)
		}
	}
	if !isWhole {
		return updates
	}
	for _, table := range []rows.Key{rows.In(tableMessageStart), rows.In(tableSignalStart)} {
		se.rows.Scan(table, table.End(), func(key, _ []byte) bool {
			if !isWanted[string(key)] {
				updates = append(updates, &record.StartEvent{Signal: key[0] == tableSignalStart, Name: rows.TextAt(key, 1)})
			}
			return true
		})
	}
	return updates
}

// apply stores an update if the shard has logged its models, and reports which version the table has
// reached.
func (se *startEventTable) apply(update *record.StartEvents) Result {
	update.Events = slices.DeleteFunc(update.Events, func(event *record.StartEvent) bool {
		return event.Signal && !se.Slots.Contains(keys.SlotOf(se.Salt, event.Name))
	})
	if missing := se.MissingModels(update.Events); len(missing) > 0 {
		return Result{NeedsModel: missing[0]}
	}
	se.update(update)
	return Result{Receipt: &record.Receipt{StartEvents: &record.StartEventsProgress{LastSlot: se.Slots.Last, CatalogVersion: se.meta.StartEventsVersion}}}
}

// StartEventsVersion returns the last version of the catalog of which the shard has logged all start events.
func (se *startEventTable) StartEventsVersion() uint64 { return se.meta.StartEventsVersion }

// MissingModels returns the keys of the definitions that some start events name and the shard has not logged.
func (se *startEventTable) MissingModels(events []*record.StartEvent) []uint64 {
	var named []uint64
	for _, event := range events {
		named = append(named, event.Definitions...)
	}
	slices.Sort(named)
	return slices.DeleteFunc(slices.Compact(named), se.models.hasLogged)
}
