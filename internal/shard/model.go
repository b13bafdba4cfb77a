package shard

import (
	"cmp"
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
)

// modelTable holds the process definitions and DMN files that the shard has logged. It owns
// tableModel.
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
// free until maxPaidWork has been charged for others.
//
// The invariant: whatever a replica has cached, an entry parses no model twice, and spends at most
// maxPaidWork on models that were paid for earlier, and as much on those that the leader has parsed for it.
//
// Reads are the affair of one replica. They watch ParseWork, and end their slice after a costly model.
type modelTable struct {
	*state

	cache *parsed.Cache
	// heads caches what is stored about each model, apart from its source.
	heads *lru.Cache[uint64, *record.Model]
	// used has the models of the entry that is being applied, and is empty between entries.
	used map[uint64]usedModel
	// payments are those of that entry.
	payments []payment
	// prepaid is the part of them for which the entry was not charged; see model_ahead.go.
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
	// maxPaidWork is about a second, and about 20 MB of XML.
	maxPaidWork = 100 * process.BatchWork
	// SliceParseWork is what a read, or a view's background work, may spend on parsing before it lets the log
	// go on. It can run over by the models of one instance.
	SliceParseWork = process.BatchWork / 2
	// headCacheBytes is enough for thousands of definitions, each of which takes headOverhead beyond its encoding.
	headCacheBytes, headOverhead = 2 << 20, 400
	// workPerByte estimates the memory of a parsed model from the work of parsing it.
	workPerByte = 2
)

func modelRow(key uint64, kind byte) rows.Key { return rows.In(tableModel).Number(key).Kind(kind) }

// A usedModel is what an entry has done with a model. It may have been paid for without being parsed, and the reverse.
type usedModel struct {
	parsed.Model
	paid bool
}

// A payment says what Meta.parse_work was after a model had been charged for.
type payment struct{ model, total uint64 }

// A model is a parsed process with the definition that it belongs to.
type model struct {
	*bpmn.Process
	definition *api.Definition
}

// A dmnFile is a DMN file that the shard has logged.
type dmnFile struct {
	*dmn.Graph
	versions []*api.Decision
}

// deployed returns the version of one of the file's decisions, or nil.
func (f *dmnFile) deployed(id string) *api.Decision {
	if at := slices.IndexFunc(f.versions, func(d *api.Decision) bool { return d.Id == id }); at >= 0 {
		return f.versions[at]
	}
	return nil
}

// install stores a model, unless the shard has it already.
func (mt *modelTable) install(m *record.Model) {
	key := cmp.Or(m.Definition.GetKey(), m.Requirements.GetKey())
	if mt.hasLogged(key) {
		return
	}
	byteWork := bpmn.ByteWork
	if m.Requirements != nil {
		byteWork = dmn.ByteWork
	}
	parseWork := max(m.ParseWork, int64(byteWork*len(m.Xml)))
	mt.meta.HasCostlyModel = mt.meta.HasCostlyModel || parseWork >= costlyParse
	mt.rows.Insert(modelRow(key, modelSource), m.Xml)
	mt.rows.Insert(modelRow(key, modelHead), mt.encode(&record.Model{
		Definition: m.Definition, Requirements: m.Requirements, Decisions: m.Decisions,
		XmlHash: xxhash.Sum64(m.Xml), ParseWork: parseWork,
	}))
}

// head returns a model without its source, or nil. It is not metered, because replicas differ in what they have cached.
func (mt *modelTable) head(key uint64) *record.Model {
	if head := mt.heads.Get(key); head != nil {
		return head
	}
	row := mt.rows.Unmetered.Get(modelRow(key, modelHead))
	head := rows.Parse[record.Model](row)
	if head != nil {
		mt.heads.Put(key, head, headOverhead+len(row))
	}
	return head
}

func (mt *modelTable) hasLogged(key uint64) bool { return mt.head(key) != nil }

// Definition returns a definition that the shard has logged. It parses nothing.
func (mt *modelTable) Definition(key uint64) *api.Definition { return mt.head(key).Definition }

// process pays for a definition that the shard has logged, and returns it.
func (mt *modelTable) process(key uint64) *model {
	mt.pay(key)
	return &model{mt.load(key).Process, mt.Definition(key)}
}

// dmnFile pays for a DMN file and returns it, or nil if the key is not that of a logged one.
func (mt *modelTable) dmnFile(key uint64) *dmnFile {
	mt.pay(key)
	if graph := mt.load(key).Graph; graph != nil {
		return &dmnFile{graph, mt.head(key).Decisions}
	}
	return nil
}

