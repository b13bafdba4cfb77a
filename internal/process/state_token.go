package process

import (
	"cmp"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
)

// A token is an instance of an element, and the scope of its local variables.
// Tokens form a tree: a subprocess, a multi-instance body and an event that throws
// compensation are the parents of what runs inside them.
type token struct {
	// id is the version of the event that created the token; the root's is zero.
	id uint64
	// key is zero unless the token is a scope, or has had a job, a user task, a child or an
	// incident. Clients know the others by a computed key; see shownKey.
	key     uint64
	element *bpmn.Element
	// startedAt is zero if the token has come from a snapshot. It is only for milestones.
	startedAt int64
	// releasedBy is the version of the event that ended the token's last hold, or zero. Its run counts from then.
	releasedBy uint64

	parent *token
	// newestChild begins the list of the tokens in this scope, which older and newer link.
	newestChild, older, newer *token
	// children counts the tokens, arrivals and joined arrivals in this scope.
	children, arrivals int
	// absentChildren counts the child tokens that are not in memory, and so not in that list. Only a
	// crowded token has any. See paging for this, and for touched.
	absentChildren   int
	crowded, touched bool
	// joined counts, by flow index, the arrivals that wait at gateways.
	joined map[int]int

	variables store
	waits     *Wait
	job       job
	incident  *incident
	// task is a user task that has not ended, encoded.
	task string

	// finished is set once the element has its result, and only needs to be left.
	finished bool
	// interrupted marks a scope that an event subprocess has taken over.
	// It also marks a process whose end listeners have begun, and an ad-hoc subprocess whose completion
	// condition has been met. None of these starts any further event subprocess.
	interrupted bool
	// firedDates has the last date of each of the scope's event subprocesses that has had one.
	firedDates []firedDate
	// unused marks an ad-hoc subprocess in which an event subprocess has started, but no path has begun.
	unused    bool
	listeners listenerProgress
	// pendingIsCopy says that pendingResult has been written already.
	pendingIsCopy bool
	// item counts from 1 the instances of a multi-instance activity.
	item int32
	// pendingResult is a result that could not go straight to the instance's variables. See also asEntered.
	pendingResult []byte
	// shadowing is nil unless the scope's path, or one inside it, sees values of its own in place of outer variables.
	shadowing *shadowing
	// postponedAt is the version of the token's result while that is in the backlog, and otherwise zero.
	postponedAt uint64
	// unmapped has the local variables that the input mappings have replaced; see token.valuesBefore.
	unmapped string
	// formerInputs is nil unless a migration has changed the mappings of inputs that had been written.
	formerInputs *inputShape
	// resultNames is a document of the local variables that the result has created for the output mappings to read.
	// Its values mean nothing.
	resultNames []byte

	termination termination

	loop *loop
	// undo is what a scope could compensate, or what a throw event has yet to compensate.
	undo undoList
}

// A firedDate names its start event by the ID, which usually outlasts a migration.
type firedDate struct {
	id    string
	dueAt int64
	// isOnlyMoved says that an operator has moved the date's timer, which has yet to fire.
	isOnlyMoved bool
}

// An arrival is a token on its way along a flow.
type arrival struct {
	scope *token
	flow  *bpmn.Flow
	// These two mean something only during a step. isNew says that this step has put the token there.
	tokenContext TokenContext
	isNew        bool
	// since is the time of the event that put it there, or zero if it comes from a snapshot.
	since int64
}

func (t *token) within(scope *token) bool {
	for t != nil && t != scope {
		t = t.parent
	}
	return t != nil
}

func (t *token) hasChildTokens() bool { return t.newestChild != nil || t.absentChildren > 0 }

func (inst *Instance) hasChild(scope *token, meets func(*token) bool) bool {
	inst.loadChildren(scope)
	child := scope.newestChild
	for child != nil && !meets(child) {
		child = child.older
	}
	return child != nil
}

// childTokens counts the tokens in this scope, whether or not they are in memory.
func (t *token) childTokens() int {
	count := t.children - t.arrivals
	for _, joined := range t.joined {
		count -= joined
	}
	return count
}

