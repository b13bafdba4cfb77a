package process

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// Snapshot encodes the whole state in one piece. Equal states give equal bytes, however they were reached.
func (inst *Instance) Snapshot() []byte {
	inst.loadAll()
	return inst.appendState(make([]byte, 0, inst.Size()), inst.tokens, inst.waits, nil)
}

// appendState appends the state with some of its tokens and waits. pages is nil for a snapshot.
func (inst *Instance) appendState(b []byte, tokens []*token, waits []*Wait, pages *pageWriter) []byte {
	b = appendNumbers(b, formatVersion, inst.DefinitionKey, inst.Version, uint64(inst.State),
		uint64(inst.StartedAt), uint64(inst.EndedAt), inst.lastKey^inst.Key, inst.stickyFlags())
	b = appendBytes(b, inst.options.encode())
	b = appendBytes(appendBytes(appendBytes(b, inst.BusinessID), inst.StartMessage), inst.StartCorrelationKey)
	b = inst.root.appendScope(b, pages)

	b = appendTokensAndWaits(b, tokens, waits, pages)
	b = appendNumbers(b, uint64(len(inst.arrivals)))
	for _, a := range inst.arrivals {
		b = appendNumbers(b, a.scope.id, uint64(a.flow.Index))
	}
	b = appendNumbers(b, uint64(len(inst.inbox)))
	for _, name := range slices.Sorted(maps.Keys(inst.inbox)) {
		b = appendNumbers(appendBytes(b, name), uint64(len(inst.inbox[name])))
		for _, l := range inst.inbox[name] {
			b = appendNumbers(appendBytes(appendNumbers(b, l.version), l.variables), uint64(l.expiresAt))
		}
	}
	b = inst.root.appendRest(b, inst.migrations, pages)
	for _, t := range tokens {
		b = t.appendRest(b, nil, pages)
	}
	if !inst.backlog.empty() {
		b = inst.backlog.append(appendNumbers(b, backlogMark))
	}
	if inst.leaving != 0 {
		b = appendNumbers(b, leavingMark, inst.leaving)
	}
	if inst.stuckCalls != 0 {
		b = appendNumbers(b, stuckCallsMark, inst.stuckCalls)
	}
	if inst.Awaits(TurnWait) {
		b = appendNumbers(b, turnsMark, uint64(inst.Count(TurnWait)))
		for _, task := range slices.SortedFunc(maps.Keys(inst.turns), byIndex) {
			b = appendNumbers(b, taskTurnsMark, uint64(task.Index), uint64(inst.turns[task]))
		}
	}
	if inst.notes != 0 {
		b = appendNumbers(b, notesMark, inst.notes)
	}
	for _, id := range inst.resuming {
		b = appendNumbers(b, resumingMark, id)
	}
	if inst.Suspended() || inst.resumedAt != 0 {
		b = appendNumbers(b, suspensionMark, uint64(inst.suspension.since), uint64(inst.resumedAt))
	}
	if s := inst.suspension; s.isShared || len(s.holdBefore) > 0 || inst.Awaits(ResumptionWait) {
		b = appendBytes(appendNumbers(b, heldMark, uint64(inst.Count(ResumptionWait)), bit(s.isShared)), encodeIDs(s.holdBefore))
	}
	if c := inst.Caller; c.Instance != 0 {
		b = appendNumbers(b, callerMark, c.Instance, c.Wait, c.Element, uint64(c.Depth), c.flags(), c.Top.Instance, c.Top.Wait)
	}
	if c := inst.Caller; c.CallTree != 0 {
		b = appendBytes(appendNumbers(b, callTreeMark, c.CallTree), c.Path)
	}
	return b
}

func appendTokensAndWaits(b []byte, tokens []*token, waits []*Wait, pages *pageWriter) []byte {
	b = appendNumbers(b, uint64(len(tokens)))
	for _, t := range tokens {
		b = t.append(b, pages)
	}
	b = appendNumbers(b, uint64(len(waits)))
	for _, w := range waits {
		b = appendNumbers(b, w.ID, w.token.id, uint64(w.element.Index), uint64(w.Kind), bit(w.Pending), uint64(w.OpenedAt), uint64(w.DueAt), w.Key)
		b = appendBytes(appendBytes(b, w.Name), w.CorrelationKey)
		if w.Kind == ConditionWait {
			b = appendNumbers(b, bit(w.deferred)+bit(w.wasMet)+4*bit(w.endsScope), 0)
		}
		if w.Kind == ChildWait {
			b = appendNumbers(b, w.Child, callHasDeadline*bit(w.CallHasDeadline)|callInCallTree*bit(w.InCallTree)|callIsStuck*bit(w.ChildHasIncident))
		}
	}
	return b
}

