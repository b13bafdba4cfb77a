package gateway

import (
	"encoding/json"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func (c *check) statistics(count *api.Count) {
	q := count.Statistics
	c.optional("process id", q.ProcessId)
	c.optional("element id", q.ElementId)
	c.optional("name of the variable", q.Variable)
	byValue := q.GroupBy == api.StatisticsQuery_VALUE || q.Value != ""
	switch {
	case q.ProcessId == "" && count.DefinitionKey == 0:
		c.invalid("statistics are those of one process: give its id, or the key of a definition")
	case api.StatisticsQuery_Grouping_name[int32(q.GroupBy)] == "":
		c.invalid("there is no grouping %d", q.GroupBy)
	case count.TimerHours > 0:
		c.invalid("one request cannot count both timers and runs")
	case q.Version < 0:
		c.invalid("the version is %d: give one from 1 on, or none for all", q.Version)
	case q.From < 0 || q.To < 0 || q.To != 0 && q.To < q.From:
		c.invalid("the time to be covered ends before it begins, or lies before 1970")
	case byValue && q.Variable == "":
		c.invalid("a value, and grouping by value, need the name of an indexed variable")
	case !byValue && q.Variable != "":
		c.invalid("the variable %.40q has no effect by itself: give a value, or group by value", q.Variable)
	case q.Value != "" && !json.Valid([]byte(q.Value)):
		c.invalid("the value %.40q is not JSON: put a text in quotes", q.Value)
	}
	value := &api.Operand{Text: q.Value}
	c.respellValues([]*api.Condition{{Field: api.FieldValue, Operands: []*api.Operand{value}}})
	q.Value = value.Text
	if len(q.Value) > api.MaxGroupedValue {
		c.invalid("the value has %d bytes, and only those of up to %d are counted apart", len(q.Value), api.MaxGroupedValue)
	}
}
