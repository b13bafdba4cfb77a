package instances

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/model/parsed"
	"github.com/millrace-io/millrace/internal/platform/lru"
	"github.com/millrace-io/millrace/internal/process"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
	"github.com/millrace-io/millrace/internal/shard/rows"
	"github.com/millrace-io/millrace/internal/shard/state"
)

// Models holds the process definitions and DMN files that the shard has logged. It owns
// rows.TableModel.
//
// A shard never reads the catalog, because its replicas' nodes may each have a different version of
// it. A command that needs a model is refused with Result.NeedsModel until the leader has logged that
// model. A model never changes, so it can be cached in parsed form.
//
// The problem: parsing a model can cost as much as thousands of steps, so the meter has to see it. But
// replicas differ in what they have cached, and must all be charged the same. A charge in every entry
// would be the same, and would slow a large model down although it is parsed only once.
//
// So the charges follow a cache that exists only in the rows. A model is paid for at its first use, and is then
// free until MaxPaidWork has been charged for others.
//
// The invariant: whatever a replica has cached, an entry parses no model twice, and spends at most
// MaxPaidWork on models that were paid for earlier, and as much on those that the leader has parsed for it.
//
// Reads are the affair of one replica. They watch ParseWork, and end their slice after a costly model.
type Models struct {
	*state.State
	segments *Segments

	Cache *parsed.Cache
	// heads caches what is stored about each model, apart from its source.
	heads *lru.Cache[uint64, *record.Model]
	// used has the models of the entry that is being applied, and is empty between entries.
	used map[uint64]usedModel
	// payments are those of that entry.
	payments []payment
	// prepaid is the part of them for which the entry was not charged; see model.go.
	prepaid int
	// parseWork is what this replica has in fact spent on parsing.
	parseWork int
	// processOf is given to every instance as its Models. It is made once, to save an allocation for each.
	processOf func(definition uint64) *bpmn.Process
}

// The kinds of row that a model has.
const (
	modelHead    = 'h' // → a record.Model without its source
	modelSource  = 's' // → its XML
	modelPayment = 'p' // → Meta.parse_work after the model was last charged for
)

const (
	// MaxPaidWork is about a second, and about 20 MB of XML.
	MaxPaidWork = 100 * process.BatchWork
	// SliceParseWork is what a read, or a view's background work, may spend on parsing before it lets the log
	// go on. It can run over by the models of one instance.
	SliceParseWork = process.BatchWork / 2
	// headCacheBytes is enough for thousands of definitions, each of which takes headOverhead beyond its encoding.
	headCacheBytes, headOverhead = 2 << 20, 400
	// workPerByte estimates the memory of a parsed model from the work of parsing it.
	workPerByte = 2
)

func modelRow(key uint64, kind byte) rows.Key { return rows.In(rows.TableModel).Number(key).Kind(kind) }

// A usedModel is what an entry has done with a model. It may have been paid for without being parsed, and the reverse.
type usedModel struct {
	parsed.Model
	paid bool
}

// A payment says what Meta.parse_work was after a model had been charged for.
type payment struct{ model, total uint64 }

// A Model is a parsed process with the definition that it belongs to.
type Model struct {
	*bpmn.Process
	Definition *api.Definition
}

// A dmnFile is a DMN file that the shard has logged.
type dmnFile struct {
	*dmn.Graph
	versions []*api.Decision
}

// Deployed returns the version of one of the file's decisions, or nil.
func (f *dmnFile) Deployed(id string) *api.Decision {
	if at := slices.IndexFunc(f.versions, func(d *api.Decision) bool { return api.Bare(d.Id) == api.Bare(id) }); at >= 0 {
		return f.versions[at]
	}
	return nil
}

// Install stores a model, unless the shard has it already.
func (mt *Models) Install(m *record.Model) {
	key := cmp.Or(m.Definition.GetKey(), m.Requirements.GetKey())
	if mt.HasLogged(key) {
		return
	}
	byteWork := bpmn.ByteWork
	if m.Requirements != nil {
		byteWork = dmn.ByteWork
	}
	parseWork := max(m.ParseWork, int64(byteWork*len(m.Xml)))
	mt.Meta.HasCostlyModel = mt.Meta.HasCostlyModel || parseWork >= CostlyParse
	mt.Rows.Insert(modelRow(key, modelSource), m.Xml)
	mt.Rows.Insert(modelRow(key, modelHead), mt.Encode(&record.Model{
		Definition: m.Definition, Requirements: m.Requirements, Decisions: m.Decisions,
		XmlHash: xxhash.Sum64(m.Xml), ParseWork: parseWork,
	}))
}

