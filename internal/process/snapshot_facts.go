package process

import (
	"cmp"
	"time"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A Fact is something about an instance by which a search can find it. Facts can be counted without
// reading an instance's pages, because its core has the sums.
type Fact struct {
	Kind FactKind
	// Value is the index of an element, or for TimerDue the hours since the Unix epoch.
	Value int
}

// FactKind says what a Fact is about.
type FactKind uint8

// The kinds of fact. Their values are stored.
const (
	ElementActive FactKind = iota
	IncidentOpen
	UserTaskOpen
	TimerDue
	TokenAtJoin
	// BodyCounts is ElementActive for a multi-instance body that counts as a run of its activity.
	BodyCounts
)

// maxCountedAtJoin bounds the facts of one flow into a gateway, because no limit of the instance does.
const maxCountedAtJoin = 1000

// allAreCounted is no fact of any instance. It marks the sums in a core that include every kind of fact. Those of
// cluster version 2 lack TokenAtJoin and BodyCounts.
var allAreCounted = Fact{Kind: BodyCounts}

// CountFacts calls add for the facts that hold, in no order. A fact holds as many times as its counts add up to.
func (inst *Instance) CountFacts(add func(fact Fact, count int)) {
	inst.root.facts(inst.Model, add)
	for _, t := range inst.tokens {
		t.facts(inst.Model, add)
	}
	if inst.paging != nil {
		for fact, count := range inst.paging.absentFacts {
			add(fact, count)
		}
	}
}

func (t *token) facts(model *bpmn.Process, add func(Fact, int)) {
	const hour = int64(time.Hour / time.Millisecond)
	if t.id != 0 {
		add(Fact{ElementActive, t.element.Index}, 1)
	}
	if t.element.Loop != nil && t.countsAsRun() {
		add(Fact{BodyCounts, t.element.Index}, 1)
	}
	if t.incident != nil {
		add(Fact{IncidentOpen, t.element.Index}, 1)
	}
	for flow, count := range t.joined {
		for range min(count, maxCountedAtJoin) {
			add(Fact{TokenAtJoin, model.Flows[flow].Target.Index}, 1)
		}
	}
	for w := t.waits; w != nil; w = w.next {
		switch w.Kind {
		case TimerWait:
			if !w.Resumes() {
				add(Fact{TimerDue, int(max(w.DueAt, w.OpenedAt) / hour)}, 1)
			}
		case UserTaskWait:
			add(Fact{UserTaskOpen, t.element.Index}, 1)
		}
	}
}

// countsAsRun is false for a multi-instance body while its items, which have the same id, stand for it.
func (t *token) countsAsRun() bool {
	return t.element.Loop == nil || t.incident != nil || !t.hasChildTokens()
}

func countFacts(counts map[Fact]int, facts []Fact, change int) {
	for _, fact := range facts {
		counts[fact] += change
		if counts[fact] == 0 {
			delete(counts, fact)
		}
	}
}

func compareFacts(a, b Fact) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Value, b.Value))
}