// These take the place of a token's ID before the rarely used parts of an instance's state.
const (
	callerMark = math.MaxUint64 - iota
	suspensionMark
	backlogMark
	outOfOrderMark
	notesMark
	resumingMark
	callTreeMark
	leavingMark
	stuckCallsMark
	turnsMark
	firedDateMark
	formerScopeMark
	shadowingMark
	taskTurnsMark
	_
	droppedMark
	_ // undoLogMark
	movedDateMark
	heldMark
	jobTermsMark
	formerInputsMark
	releasedMark
)

// appendRest appends the rarely used parts of a token's state, or nothing if it has none.
func (t *token) appendRest(b []byte, migrations []migration, pages *pageWriter) []byte {
	b = t.appendFormerInputs(t.appendJobTerms(t.appendShadowing(t.appendDropped(t.appendUndoLog(b, pages)))))
	for _, d := range t.firedDates {
		mark := uint64(firedDateMark)
		if d.isOnlyMoved {
			mark = movedDateMark
		}
		b = appendNumbers(appendBytes(appendNumbers(b, mark, t.id), d.id), uint64(d.dueAt))
	}
	if t.releasedBy != 0 {
		b = appendNumbers(b, releasedMark, t.id, t.releasedBy)
	}
	leaving := t.incident != nil && t.incident.leaving
	if !leaving && !t.interrupted && !t.unused && t.listeners.stage == noListeners && t.item == 0 && t.loop == nil && len(t.undo.counted)+len(migrations) == 0 && t.termination == (termination{}) {
		return b
	}
	b = appendNumbers(b, t.id, bit(leaving), bit(t.interrupted)|bit(t.unused)<<1, uint64(t.listeners.stage), uint64(t.listeners.done))
	b = appendNumbers(b, bit(t.termination.begun), t.termination.sequel, uint64(t.termination.awaited))
	b = appendNumbers(b, uint64(t.item), uint64(len(t.undo.counted)))
	for _, u := range t.undo.counted {
		b = appendNumbers(b, uint64(u.activity.Index), uint64(u.count))
	}
	b = appendNumbers(b, uint64(len(migrations)))
	for _, m := range migrations {
		b = appendNumbers(b, m.version, m.from)
	}
	b = appendNumbers(b, bit(t.loop != nil))
	if t.loop != nil && pages != nil {
		b = pages.appendLoop(b, t)
	} else if t.loop != nil {
		l := t.loop
		l.loadResults()
		b = appendNumbers(appendBytes(b, l.allItems()), uint64(l.total), uint64(l.begun), uint64(l.completed), uint64(len(l.results)))
		for _, result := range l.results {
			b = appendBytes(b, result)
		}
	}
	return t.appendFormerScopes(b)
}

func (t *token) appendScope(b []byte, pages *pageWriter) []byte {
	if pages == nil {
		b = appendBytes(b, t.variables.document())
	} else {
		b = pages.appendScope(b, t)
	}
	b = appendNumbers(b, uint64(len(t.joined)))
	for _, flow := range slices.Sorted(maps.Keys(t.joined)) {
		b = appendNumbers(b, uint64(flow), uint64(t.joined[flow]))
	}
	return b
}

func (t *token) append(b []byte, pages *pageWriter) []byte {
	b = appendNumbers(b, t.id, pages.parentID(t), uint64(t.element.Index), t.key, bit(t.finished), t.postponedAt)
	b = appendBytes(t.appendScope(b, pages), t.pendingResult)
	b = appendBytes(appendBytes(b, t.unmapped), t.resultNames)
	b = appendNumbers(b, t.job.key)
	if t.job.key != 0 {
		b = appendNumbers(appendBytes(b, t.job.kind), uint64(t.job.retries), t.job.created, t.job.updated, t.job.failed, t.job.threw)
	}
	b = appendNumbers(b, bit(t.incident != nil))
	if t.incident != nil {
		b = appendNumbers(b, t.incident.key, uint64(t.incident.raisedAt))
		b = appendBytes(appendBytes(b, t.incident.kind), t.incident.message)
	}
	if t.element.UserTask != nil {
		b = appendBytes(b, t.task)
	}
	return b
}

// Restore undoes Snapshot, given the model that the instance had then.
func Restore(key uint64, model *bpmn.Process, snapshot []byte) (*Instance, error) {
	r := restorer{reader: reader{data: snapshot}, inst: New(key, model)}
	r.instance()
	if r.failed {
		return nil, fmt.Errorf("snapshot of instance %d: %w", key, errCorrupt)
	}
	return r.inst, nil
}

