package messages

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/instances"
)

// Up to cluster version 3, a migration could change the message or the key under which an instance gets a connector's inputs. Each
// input was stored under all of them, and its messages named each other as alternatives. This file reads what is left of that.
//
// The invariant: an instance takes one of those messages for each element, before the upgrade or after it.
//
// A wait that has kept another route than its element's first takes what it is owed there, like any wait before a later input.
// Then process/run_upgrade.go replaces it. Its successor is owed what has been stored for it since the migration, unless the instance has had that.

// RerouteInTurn has an instance replace its stranded waits, if it may have any.
func (mw *Waits) RerouteInTurn(i *instances.Instance) {
	if i.MayHaveStrandedWaits() {
		mw.CausedBy(mw.WithoutBarrier(), func() { mw.CallTrees.Submit(i, &record.Input{Reroute: true}) })
	}
}

// Reroute takes that input. i may be nil.
func (mw *Waits) Reroute(i *instances.Instance) {
	if i == nil {
		return
	}
	if step := mw.Runner.Reroute(i.Instance, process.Cause{Time: mw.Meta.Now}); step != nil {
		mw.Instances.Record(i, step)
	}
}

func (mw *Waits) claimSinceMigration(w *messageWait) {
	at, _ := w.inst.MigrationBefore(w.ID)
	w.ReroutedSince = mw.Instances.TimeOfEvent(w.inst.Key, at)
	w.Lateness = w.OpenedAt - w.ReroutedSince
}

// predatesRerouting reports whether a message is from before a wait's time. One without receivers is until the wait has opened, because
// cluster version 2 stored those for connectors, and they do not say what else the input has led to.
func (w *messageWait) predatesRerouting(content []byte, storedAt int64) bool {
	return w.ReroutedSince != 0 && (storedAt < w.ReroutedSince || storedAt < w.OpenedAt && !api.HasReceivers(content))
}

// mayRenew reports whether a repeat renews a message that has expired. A connector's does not if cluster version 2 has stored
// that, since it would then reach the successor of a wait which has taken its input under another name.
func mayRenew(repeat *api.Publish, msg *record.Message) bool {
	return !repeat.NoRenewal && (len(repeat.Receivers) == 0 || api.HasReceivers(msg.Variables))
}

// isKeptFor reports whether an excluded receiver stands for a wait all the same.
func (w *messageWait) isKeptFor(r *api.Receiver) bool {
	return r.GetIfMigrated() && (w.BeforeMigration != nil || len(w.inst.DefinitionsSince(w.ID)) > 0)
}

// receiverInFormerProcess returns nil unless an instance has declined another process's copy of a record, has been migrated to that
// process, and is now offered its own. The record's row has the definition that it had then.
func (mw *Waits) receiverInFormerProcess(w *messageWait, a api.Audience) *api.Receiver {
	if a.Record == 0 || a.Names(w.ProcessID()) {
		return nil
	}
	former := mw.noteOn(w, a.Record).declinedIn
	if former == 0 {
		return nil
	}
	return a.Wait(mw.Instances.Models.Definition(former).ProcessId)
}

// hasTakenAlternative reports whether an instance has had a message's input by another. r may be nil.
func (mw *Waits) hasTakenAlternative(w *messageWait, a api.Audience, r *api.Receiver) bool {
	isReplaced := func(mark uint64) bool { return mark != 0 && mw.noteOn(w, mark).isReplaced }
	isTaken := func(mark uint64) bool { return mark != 0 && mw.noteOn(w, mark).isTaken }
	return isReplaced(a.Taking) || isReplaced(a.Record) || slices.ContainsFunc(r.GetAlternatives(), isTaken)
}

// noteAlternatives keeps an instance that takes a message from taking its input again. r may be nil.
func (mw *Waits) noteAlternatives(w *messageWait, a api.Audience, r *api.Receiver) {
	if a.Taking == 0 && len(r.GetAlternatives()) == 0 {
		return
	}
	for _, mark := range r.GetAlternatives() {
		mw.Rows.Put(alternativeKey(w.inst.Key, mark), []byte(wasReplaced))
	}
	taking := cmp.Or(a.Taking, a.Record) // It was left out where the two are equal.
	for _, mark := range []uint64{taking, api.MarkOfTaking(taking, r.GetElementId())} {
		mw.Rows.Put(alternativeKey(w.inst.Key, mark), []byte(wasTaken))
	}
}