// Head returns a model without its source, or nil. It is not metered, because replicas differ in what they have cached.
func (mt *Models) Head(key uint64) *record.Model {
	if head := mt.heads.Get(key); head != nil {
		return head
	}
	row := mt.Rows.Unmetered.Get(modelRow(key, modelHead))
	head := rows.Parse[record.Model](row)
	if head != nil {
		mt.heads.Put(key, head, headOverhead+len(row))
	}
	return head
}

func (mt *Models) HasLogged(key uint64) bool { return mt.Head(key) != nil }

// Definition returns a definition that the shard has logged. It parses nothing.
func (mt *Models) Definition(key uint64) *api.Definition { return mt.Head(key).Definition }

// Process pays for a definition that the shard has logged, and returns it.
func (mt *Models) Process(key uint64) *Model {
	mt.Pay(key)
	return &Model{mt.load(key).Process, mt.Definition(key)}
}

// DmnFile pays for a DMN file and returns it, or nil if the key is not that of a logged one.
func (mt *Models) DmnFile(key uint64) *dmnFile {
	mt.Pay(key)
	if graph := mt.load(key).Graph; graph != nil {
		return &dmnFile{graph, mt.Head(key).Decisions}
	}
	return nil
}

// lookUpProcess returns the process of a definition that the shard has logged, or nil. It does not pay,
// because only the replicas that have to load an instance call it. Whoever uses the instance pays.
func (mt *Models) lookUpProcess(key uint64) *bpmn.Process { return mt.load(key).Process }

// Pay charges the entry for parsing a model, unless that has lately been paid for. Between entries it does nothing.
func (mt *Models) Pay(key uint64) {
	if mt.notePayment(key) {
		mt.Meter.ChargeWork(int(mt.Head(key).ParseWork))
	}
}

// notePayment makes a model count as paid for, and reports whether it did not before.
func (mt *Models) notePayment(key uint64) bool {
	use := mt.used[key]
	if !mt.Applying || use.paid || !mt.HasLogged(key) {
		return false
	}
	use.paid = true
	mt.used[key] = use
	if mt.isLatelyPaid(key) {
		return false
	}
	mt.Meta.ParseWork += uint64(mt.Head(key).ParseWork)
	mt.payments = append(mt.payments, payment{key, mt.Meta.ParseWork})
	return true
}

func (mt *Models) isLatelyPaid(key uint64) bool {
	last := mt.Rows.Get(modelRow(key, modelPayment))
	return last != nil && mt.Meta.ParseWork-rows.Number(last) <= MaxPaidWork
}

// Save ends an entry. It writes the payments only now, because they may be made during a scan.
func (mt *Models) Save() {
	for _, p := range mt.payments {
		mt.Rows.Put(modelRow(p.model, modelPayment), rows.NumberValue(p.total))
	}
	mt.payments = mt.payments[:0]
	mt.prepaid = 0
	clear(mt.used)
}

// load returns a model from memory, or else parses it. An entry holds on to its models until it ends.
func (mt *Models) load(key uint64) parsed.Model {
	use := mt.used[key]
	if use.Model != (parsed.Model{}) {
		return use.Model
	}
	head := mt.Head(key)
	if head == nil {
		return parsed.Model{}
	}
	m, ok := mt.cached(key, head)
	if !ok {
		m = mt.Cache.Add(parsed.ID{Key: key, Hash: head.XmlHash}, mt.parse(key, head), int(head.ParseWork/workPerByte))
	}
	if mt.Applying {
		mt.used[key] = usedModel{m, use.paid}
	}
	return m
}

func (mt *Models) cached(key uint64, head *record.Model) (_ parsed.Model, ok bool) {
	return mt.Cache.Get(parsed.ID{Key: key, Hash: head.XmlHash}, int(head.ParseWork/workPerByte))
}

func (mt *Models) parse(key uint64, head *record.Model) parsed.Model {
	mt.parseWork += int(head.ParseWork)
	m, err := parseModel(head, mt.Rows.Unmetered.Get(modelRow(key, modelSource)))
	rows.Check(err)
	return m
}

func parseModel(head *record.Model, source []byte) (m parsed.Model, err error) {
	if d := head.Definition; d != nil {
		m.Process, err = bpmn.ParseProcess(d.ResourceName, d.ProcessId, source)
	} else {
		m.Graph, err = dmn.Parse(head.Requirements.ResourceName, source)
	}
	return m, err
}

// ForgetModels drops from memory the models for which unwanted reports true.
func (mt *Models) ForgetModels(unwanted func(key uint64) bool) { mt.Cache.Forget(unwanted) }

// ParseWork returns what this replica has spent on parsing models, in the meter's units. Only the difference
// between two readings means anything, and only if no entry was applied between them.
func (mt *Models) ParseWork() int { return mt.parseWork }

// CachedModel is like Model, but returns nil if the process would have to be parsed.
func (mt *Models) CachedModel(definition uint64) *bpmn.Process {
	m, _ := mt.cached(definition, mt.Head(definition))
	return m.Process
}