// instance undoes appendState.
func (r *restorer) instance() {
	inst := r.inst
	if r.uint() != formatVersion {
		r.fail()
	}
	inst.DefinitionKey = r.uint()
	inst.Version = r.uint()
	inst.State = api.State(r.below(int(api.State_TERMINATED) + 1))
	inst.StartedAt = int64(r.uint())
	inst.EndedAt = int64(r.uint())
	inst.lastKey = r.uint() ^ inst.Key
	inst.setStickyFlags(r.uint())
	if options := r.bytes(); options != nil && !inst.applyStartOptions(options) {
		r.fail()
	}
	inst.BusinessID = r.string()
	inst.StartMessage = r.string()
	inst.StartCorrelationKey = r.string()
	r.scope(&inst.root, toInstance)
	r.repeat(r.token)
	r.repeat(r.wait)
	r.repeat(r.arrival)
	r.repeat(r.inbox)
	r.rests()
	for _, t := range inst.tokens {
		if t.job.key != 0 && t.element.Job == nil && !t.hasListenerJob() {
			r.fail()
		}
	}
}

func (r *restorer) rests() {
	for r.more() {
		switch id := r.uint(); id {
		case undoLogMark:
			r.undoLog()
		case formerScopeMark:
			r.formerScope()
		case shadowingMark:
			r.shadowing()
		case formerInputsMark:
			r.formerInputs()
		case releasedMark:
			t := r.knownToken()
			t.releasedBy = r.uint()
		case jobTermsMark:
			r.jobTerms()
		case droppedMark:
			r.dropped()
		case firedDateMark:
			r.firedDate(false)
		case movedDateMark:
			r.firedDate(true)
		case suspensionMark:
			r.inst.suspension.since = int64(r.uint())
			r.inst.resumedAt = int64(r.uint())
		case heldMark:
			r.inst.waiting[ResumptionWait] = r.below(math.MaxInt)
			r.inst.suspension.isShared = r.uint() != 0
			r.inst.suspension.holdBefore = decodeIDs(r.string())
		case backlogMark:
			r.backlog()
		case outOfOrderMark:
			r.skip(1)
		case leavingMark:
			r.inst.leaving = r.uint()
		case stuckCallsMark:
			r.inst.stuckCalls = r.uint()
		case turnsMark:
			r.inst.waiting[TurnWait] = int(r.uint())
		case taskTurnsMark:
			r.inst.setTurns(r.element(), r.below(math.MaxInt))
		case notesMark:
			r.inst.notes = r.uint()
		case resumingMark:
			r.inst.resuming = append(r.inst.resuming, r.uint())
		case callerMark:
			r.inst.Caller = Caller{Instance: r.uint(), Wait: r.uint(), Element: r.uint(), Depth: uint32(r.uint())}
			r.inst.Caller.setFlags(r.uint())
			r.inst.Caller.Top = CallID{r.uint(), r.uint()}
		case callTreeMark:
			r.inst.Caller.CallTree = r.uint()
			r.inst.Caller.Path = r.string()
		default:
			r.rest(r.tokenWithID(id))
		}
	}
}

// A restorer builds the state with the fold's own operations, so counts and
// sizes need not be stored.
type restorer struct {
	reader
	inst *Instance
	// paging is nil for a snapshot.
	paging *paging
}

func (r *restorer) repeat(read func()) {
	for n := r.uint(); n > 0 && !r.failed; n-- {
		read()
	}
}

func (r *restorer) element() *bpmn.Element {
	return r.inst.Model.Elements[r.below(len(r.inst.Model.Elements))]
}

func (r *restorer) knownToken() *token { return r.tokenWithID(r.uint()) }

func (r *restorer) tokenWithID(id uint64) *token {
	if t := r.inst.token(id); t != nil {
		return t
	}
	r.fail()
	return &r.inst.root
}

func (r *restorer) scope(t *token, to destination) {
	if r.paging == nil {
		r.inst.put(t, to, r.bytes())
	} else {
		r.pagedScope(t, to)
	}
	r.repeat(func() { t.addJoined(r.below(len(r.inst.Model.Flows)), r.below(math.MaxInt)) })
}