// linkAsNewest puts t at the head of its parent's list.
func (t *token) linkAsNewest() {
	t.newer = nil
	t.older = t.parent.newestChild
	if t.older != nil {
		t.older.newer = t
	}
	t.parent.newestChild = t
}

func (inst *Instance) tokenCount() int {
	if inst.paging == nil {
		return len(inst.tokens)
	}
	return len(inst.tokens) + inst.paging.absentTokens
}

func (t *token) localBytes() int {
	return t.variables.size() + len(t.pendingResult) + len(t.unmapped) + len(t.task) + t.loop.size() + t.shadowing.size()
}

func (inst *Instance) tokenIndex(id uint64) (int, bool) {
	if last := len(inst.tokens) - 1; last >= 0 && inst.tokens[last].id == id {
		return last, true // Most events are about the newest.
	}
	return slices.BinarySearchFunc(inst.tokens, id, func(t *token, id uint64) int { return cmp.Compare(t.id, id) })
}

func (inst *Instance) token(id uint64) *token {
	if id == 0 {
		return &inst.root
	}
	i, found := inst.tokenIndex(id)
	if !found && inst.loadToken(id) {
		i, found = inst.tokenIndex(id)
	}
	if !found {
		return nil
	}
	inst.touch(inst.tokens[i])
	return inst.tokens[i]
}

// running returns the token with an ID, or nil if that has ended or is terminating. Moving one token on can end
// any other, whose memory is then used again. So a caller that goes on with another token looks it up anew.
func (inst *Instance) running(id uint64) *token {
	if t := inst.token(id); t != nil && !t.termination.begun {
		return t
	}
	return nil
}

// fewTokens is the number of tokens up to which a scan is quicker than an index.
const fewTokens = 16

func (t *token) keys() [3]uint64 {
	if t.incident != nil {
		return [3]uint64{t.key, t.job.key, t.incident.key}
	}
	return [3]uint64{t.key, t.job.key}
}

func (t *token) has(key uint64) bool {
	keys := t.keys()
	return key != 0 && slices.Contains(keys[:], key)
}

// tokenWith returns the token that has a key, or whose job or incident has, or nil.
func (inst *Instance) tokenWith(key uint64) *token {
	t := inst.loadedTokenWith(key)
	if t == nil && inst.loadIndexed(keyIndexRow, key) {
		return inst.loadedTokenWith(key)
	}
	return t
}

func (inst *Instance) loadedTokenWith(key uint64) *token {
	if len(inst.tokens) <= fewTokens {
		for _, t := range inst.tokens {
			if t.has(key) {
				return t
			}
		}
		return nil
	}
	if inst.byKey == nil {
		inst.byKey = make(map[uint64]uint64, 2*len(inst.tokens))
		for _, t := range inst.tokens {
			inst.index(t)
		}
	}
	if i, found := inst.tokenIndex(inst.byKey[key]); found && inst.tokens[i].has(key) {
		return inst.tokens[i]
	}
	return nil
}

// index notes the keys that t has now. Nothing is ever removed: an index that is
// mostly stale is dropped, and built again when it is needed.
func (inst *Instance) index(t *token) {
	if len(inst.byKey) > 6*len(inst.tokens) {
		inst.byKey = nil
	}
	if inst.byKey != nil {
		for _, key := range t.keys() {
			inst.byKey[key] = t.id
		}
	}
}

func (inst *Instance) newestToken() *token { return inst.tokens[len(inst.tokens)-1] }

func (inst *Instance) addToken(id uint64, element *bpmn.Element, parent *token) *token {
	t := inst.spare
	if t == nil {
		t = allocate(&inst.arena.tokens)
	}
	t.id = id
	t.element = element
	t.startedAt = inst.now
	t.parent = parent
	inst.spare = nil
	t.linkAsNewest()
	parent.children++
	inst.touch(t)
	inst.tokens = append(inst.tokens, t)
	return t
}

// finish closes t's waits, drops its job and incident, and marks it as finished.
func (inst *Instance) finish(t *token) { inst.finishWithResult(t, nowhere) }

