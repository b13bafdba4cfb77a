package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/platform/nap"
	"github.com/millrace-io/millrace/internal/tools/verify/record"
)

// event decodes an entry of a journal, keeping a digest of all its bytes.
type event record.Event

func (e *event) UnmarshalJSON(raw []byte) error {
	var wire wireEvent
	err := json.Unmarshal(raw, &wire)
	*e = event(wire.event())
	e.Digest = xxhash.Sum64(raw)
	return err
}

type wireEvent struct {
	Version                    int
	Type, ElementID, RequestID string
	Time, DueAt                time.Time
	Variables                  json.RawMessage
	Local                      bool
	Key                        record.Key
}

func (w wireEvent) event() record.Event {
	e := record.Event{
		Version: w.Version, Type: w.Type, Time: record.At(w.Time), Element: w.ElementID, RequestID: w.RequestID,
		Variables: w.Variables, Local: w.Local, Key: w.Key,
	}
	if !w.DueAt.IsZero() {
		e.DueAt = record.At(w.DueAt)
	}
	return e
}

// readJournal reads and records one page.
func (a *actor) readJournal(key record.Key, from int) (record.Read, []event) {
	var answer struct {
		Events         []event
		JournalVersion int
	}
	reply := a.exchange(a.ctx, a.anyNode(), get("/api/v1/instances/%d/journal?from=%d", key, from), &answer)
	read := record.Read{
		Exchange: reply.Exchange, Source: record.FromJournal, Key: key,
		Version: answer.JournalVersion, From: from, Count: len(answer.Events),
	}
	for _, e := range answer.Events {
		read.Digest += e.Digest
	}
	return a.note(read), answer.Events
}

func (a *actor) readInstance(key record.Key) record.Read {
	var answer struct {
		summary
		Variables map[string]json.RawMessage
		Waits     []struct{ ElementID string }
	}
	reply := a.exchange(a.ctx, a.anyNode(), get("/api/v1/instances/%d", key), &answer)
	read := answer.read(reply, record.FromInstance, key)
	read.Digest = record.DigestVariables(answer.Variables)
	for _, wait := range answer.Waits {
		read.Waits = append(read.Waits, wait.ElementID)
	}
	slices.Sort(read.Waits)
	return a.note(read)
}

// summary is what every description of an instance has.
type summary struct {
	State, ProcessDefinitionID string
	JournalVersion             int
}

func (s summary) read(r reply, source record.Source, key record.Key) record.Read {
	return record.Read{Exchange: r.Exchange, Source: source, Key: key, Version: s.JournalVersion, State: s.State}
}

// readView also returns the instance's process.
func (a *actor) readView(key record.Key, minVersion int) (record.Read, string) {
	m := get("/v2/process-instances/%d", key)
	if minVersion > 0 {
		m.path += fmt.Sprint("?minVersion=", minVersion)
	}
	var answer summary
	reply := a.exchange(a.ctx, a.anyNode(), m, &answer)
	read := answer.read(reply, record.FromView, key)
	read.MinVersion = minVersion
	return a.note(read), answer.ProcessDefinitionID
}

// search looks for one instance. An empty answer says that the views lack it,
// unless it may be partial and its shard is among those that did not answer.
func (a *actor) search(key record.Key) {
	var answer struct {
		Items         []summary
		MissingShards []int
	}
	path, isDefault := a.searchPath()
	reply := a.exchange(a.ctx, a.anyNode(), post(path, object{"filter": object{"processInstanceKey": key}}), &answer)
	for _, item := range answer.Items {
		a.note(item.read(reply, record.FromSearch, key))
	}
	if len(answer.Items) == 0 && (isDefault || !slices.ContainsFunc(answer.MissingShards, func(shard int) bool { return a.mayHold(shard, key) })) {
		a.note(summary{}.read(reply, record.FromSearch, key))
	}
}

func (a *actor) note(read record.Read) record.Read {
	if read.Status == 404 {
		read.Detail = "" // Common, and always the same.
	}
	if read.Status != record.NotSent {
		a.log.Write(record.Entry{Read: &read})
	}
	return read
}

// glance reads an instance in one of the ways that a story has no use for, but
// the checks have.
func (a *actor) glance(key record.Key, version int) {
	switch a.random.IntN(6) {
	case 0:
		a.readInstance(key)
	case 1:
		a.readView(key, version)
	case 2:
		a.search(key)
	default:
		a.readView(key, 0)
	}
}

const (
	followFor = 20 * time.Second
	// earlyProbe is how long before a timer is due its instance is read, to catch
	// it firing early by a clock that is not the engine's.
	earlyProbe = 15 * time.Millisecond
)

// follow reads a journal as it grows, until it has an event of the given type
// or ends. It returns that event, or gives up after a while.
func (a *actor) follow(key record.Key, until string) (found event) {
	ctx, cancel := context.WithTimeout(a.ctx, followFor)
	defer cancel()
	seen := 0
	due := record.Time(0)
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		_, events := a.readJournal(key, 1+seen*a.random.IntN(2))
		for _, e := range events {
			seen = max(seen, e.Version)
			due = max(due, e.DueAt)
			if found.Version == 0 && (e.Type == until || e.Type == record.InstanceCompleted || e.Type == record.InstanceTerminated) {
				found = e
			}
		}
		if a.chance(0.5) {
			a.glance(key, seen)
		}
		wait := pause
		if untilProbe := due.Add(-earlyProbe).Sub(record.Now()); untilProbe > 0 && untilProbe < 5*time.Second {
			wait = untilProbe
			pause = 2 * earlyProbe
		}
		if found.Version != 0 || !nap.For(ctx, wait) {
			return found
		}
	}
}