func (r *restorer) token() {
	id := r.uint()
	parent := r.knownToken()
	t := r.inst.addToken(id, r.element(), parent)
	t.startedAt = 0
	t.key = r.uint()
	t.finished = r.uint() != 0
	t.postponedAt = r.uint()
	r.scope(t, toLocals)
	r.inst.put(t, toPendingResult, r.bytes())
	r.inst.setUnmapped(t, r.string())
	t.resultNames = r.bytes()
	t.job.key = r.uint()
	if t.job.key != 0 {
		t.job.kind = r.string()
		t.job.retries = int32(r.uint())
		t.job.created = r.uint()
		t.job.updated = r.uint()
		t.job.failed = r.uint()
		t.job.threw = r.uint()
	}
	if r.uint() != 0 {
		r.inst.setIncident(t, &incident{key: r.uint(), raisedAt: int64(r.uint()), failure: failure{r.string(), r.string()}})
	}
	if t.element.UserTask != nil {
		r.inst.setTask(t, r.string())
	}
}

func (r *restorer) firedDate(isOnlyMoved bool) {
	t := r.tokenWithID(r.uint())
	t.firedDates = append(t.firedDates, firedDate{r.string(), int64(r.uint()), isOnlyMoved})
}

func (r *restorer) rest(t *token) {
	if r.uint() != 0 && t.incident != nil {
		t.incident.leaving = true
	}
	flags := r.uint()
	t.interrupted = flags&1 != 0
	t.unused = flags&2 != 0
	t.listeners = listenerProgress{stage(r.below(int(stageCount))), uint8(r.below(math.MaxUint8 + 1))}
	t.termination = termination{begun: r.uint() != 0, sequel: r.uint(), awaited: int32(r.below(math.MaxInt32))}
	t.item = int32(r.below(maxItems + 1))
	r.repeat(func() {
		activity := r.element()
		t.undo.add(undoable{activity: activity, count: r.below(math.MaxInt)})
		if activity.Undo == nil {
			r.fail()
		}
	})
	r.repeat(func() { r.inst.migrations = append(r.inst.migrations, migration{r.uint(), r.uint()}) })
	if r.uint() == 0 {
		return
	}
	l := &loop{items: r.bytes(), total: r.below(maxItems + 1), begun: r.below(maxItems + 1), completed: r.below(maxItems + 1)}
	t.loop = l
	r.inst.localBytes = r.inst.localBytes + l.size()
	if r.paging == nil {
		r.repeat(func() { r.inst.collect(l, len(l.results)+1, r.bytes()) })
	} else {
		r.pagedLoop(t)
	}
	if t.element.Loop == nil {
		r.fail()
	}
}

func (r *restorer) wait() {
	w := &Wait{
		ID: r.uint(), token: r.knownToken(), element: r.element(), Kind: WaitKind(r.below(len(waitKindNames))), Pending: r.uint() != 0,
		OpenedAt: int64(r.uint()), DueAt: int64(r.uint()), Key: r.uint(), Name: r.string(), CorrelationKey: r.string(),
	}
	if w.Kind == ConditionWait {
		owed := r.uint()
		w.deferred = owed > 0
		w.wasMet = owed&2 != 0
		w.endsScope = owed&4 != 0
		r.skip(1)
	}
	if w.Kind == ChildWait {
		w.Child = r.uint()
		w.setCallFlags(r.uint())
	}
	r.inst.addWait(w)
}

func (r *restorer) arrival() {
	scope := r.knownToken()
	flow := r.below(len(r.inst.Model.Flows))
	if !r.failed {
		r.inst.addArrival(scope, r.inst.Model.Flows[flow])
	}
}

func (r *restorer) inbox() {
	name := r.string()
	r.repeat(func() { r.inst.addToInbox(name, inboxMessage{r.uint(), r.bytes(), int64(r.uint())}) })
}

func (t *token) appendShadowing(b []byte) []byte {
	o := t.shadowing
	if o == nil && !t.pendingIsCopy {
		return b
	}
	b = appendNumbers(b, shadowingMark, t.id, bit(t.pendingIsCopy), bit(o != nil))
	if o == nil {
		return b
	}
	b = appendNumbers(appendBytes(b, o.values), o.since, uint64(len(o.hidden)))
	for _, name := range slices.Sorted(maps.Keys(o.hidden)) {
		b = appendNumbers(appendBytes(b, name), o.hidden[name].writtenAt, bit(o.hidden[name].isHidden))
	}
	return b
}

func (r *restorer) shadowing() {
	t := r.knownToken()
	t.pendingIsCopy = r.uint() != 0
	if r.uint() == 0 {
		return
	}
	o := t.ensureShadowing()
	o.values = r.bytes()
	o.since = r.uint()
	r.inst.localBytes += o.size()
	r.repeat(func() {
		name := r.string()
		o.hidden[name] = hiddenVariable{r.uint(), r.uint() != 0}
	})
}

