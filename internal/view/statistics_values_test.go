package view

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/view/hourly"
)

func bySize(element string) *api.StatisticsQuery {
	return &api.StatisticsQuery{ProcessId: "order", ElementId: element, Variable: "size", GroupBy: api.StatisticsQuery_VALUE}
}

func (f *fixture) completedBySize(element string) map[string]uint64 {
	runs := map[string]uint64{}
	for _, group := range f.readStatistics(bySize(element)).Groups {
		runs[group.Text] = group.Runs.Completed
	}
	return runs
}

func TestARunCountsUnderTheValueWithWhichItEnded(t *testing.T) {
	const scripts = 3
	// With the ballast, the variables have an index.
	for _, ballast := range []string{"", strings.Repeat("x", 100_000)} {
		f := newFixture(t)
		f.deploy(scripts, "order", bpmntest.Sketch("order", `
pack: serviceTask; job pack
one: task; output size =1
other: task; output colour =1
long: task; output size =for i in 1..200 return i
two: task; output size =2
start -> pack -> one -> other -> long -> two -> end`))
		f.setIndex(1, true)
		f.settle()
		f.complete(f.jobs(f.start(scripts, "", fmt.Sprintf(`{"ballast":%q}`, ballast)))[0])
		for range 2 {
			for element, size := range map[string]string{"pack": "null", "one": "1", "other": "1", "two": "2", "": "2"} {
				require.Equal(t, map[string]uint64{size: 1}, f.completedBySize(element), element)
			}
			require.Empty(t, f.completedBySize("long"))
			f.Rebuild()
			f.settle()
		}
	}
}

// packNewestFirst ends two runs for each of too many values, in another order than a recount meets them in.
func (f *fixture) packNewestFirst(runsPerMillisecond int) (started []uint64) {
	const values = hourly.MaxValues + 50
	for n := range 2 * values {
		started = append(started, f.start(order, fmt.Sprint(n), `{}`))
	}
	for n, key := range slices.Backward(started) {
		f.now += int64(once(n%runsPerMillisecond == 0))
		f.setVariables(key, fmt.Sprintf(`{"size":%d}`, n%values))
		f.complete(f.jobs(key)[0])
	}
	return started
}

func TestARecountKeepsTheValuesThatWereCountedApart(t *testing.T) {
	f := newFixture(t)
	f.setIndex(1, true)
	f.settle()
	started := f.packNewestFirst(100)
	before := f.completedBySize("pack")
	require.Len(t, before, hourly.MaxValues-1, "the starts have had null")

	f.Rebuild()
	f.settle()
	require.Equal(t, before, f.completedBySize("pack"))

	f.statistics.startOver()
	require.Equal(t, before, f.completedBySize("pack"))

	first := started[len(started)-1]
	f.cancel(first)
	f.must(f.command(&api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: first}}}))
	for !f.Idle() {
		f.Advance()
	}
	before[fmt.Sprint(len(started)/2-1)]--
	require.Equal(t, before, f.completedBySize("pack"))
}

func TestAnIndexThatComesLaterGivesTheSameFigures(t *testing.T) {
	early := newFixture(t)
	early.setIndex(1, true)
	early.settle()
	early.packNewestFirst(1)
	late := newFixture(t)
	late.packNewestFirst(1)
	late.setIndex(1, true)
	for range 4 {
		late.Advance()
	}
	late.reopen()
	require.Equal(t, early.completedBySize("pack"), late.completedBySize("pack"))
}
