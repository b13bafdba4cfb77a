package shard

import (
	"bytes"
	"slices"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/shard/rows"
)

// maxPastBytes bounds how much of a journal is replayed from its start to read an earlier version.
// The shard's writes wait meanwhile.
const maxPastBytes = 1 << 20

// The longest journal that History replays. The shard's writes wait meanwhile, for up to about 10 ms.
const maxHistoryEvents, maxHistoryBytes = 50_000, 4 << 20

// History returns all the items of one kind that the instance has had, in the order of a search. ok is false
// if its journal is too long for that.
func (k Kept) History(kind api.Search_Kind) (_ []*process.Record, ok bool) {
	journal, ok := k.wholeJournal()
	if !ok {
		return nil, false
	}
	records, err := k.Instance.History(kind, journal)
	rows.Check(err)
	return records, true
}

// Explain returns what a decision instance from History saw, and how many evaluation steps it took to find that.
func (k Kept) Explain(record *process.Record) (_ *api.EvaluatedDecision, steps int) {
	journal, _ := k.wholeJournal() // History has read it.
	deployed := record.Item.Decision
	file := k.table.models.dmnFile(deployed.RequirementsKey)
	outcome, err := k.Reevaluate(record, file.Decision(deployed.Id), journal)
	rows.Check(err)
	// Another release may have evaluated it, under other rules. The explanation would then be of another result.
	failed := record.Item.State == "FAILED"
	if failed != (outcome.Failure != nil) || !failed && !bytes.Equal(variables.Canonical(outcome.Output), variables.Canonical(record.Item.DecisionInstance.Result)) {
		return nil, outcome.Steps
	}
	// A decision comes after those that it requires, and is missing if one of them has failed.
	evaluated := outcome.Explain(file.deployed).Decisions
	if at := slices.IndexFunc(evaluated, func(e *api.EvaluatedDecision) bool { return e.Decision.GetId() == deployed.Id }); at >= 0 {
		return evaluated[at], outcome.Steps
	}
	return nil, outcome.Steps
}

// wholeJournal returns the journal in pieces, unless it is too long to replay.
func (k Kept) wholeJournal() (_ [][]byte, ok bool) {
	if k.Version > maxHistoryEvents || !k.table.mayParsePast(k.stored) {
		return nil, false
	}
	var chunks [][]byte
	room := maxHistoryBytes - len(k.stored.tail())
	if k.stored.head.chunked > 0 {
		k.table.chunks(k.Key, 1, func(_ uint64, steps []byte) bool {
			chunks = append(chunks, steps)
			room -= len(steps)
			return room >= 0
		})
	}
	if room < 0 {
		return nil, false
	}
	return append(chunks, bytes.Clone(k.stored.tail())), true
}

// mayParsePast reports whether one read can afford to parse all the models that an instance has been migrated from.
func (it *instanceTable) mayParsePast(i *instance) bool {
	work := int64(0)
	for _, definition := range slices.Compact(slices.Sorted(slices.Values(i.DefinitionsSince(0)))) {
		work += it.models.head(definition).ParseWork
	}
	return work <= maxPaidWork
}

// past replays an instance's journal up to a version, which may lie inside a step.
func (it *instanceTable) past(i *instance, version uint64) (*process.Instance, *api.Response) {
	if version > i.Version {
		return nil, api.Failure(api.Code_NOT_FOUND, "instance %d has no version %d: its last is %d", i.Key, version, i.Version)
	}
	if version < i.head.snapshot && !it.mayParsePast(i) {
		return nil, api.Failure(api.Code_TOO_LARGE, "version %d lies behind too many migrations between large models: read the journal", version)
	}
	var then *process.Instance
	room := maxPastBytes
	if i.head.snapshot != 0 && version >= i.head.snapshot {
		// Every load replays what follows the snapshot, so that needs no bound here.
		then, _ = it.openSnapshot(i.Key, i.head.definition)
	} else {
		then = process.New(i.Key, i.ModelAt(1))
	}
	then.Models = it.models.processOf
	// The chunks are replayed after the scan, because a replay may scan the snapshot's pages.
	var chunks [][]byte
	it.chunks(i.Key, then.Version+1, func(first uint64, steps []byte) bool {
		if first > version {
			return false
		}
		chunks = append(chunks, steps)
		room -= len(steps)
		return room > 0 || version >= i.head.snapshot
	})
	for _, steps := range chunks {
		rows.Check(then.ReplayUntil(steps, version))
	}
	if then.Version < min(version, i.head.chunked) {
		return nil, api.Failure(api.Code_TOO_LARGE,
			"version %d lies too deep in a long journal: ask for one up to %d or from %d on, or read the journal", version, then.Version, i.head.snapshot)
	}
	rows.Check(then.ReplayUntil(bytes.Clone(i.tail()), version))
	return then, nil
}