// undoLogMark takes the place of a token's ID in a snapshot, before the ID of a token and its log.
const undoLogMark = math.MaxUint64 - 16

// appendUndoLog appends nothing unless t has a log. pages is nil for a snapshot.
func (t *token) appendUndoLog(b []byte, pages *pageWriter) []byte {
	l := t.undo.log
	if l.size() == 0 {
		return b
	}
	records := l.all()
	if pages != nil {
		l.moveToBlobs(pages)
		records = slices.Values(l.records)
	}
	return appendBytes(appendNumbers(b, undoLogMark, t.id, uint64(l.bytes)), encodeUndoRecords(records))
}

// moveToBlobs leaves only a short run of records outside blobs, at the end.
func (l *undoLog) moveToBlobs(pages *pageWriter) {
	var moved []undoRecord
	var from, size int
	moveBefore := func(end int) {
		if from < end {
			moved = append(moved, undoRecord{blob: pages.newBlob(encodeUndoRecords(slices.Values(l.records[from:end])))})
		}
		from = end
		size = 0
	}
	for i, u := range l.records {
		size += u.size()
		if u.blob != nil {
			moveBefore(i)
			moved = append(moved, u)
			from++
		} else if size >= pages.limits.Bytes {
			moveBefore(i + 1)
		}
	}
	l.records = append(moved, l.records[from:]...)
}

// appendBlobs appends the keys of the rows that the log owns. l may be nil.
func (l *undoLog) appendBlobs(keys []PageKey) []PageKey {
	for i := 0; l != nil && i < len(l.records); i++ {
		if b := l.records[i].blob; b != nil {
			keys = append(keys, b.key)
		}
	}
	return keys
}

func encodeUndoRecords(records iter.Seq[undoRecord]) (b []byte) {
	for u := range records {
		b = appendNumbers(b, bit(u.blob != nil))
		if u.blob != nil {
			b = u.blob.append(b)
		} else {
			b = appendNumbers(appendBytes(b, u.variables), uint64(u.activity), uint64(u.count))
		}
	}
	return b
}

func (r *restorer) undoRecords() (records []undoRecord) {
	for r.more() {
		if r.uint() != 0 {
			records = append(records, undoRecord{blob: r.blob()})
		} else {
			records = append(records, undoRecord{variables: r.bytes(), activity: r.below(math.MaxInt), count: r.below(math.MaxInt)})
		}
	}
	return records
}

func undoRecordsIn(b *blob) []undoRecord {
	r := restorer{reader: reader{data: b.load()}}
	return r.undoRecords()
}

// undoLog undoes token.appendUndoLog, after the mark.
func (r *restorer) undoLog() {
	t := r.knownToken()
	l := &undoLog{bytes: r.below(math.MaxInt)}
	inner := restorer{reader: reader{data: r.bytes()}, paging: r.paging}
	l.records = inner.undoRecords()
	isUnsound := func(u undoRecord) bool { return u.blob != nil && r.paging == nil || !u.fits(r.inst.Model) }
	if inner.failed || slices.ContainsFunc(l.records, isUnsound) {
		r.fail()
	}
	t.undo.log = l
	r.inst.localBytes += l.bytes
}

// appendFormerScopes must follow the token's counted completions in a snapshot.
func (t *token) appendFormerScopes(b []byte) []byte {
	for i, u := range t.undo.counted {
		for _, scope := range u.formerScopes {
			b = appendNumbers(b, formerScopeMark, t.id, uint64(i), uint64(scope.count), uint64(len(scope.variables)))
			for _, doc := range scope.variables {
				b = appendBytes(b, doc)
			}
		}
	}
	return b
}

func (r *restorer) formerScope() {
	counted := r.knownToken().undo.counted
	i := r.below(len(counted))
	scope := formerScope{count: r.below(math.MaxInt)}
	r.repeat(func() { scope.variables = append(scope.variables, r.bytes()) })
	if !r.failed {
		counted[i].formerScopes = append(counted[i].formerScopes, scope)
	}
}

func (t *token) appendDropped(b []byte) []byte {
	if t.undo.dropped == nil {
		return b
	}
	return appendBytes(appendNumbers(b, droppedMark, t.id), encodeUndoRecords(t.undo.dropped.all()))
}

func (r *restorer) dropped() {
	t := r.knownToken()
	t.undo.dropped = decodeDropped(r.inst.Model, r.bytes())
	if t.undo.dropped == nil {
		r.fail()
	}
}
