package view

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/record"
)

// setIndex declares or drops the index of the variable size in the process order, as of a version of the catalog.
func (f *fixture) setIndex(version uint64, declared bool) {
	settings := &record.ProcessSettings{Version: version}
	if declared {
		settings.Indexes = []*record.VariableIndex{{ProcessId: "order", Variable: "size", Since: version}}
	}
	f.must(&record.Command{StartEvents: &record.StartEvents{CatalogVersion: version, ProcessSettings: settings}})
}

func (f *fixture) setVariables(scope uint64, variables string) {
	f.must(f.command(&api.Request{Op: &api.Request_SetVariables{SetVariables: &api.SetVariables{ScopeKey: scope, Variables: []byte(variables), Local: true}}}))
}

// findBySize returns the instances of a process that have a size, and the estimated cost of finding them.
func (f *fixture) findBySize(process, value string) ([]uint64, time.Duration) {
	f.Follow()
	size := is(api.FieldVariables, value)
	size.Variable = "size"
	s := f.Search(&api.Search{Conditions: []*api.Condition{size, is(api.FieldProcessID, process)}, Limit: 10})
	var cost time.Duration
	for done := false; !done; {
		done = s.Step()
		cost += s.Cost()
	}
	return instancesOf(s.Found().Items), cost
}

func TestAnOperatorsIndexCoversTheInstancesThatExist(t *testing.T) {
	f := newFixture(t)
	var started []uint64
	for n := range 2000 {
		started = append(started, f.start(order, fmt.Sprint("S-", n), fmt.Sprintf(`{"size":%d}`, n)))
	}
	found, scanning := f.findBySize("order", "1234")
	require.Equal(t, started[1234:1235], found)

	f.settle()
	f.setIndex(1, true)
	require.True(t, f.Busy(), "a shard without steps must begin the index too")
	found, _ = f.findBySize("order", "1234")
	require.Equal(t, started[1234:1235], found, "while the index is being built")

	f.settle()
	f.reopen()
	found, lookingUp := f.findBySize("order", "1234")
	require.Equal(t, started[1234:1235], found)
	require.Less(t, lookingUp, scanning/100)
}

func TestAModelsIndexFindsTheValuesOfEveryScope(t *testing.T) {
	f := newFixture(t)
	const crate = 3
	model := bpmntest.Sketch("crate", "pack: serviceTask; job pack; each size =sizes\nstart -> pack -> end")
	property := `<extensionElements><z:properties><z:property name="millrace:index" value="colour, size"/></z:properties></extensionElements>`
	f.deploy(crate, "crate", bytes.Replace(model, []byte(`isExecutable="true">`), []byte(`isExecutable="true">`+property), 1))
	for n := range 1000 {
		f.start(crate, fmt.Sprint("S-", n), `{"sizes":[1]}`)
	}
	narrow := f.start(crate, "narrow", `{"sizes":[5,6]}`)
	wide := f.start(crate, "wide", `{"sizes":[6`+string(bytes.Repeat([]byte(",7"), maxEagerBreadth))+`]}`)

	found, cost := f.findBySize("crate", "6")
	require.Equal(t, []uint64{narrow, wide}, found)
	require.Less(t, cost, 100*costOfFold)

	f.complete(f.jobs(narrow)[1])
	f.setVariables(narrow, `{"size":"large"}`)
	found, _ = f.findBySize("crate", "6")
	require.Equal(t, []uint64{wide}, found)
	found, _ = f.findBySize("crate", `"large"`)
	require.Equal(t, []uint64{narrow}, found)
}

func TestAValueIsFoundHoweverItIsSpelled(t *testing.T) {
	long := strings.Repeat("ø", 1500)
	values := [][]string{
		{`"Tromsø"`, `"Troms\u00f8"`},
		{`"AT&T"`, `"AT\u0026T"`},
		{`"10"`},
		{`10`, `10.0`, `1e1`},
		{`1234567890123456789`},
		{`1234567890123456788`},
		{`{"a":[1,"<"],"b":null}`, `{"b":null,"a":[1.0,"\u003c"]}`},
		{`"` + long + `"`, `"` + strings.ReplaceAll(long, "ø", `\u00f8`) + `"`},
	}
	for _, indexed := range []bool{false, true} {
		f := newFixture(t)
		f.setIndex(1, indexed)
		f.settle()
		started := make([][]uint64, len(values))
		for n, spellings := range values {
			for _, spelling := range spellings {
				started[n] = append(started[n], f.start(order, fmt.Sprint("S-", f.requests), `{"size":`+spelling+`}`))
			}
		}
		f.settle()
		matching := func(kind api.Search_Kind, c *api.Condition) []uint64 {
			c.Variable = "size"
			s := f.Search(&api.Search{Kind: kind, Conditions: []*api.Condition{c}, Limit: 100})
			for !s.Step() {
			}
			return instancesOf(s.Found().Items)
		}
		for n, spellings := range values {
			canonical := spellings[0]
			require.Equal(t, started[n], matching(api.Search_INSTANCES, is(api.FieldVariables, canonical)), "%.40s", canonical)
			require.Equal(t, started[n], matching(api.Search_VARIABLES, is(api.FieldValue, canonical)), "%.40s", canonical)
			others := matching(api.Search_INSTANCES, where(api.FieldVariables, api.Condition_NOT_IN, canonical))
			require.Equal(t, slices.Concat(slices.Concat(started[:n]...), slices.Concat(started[n+1:]...)), others)
		}
		for _, pattern := range []string{`*ms?"`, `*sø*`} {
			require.Equal(t, started[0], matching(api.Search_INSTANCES, where(api.FieldVariables, api.Condition_LIKE, pattern)), pattern)
		}
		require.Empty(t, matching(api.Search_INSTANCES, where(api.FieldVariables, api.Condition_LIKE, "*u00*")))
	}
}

func TestStatisticsAwaitOnlyTheIndexOfTheirOwnProcess(t *testing.T) {
	f := newFixture(t)
	f.setIndex(1, true)
	for process, awaits := range map[string]bool{"order": true, "parcel": false} {
		read := f.ReadStatistics(&api.Count{Statistics: &api.StatisticsQuery{ProcessId: process, Variable: "size"}}, f.now)
		require.Equal(t, awaits, read.AwaitsIndex())
	}
}
