package view

import (
	"bytes"
	"math"
	"time"

	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/hourly"
)

// A StatisticsRead adds up hours in steps, oldest first, between which the statistics may change. Only the newest
// hour can gain runs, and the last step reads that. So the answer is as of that step.
type StatisticsRead struct {
	stepMeter
	view  *View
	req   *api.Count
	query *api.StatisticsQuery
	// The hours from next through last are yet to be read.
	next, last uint32
	// definitions has those that have been met, with nil for one that the query does not select.
	definitions map[uint64]*selectedDefinition
	answer      *api.Statistics
	decoded     api.Runs
}

// A selectedDefinition is what a read needs of a model.
type selectedDefinition struct {
	version int64
	// elementIDs has an empty one for the process itself.
	elementIDs []string
	// indexed says that it indexes the query's variable.
	indexed bool
}

// ReadStatistics prepares a read. Before each step the caller must make sure of StatisticsReflect, and that it does not AwaitsIndex.
func (v *View) ReadStatistics(req *api.Count, now int64) *StatisticsRead {
	const lastHour = math.MaxUint32 - 1
	q := req.Statistics
	r := &StatisticsRead{view: v, req: req, query: q, last: lastHour, definitions: map[uint64]*selectedDefinition{}}
	r.next = max(uint32(min(q.From/hour, lastHour)), v.statistics.state.FirstHour, firstKeptHour(v.shard, now))
	if q.To != 0 {
		r.last = uint32(min((q.To-1)/hour, lastHour))
	}
	r.answer = &api.Statistics{Total: new(api.Runs), From: int64(r.next) * hour}
	return r
}

// AwaitsIndex reports whether the query's variable has a new index, by which the runs have yet to be counted.
func (r *StatisticsRead) AwaitsIndex() bool {
	for _, declared := range r.view.shard.ProcessSettings().GetIndexes() {
		if r.selectsProcess(declared.ProcessId) && declared.Variable == r.query.Variable && declared.Since > r.view.statistics.state.Settings {
			return true
		}
	}
	return false
}

// Step does a slice of the read. It returns the answer once there is one, and until then nil.
func (r *StatisticsRead) Step() *api.Response {
	r.beginStep()
	r.watchParsing(r.view.shard)
	st := r.view.statistics
	for isFirst := true; ; isFirst = false {
		next, ok := st.serving.NextHour(r.next)
		if !ok || next > r.last {
			return &api.Response{Result: &api.Response_Counts{Counts: &api.Counts{Statistics: r.answer, Coverage: r.view.coverage(st.state.Cursor)}}}
		}
		if !isFirst && r.stepIsOver() || !r.readHour(next) {
			return nil
		}
		r.next = next + 1
	}
}

// readHour reports false if it has only learned more of the models.
func (r *StatisticsRead) readHour(number uint32) (done bool) {
	type row struct {
		hourly.Cell
		runs []byte
	}
	var rows []row
	r.Charge(2 * costOfRow)
	r.view.statistics.serving.VisitCells(number, r.req.DefinitionKey, func(c hourly.Cell, runs []byte) {
		r.Charge(costOfScannedRow)
		if d, isKnown := r.definitions[c.Definition]; !isKnown || r.wants(d, c) {
			rows = append(rows, row{c, bytes.Clone(runs)})
		}
	})
	for _, row := range rows {
		if _, isKnown := r.definitions[row.Definition]; !isKnown {
			if r.parser.ParseWork() >= r.parseUntil {
				return false
			}
			r.definitions[row.Definition] = r.selectDefinition(row.Definition)
		}
	}
	for _, row := range rows {
		if d := r.definitions[row.Definition]; r.wants(d, row.Cell) {
			r.addCell(d, row.Cell, row.runs)
		}
	}
	return true
}

func (r *StatisticsRead) selectsProcess(id string) bool {
	return (r.query.ProcessId == "" || r.query.ProcessId == id) && r.req.Scope.HasProcess(id)
}

func (r *StatisticsRead) selectDefinition(key uint64) *selectedDefinition {
	s := r.view.shard
	q := r.query
	d := s.Definition(key)
	if !r.selectsProcess(d.ProcessId) || q.Version != 0 && q.Version != d.Version {
		return nil
	}
	model := s.Model(key)
	selected := &selectedDefinition{version: int64(d.Version), elementIDs: make([]string, len(model.Elements))}
	for _, e := range model.Elements[1:] {
		selected.elementIDs[e.Index] = e.ID
	}
	for name := range indexedVariables(model, s.ProcessSettings(), r.view.statistics.state.Settings) {
		selected.indexed = selected.indexed || name == q.Variable
	}
	r.answer.Indexed = r.answer.Indexed || selected.indexed
	r.answer.Unindexed = r.answer.Unindexed || q.Variable != "" && !selected.indexed
	return selected
}

func (r *StatisticsRead) wants(d *selectedDefinition, c hourly.Cell) bool {
	allElements := r.query.GroupBy == api.StatisticsQuery_ELEMENT && r.query.ElementId == ""
	return d != nil && (allElements || d.elementIDs[c.Element] == r.query.ElementId)
}

func (r *StatisticsRead) decode(row []byte) *api.Runs {
	r.Charge(costOfScannedRow + costOfRunsByte*time.Duration(len(row)))
	return hourly.Decode(row, &r.decoded)
}

func (r *StatisticsRead) addCell(d *selectedDefinition, c hourly.Cell, row []byte) {
	q := r.query
	table := r.view.statistics.serving
	if q.Value != "" {
		var isKnown bool
		r.Charge(costOfRow)
		row, isKnown = table.OfValue(c, q.Variable, q.Value)
		r.answer.Partial = r.answer.Partial || !isKnown || !d.indexed
		if row == nil || !d.indexed {
			return
		}
	}
	runs := r.decode(row)
	r.answer.Total.Add(runs)
	switch {
	case q.GroupBy == api.StatisticsQuery_ELEMENT:
		r.answer.AddToGroup(0, d.elementIDs[c.Element], runs)
	case q.GroupBy == api.StatisticsQuery_HOUR:
		r.answer.AddToGroup(int64(c.Hour)*hour, "", runs)
	case q.GroupBy == api.StatisticsQuery_VERSION:
		r.answer.AddToGroup(d.version, "", runs)
	case q.Value != "":
		r.answer.AddToGroup(0, q.Value, runs)
	case d.indexed:
		r.Charge(costOfRow)
		table.VisitValues(c, q.Variable, func(value, row []byte) { r.answer.AddToGroup(0, string(value), r.decode(row)) })
	}
}