// finishWithResult is finish, except that some waits stay open if the result is postponed.
func (inst *Instance) finishWithResult(t *token, to destination) {
	for w := t.waits; w != nil; w = w.next {
		if !to.postpones() || !w.outlastsPostponedResult() {
			inst.closeWait(w)
		}
	}
	inst.setIncident(t, nil)
	t.job = job{}
	t.finished = true
}

// removeToken removes t from the tree. It reports false, and does nothing, if something is still
// running inside t.
func (inst *Instance) removeToken(t *token) bool {
	if t.hasChildTokens() || t.arrivals > 0 {
		return false
	}
	inst.finish(t)
	inst.endResuming(t)
	inst.localBytes -= t.localBytes() + t.undo.log.size()
	if t.older != nil {
		t.older.newer = t.newer
	}
	if t.newer != nil {
		t.newer.older = t.older
	} else {
		t.parent.newestChild = t.older
	}
	t.parent.children--
	i, _ := inst.tokenIndex(t.id)
	inst.tokens = without(inst.tokens, i)
	inst.spare = t
	*t = token{}
	return true
}

// without removes list[i], and closes the gap from the nearer end. The items of a large
// multi-instance end roughly in the order in which they began, so little has to be moved.
func without[T any](list []*T, i int) []*T {
	switch {
	case i == len(list)-1:
		list[i] = nil
		return list[:i]
	case len(list) <= fewTokens || i > len(list)/2:
		return slices.Delete(list, i, i+1)
	}
	copy(list[1:], list[:i])
	list[0] = nil
	return list[1:]
}

func (inst *Instance) addArrival(scope *token, flow *bpmn.Flow) {
	scope.children++
	scope.arrivals++
	a := arrival{scope: scope, flow: flow, isNew: true, since: inst.now}
	if inst.closings != nil {
		a.tokenContext = inst.closings.tokenContext
	}
	inst.arrivals = append(inst.arrivals, a)
}

func (a arrival) uncount() {
	a.scope.children--
	a.scope.arrivals--
}

func (inst *Instance) takeArrival() arrival {
	a := inst.arrivals[0]
	a.uncount()
	inst.touch(a.scope)
	if len(inst.arrivals) == 1 {
		inst.arrivals = inst.arrivals[:0] // Keeps the array for the next flow.
	} else {
		inst.arrivals = inst.arrivals[1:]
	}
	return a
}

// mustJoin reports whether the arrival has to wait at its target: a parallel gateway that still
// lacks a token on another flow, or a joining inclusive gateway.
func (a arrival) mustJoin() bool {
	if target := a.flow.Target; target.Kind != bpmn.ParallelGateway {
		return target.Kind == bpmn.InclusiveGateway && target.Entry != nil && a.flow != target.Entry
	}
	for _, flow := range a.flow.Target.Incoming {
		if flow != a.flow && a.scope.joined[flow.Index] == 0 {
			return true
		}
	}
	return false
}

// consumeJoined takes a token from each of the other flows into a parallel gateway.
func (a arrival) consumeJoined() {
	if a.flow.Target.Kind != bpmn.ParallelGateway {
		return
	}
	for _, flow := range a.flow.Target.Incoming {
		if flow != a.flow {
			a.scope.addJoined(flow.Index, -1)
		}
	}
}

func (t *token) addJoined(flow, count int) {
	if t.joined == nil {
		t.joined = map[int]int{}
	}
	t.children += count
	t.joined[flow] += count
	if t.joined[flow] == 0 {
		delete(t.joined, flow)
	}
}

// dateBeforeMove returns the date that the model gave the timer of an event subprocess in t. That is what its firing uses up.
func (t *token) dateBeforeMove(w *Wait) int64 {
	for _, d := range t.firedDates {
		if d.isOnlyMoved && d.id == w.element.ID {
			return d.dueAt
		}
	}
	return w.DueAt
}

// noteMovedDate folds what the scheduling of a timer means for dateBeforeMove.
func (t *token) noteMovedDate(e *event) {
	t.firedDates = slices.DeleteFunc(t.firedDates, func(d firedDate) bool { return d.isOnlyMoved && d.id == e.element.ID })
	if e.movedFrom() != 0 {
		t.firedDates = append(t.firedDates, firedDate{e.element.ID, e.movedFrom(), true})
	}
}