// lookUpProcess returns the process of a definition that the shard has logged, or nil. It does not pay,
// because only the replicas that have to load an instance call it. Whoever uses the instance pays.
func (mt *modelTable) lookUpProcess(key uint64) *bpmn.Process { return mt.load(key).Process }

// pay charges the entry for parsing a model, unless that has lately been paid for. Between entries it does nothing.
func (mt *modelTable) pay(key uint64) {
	if mt.notePayment(key) {
		mt.meter.ChargeWork(int(mt.head(key).ParseWork))
	}
}

// notePayment makes a model count as paid for, and reports whether it did not before.
func (mt *modelTable) notePayment(key uint64) bool {
	use := mt.used[key]
	if !mt.applying || use.paid || !mt.hasLogged(key) {
		return false
	}
	use.paid = true
	mt.used[key] = use
	if mt.isLatelyPaid(key) {
		return false
	}
	mt.meta.ParseWork += uint64(mt.head(key).ParseWork)
	mt.payments = append(mt.payments, payment{key, mt.meta.ParseWork})
	return true
}

func (mt *modelTable) isLatelyPaid(key uint64) bool {
	last := mt.rows.Get(modelRow(key, modelPayment))
	return last != nil && mt.meta.ParseWork-rows.Number(last) <= maxPaidWork
}

// save ends an entry. It writes the payments only now, because they may be made during a scan.
func (mt *modelTable) save() {
	for _, p := range mt.payments {
		mt.rows.Put(modelRow(p.model, modelPayment), rows.NumberValue(p.total))
	}
	mt.payments = mt.payments[:0]
	mt.prepaid = 0
	clear(mt.used)
}

// load returns a model from memory, or else parses it. An entry holds on to its models until it ends.
func (mt *modelTable) load(key uint64) parsed.Model {
	use := mt.used[key]
	if use.Model != (parsed.Model{}) {
		return use.Model
	}
	head := mt.head(key)
	if head == nil {
		return parsed.Model{}
	}
	m, ok := mt.cached(key, head)
	if !ok {
		m = mt.cache.Add(parsed.ID{Key: key, Hash: head.XmlHash}, mt.parse(key, head), int(head.ParseWork/workPerByte))
	}
	if mt.applying {
		mt.used[key] = usedModel{m, use.paid}
	}
	return m
}

func (mt *modelTable) cached(key uint64, head *record.Model) (_ parsed.Model, ok bool) {
	return mt.cache.Get(parsed.ID{Key: key, Hash: head.XmlHash}, int(head.ParseWork/workPerByte))
}

func (mt *modelTable) parse(key uint64, head *record.Model) parsed.Model {
	mt.parseWork += int(head.ParseWork)
	m, err := parseModel(head, mt.rows.Unmetered.Get(modelRow(key, modelSource)))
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
func (mt *modelTable) ForgetModels(unwanted func(key uint64) bool) { mt.cache.Forget(unwanted) }

// ParseWork returns what this replica has spent on parsing models, in the meter's units. Only the difference
// between two readings means anything, and only if no entry was applied between them.
func (mt *modelTable) ParseWork() int { return mt.parseWork }

// CachedModel is like Model, but returns nil if the process would have to be parsed.
func (mt *modelTable) CachedModel(definition uint64) *bpmn.Process {
	m, _ := mt.cached(definition, mt.head(definition))
	return m.Process
}

// Decision returns a decision in a DMN file that the shard has logged, and the type of its logic.
func (mt *modelTable) Decision(fileKey uint64, id string) (_ *api.Decision, logic string) {
	file := mt.dmnFile(fileKey)
	return file.deployed(id), file.Decision(id).Type()
}

// Model returns the process of a definition that the shard has logged.
func (mt *modelTable) Model(definition uint64) *bpmn.Process { return mt.processOf(definition) }

// newModels returns a table that parses into a cache, or into one of its own if that is nil. It stays valid when the state is reloaded.
func newModels(s *state, cache *parsed.Cache) *modelTable {
	mt := &modelTable{state: s, cache: cmp.Or(cache, parsed.NewCache(0)), heads: lru.New[uint64, *record.Model](headCacheBytes), used: map[uint64]usedModel{}}
	mt.processOf = mt.lookUpProcess
	return mt
}