// Decision returns a decision in a DMN file that the shard has logged, and the type of its logic.
func (mt *Models) Decision(fileKey uint64, id string) (_ *api.Decision, logic string) {
	file := mt.DmnFile(fileKey)
	return file.Deployed(id), file.Decision(id).Type()
}

// Model returns the process of a definition that the shard has logged.
func (mt *Models) Model(definition uint64) *bpmn.Process { return mt.processOf(definition) }

// NewModels returns a table with a cache of its own. It stays valid when the state is reloaded.
func NewModels(s *state.State) *Models {
	mt := &Models{State: s, Cache: parsed.NewCache(0), heads: lru.New[uint64, *record.Model](headCacheBytes), used: map[uint64]usedModel{}}
	mt.processOf = mt.lookUpProcess
	return mt
}

// This is the part of Models that keeps commands from parsing on the apply loop.
//
// The problem: a parse cannot be divided, and can take half a second. Where more models are in use than
// stay paid for, each batch would hold up all other requests for so long.
//
// The invariant: where a batch stops, and what it is charged, follows from the rows and the log, and never from a cache.
//
// The steps:
//
//  1. A batch with Work.leaves_parsing stops before it needs a costly model that is not paid for. Its result names the model.
//  2. The leader parses it on another loop, and meanwhile proposes no batches for that flow.
//  3. The next batch has the model in Work.parsed, which pays for it without a charge. An entry does that for at
//     most MaxPaidWork, because a replica that replays it has to parse after all.
//
// A request or an envelope stops likewise, before it has done anything, at the model that it starts or that its
// instance has. The leader logs it again with Command.parsed.

// CostlyParse is the work from which a model is parsed off the apply loop.
const CostlyParse = process.BatchWork

// LeavingParsing runs f, and returns the model at which it has stopped, or zero. It stops only if leaves is set.
func (mt *Models) LeavingParsing(leaves bool, f func()) (unparsed uint64) {
	outer := mt.Ahead
	// Until so much has been paid, every model that an instance has used is still free.
	mt.Ahead = state.ParsingAhead{Leaves: leaves && mt.Meta.HasCostlyModel && mt.Meta.ParseWork > MaxPaidWork}
	f()
	unparsed = mt.Ahead.StoppedAt
	mt.Ahead = outer
	return unparsed
}

// StopsAt reports whether the running batch must end before it uses a definition. SliceSpent then says so too.
// Ask only where there is work for that definition, or batches could take turns at parsing and never reach any.
func (mt *Models) StopsAt(definition uint64) bool {
	if !mt.Ahead.Leaves || !mt.isCostly(definition) || mt.used[definition].paid || mt.isLatelyPaid(definition) {
		return false
	}
	mt.Ahead.StoppedAt = definition
	return true
}

// StopsAtInstance is StopsAt for the definition with which an instance's replay begins. It does not load the instance.
func (mt *Models) StopsAtInstance(key uint64) bool {
	return mt.Ahead.Leaves && mt.StopsAt(mt.definitionOf(key))
}

// definitionOf returns zero if the key is not that of an instance.
func (mt *Models) definitionOf(key uint64) uint64 {
	definition, _ := binary.Uvarint(mt.segments.row(key))
	return definition
}

func (mt *Models) isCostly(key uint64) bool { return mt.Head(key).GetParseWork() >= CostlyParse }

// Prepay pays for a model that the leader has parsed.
func (mt *Models) Prepay(definition uint64) {
	if work := int(mt.Head(definition).GetParseWork()); mt.prepaid+work <= MaxPaidWork && mt.notePayment(definition) {
		mt.prepaid += work
	}
}

// CostOfParse returns the work of parsing a definition that the shard has logged.
func (mt *Models) CostOfParse(definition uint64) int { return int(mt.Head(definition).ParseWork) }

// PrepareParse returns a function that brings such a definition into memory, and is safe on any goroutine.
// The model stays there for as long as that function's result is kept.
func (mt *Models) PrepareParse(definition uint64) func() parsed.Model {
	head := mt.Head(definition)
	if m, ok := mt.cached(definition, head); ok {
		return func() parsed.Model { return m }
	}
	cache := mt.Cache
	id := parsed.ID{Key: definition, Hash: head.XmlHash}
	size := int(head.ParseWork / workPerByte)
	source := bytes.Clone(mt.Rows.Unmetered.Get(modelRow(definition, modelSource)))
	return func() parsed.Model {
		if m, ok := cache.Get(id, size); ok {
			return m // Another shard has parsed it meanwhile.
		}
		m, err := parseModel(head, source)
		if err != nil {
			return m // The apply loop will find that too, and knows what to do.
		}
		return cache.Add(id, m, size)
	}
}
