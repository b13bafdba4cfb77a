package bpmn

import (
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/testing/statements"
)

// repeated formats a text with each number below count.
func repeated(count int, format string) string {
	var text strings.Builder
	for n := range count {
		fmt.Fprintf(&text, format, n)
	}
	return text.String()
}

func inProcess(body string) []byte {
	return wrap(`<process id="p" isExecutable="true"><startEvent id="s"/>` + body + `</process>`)
}

func inputTask(id, source string) string {
	return `<task id="` + id + `"><extensionElements><zeebe:ioMapping><zeebe:input target="v" source="=` + source + `"/></zeebe:ioMapping></extensionElements></task>`
}

const jobTask = `<serviceTask id="t%d"><extensionElements><zeebe:taskDefinition type="work"/></extensionElements></serviceTask>`

const costlyStart = `<startEvent id="at%d"><timerEventDefinition>
	<timeDuration>=if sum(for i in 1..300 return sqrt(i)) > 0 then "P1D" else "P2D"</timeDuration></timerEventDefinition></startEvent>`

// costlyFiles have much of something that is slow to parse.
var costlyFiles = map[string][]byte{
	"tasks":       inProcess(repeated(7000, `<task id="t%d"/>`)),
	"inner tasks": inProcess(`<subProcess id="sub"><startEvent id="inner"/>` + repeated(7000, `<task id="t%d"/>`) + `</subProcess>`),
	"jobs":        bpmntest.Sketch("p", "start -> t0\n"+repeated(2000, "t%d: serviceTask; job work\nt%[1]d -> end%[1]d\nend%[1]d: endEvent\n")),
	"wide":        inProcess(repeated(3000, jobTask) + strings.Repeat("<group/>", 15_000)),
	"drawings":    inProcess(strings.Repeat("<group/>", 20_000)),
	"contexts":    inProcess(repeated(4, inputTask("t%d", "["+strings.Repeat("{},", 20_000)+"1]"))),
	"names":       inProcess(repeated(4, inputTask("t%d", "["+strings.Repeat("a+b,", 15_000)+"1]"))),
	"constants":   inProcess(repeated(4, costlyStart)),
	"parameters":  inProcess(`<adHocSubProcess id="a">` + inputTask("t", "fromAi(toolCall.x, ["+strings.Repeat("1e6144,", 100)+"1])") + `</adHocSubProcess>`),
}

// checkExcerpt requires that a process's excerpt gives the same process, and that its work covers what parsing it
// allocates. Allocation stands in for time, which a test cannot rely on.
func checkExcerpt(t *testing.T, file []byte, whole *Process) {
	const bytesPerWork, fixedBytes = 10, 200_000
	excerpt := Cut(file, whole.Excerpt.Offsets)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	alone, err := ParseProcess("m.bpmn", whole.ID, excerpt)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), fixedBytes+bytesPerWork*whole.Excerpt.Work)
	alone.Excerpt = whole.Excerpt
	require.True(t, alike(reflect.ValueOf(whole), reflect.ValueOf(alone), map[[2]uintptr]bool{}), "the excerpt gives another process:\n%.2000s", excerpt)
}

// alike is reflect.DeepEqual, except that it passes over the functions to which expressions are compiled.
func alike(a, b reflect.Value, seen map[[2]uintptr]bool) bool {
	if !a.IsValid() || !b.IsValid() || a.Type() != b.Type() {
		return a.IsValid() == b.IsValid() && !a.IsValid()
	}
	each := func(count int, part func(reflect.Value, int) reflect.Value) bool {
		for n := range count {
			if !alike(part(a, n), part(b, n), seen) {
				return false
			}
		}
		return true
	}
	switch a.Kind() {
	case reflect.Func:
		return true
	case reflect.Pointer:
		pair := [2]uintptr{a.Pointer(), b.Pointer()}
		again := seen[pair]
		seen[pair] = true
		return again || alike(a.Elem(), b.Elem(), seen)
	case reflect.Interface:
		return alike(a.Elem(), b.Elem(), seen)
	case reflect.Struct:
		return each(a.NumField(), reflect.Value.Field)
	case reflect.Slice, reflect.Array:
		return a.Len() == b.Len() && each(a.Len(), reflect.Value.Index)
	case reflect.Map:
		keys := a.MapKeys()
		return a.Len() == b.Len() && each(len(keys), func(m reflect.Value, n int) reflect.Value { return m.MapIndex(keys[n]) })
	default:
		return a.Equal(b)
	}
}

func TestTheWorkOfAnExcerptCoversItsParsing(t *testing.T) {
	for name, file := range costlyFiles {
		t.Run(name, func(t *testing.T) {
			processes, err := Parse("m.bpmn", file)
			require.NoError(t, err)
			checkExcerpt(t, file, processes[0])
		})
	}
}

// Unlike checkExcerpt, this sees loops that allocate nothing. The costly files come first, and then random models.
func TestTheWorkOfAnExcerptCoversItsStatements(t *testing.T) {
	const statementsPerWork, fixedStatements = 20, 20_000
	statements.Bound(t, func(t *testing.T, seed uint64) statements.Work {
		file := bpmntest.Sketch("p", bpmntest.Random{Shape: seed, Trim: seed, Calls: "q"}.Sketch())
		if names := slices.Sorted(maps.Keys(costlyFiles)); seed < uint64(len(names)) {
			file = costlyFiles[names[seed]]
		}
		processes, err := Parse("m.bpmn", file)
		require.NoError(t, err)
		p := processes[0]
		return func() int {
			_, err := ParseProcess("m.bpmn", p.ID, Cut(file, p.Excerpt.Offsets))
			require.NoError(t, err)
			return fixedStatements + statementsPerWork*p.Excerpt.Work
		}
	})
}

func TestTheJobPriorityOfAProcessIsReadOnce(t *testing.T) {
	workOfPriority := func(jobs int) int {
		work := func(priority string) int {
			processes, err := Parse("m.bpmn", inProcess(
				`<extensionElements><zeebe:jobPriorityDefinition priority="`+priority+`"/></extensionElements>`+repeated(jobs, jobTask)))
			require.NoError(t, err)
			return processes[0].Excerpt.Work
		}
		return work("=rank") - work("10000")
	}
	require.Positive(t, workOfPriority(1))
	require.Equal(t, workOfPriority(1), workOfPriority(100))
}

func TestEachProcessOfAFileHasItsOwnJobPriority(t *testing.T) {
	processes, err := Parse("m.bpmn", wrap(repeated(2, `<process id="p%d" isExecutable="true"><startEvent id="s%[1]d"/>
		<extensionElements><zeebe:jobPriorityDefinition priority="%[1]d"/></extensionElements>`+strings.Replace(jobTask, "%d", "%[1]d", 1)+`</process>`)))
	require.NoError(t, err)
	require.Len(t, processes, 2)
	for n, p := range processes {
		require.Equal(t, fmt.Sprint(n), p.elements[fmt.Sprint("t", n)].Job.Priority.Static)
	}
}

func TestAnExcerptHasOnlyWhatItsProcessNeeds(t *testing.T) {
	file := append([]byte("\ufeff<?xml version=\"1.0\"?>"), wrap(`<signal id="used" name="go"/><signal id="unneeded" name="stop"/>
		<process id="first" isExecutable="true"><startEvent id="unneeded-start"><signalEventDefinition signalRef="unneeded"/></startEvent></process>
		<collaboration><association sourceRef="undo" targetRef="handler"/></collaboration>
		<process id="second" isExecutable="true">
			<startEvent id="s"><signalEventDefinition signalRef="used"/></startEvent>
			<task id="t"/><task id="handler" isForCompensation="true"/>
			<boundaryEvent id="undo" attachedToRef="t"><compensateEventDefinition/></boundaryEvent>
		</process>
		<other:diagram id="unneeded-diagram"/>`)...)
	processes, err := Parse("m.bpmn", file)
	require.NoError(t, err)
	require.NotContains(t, string(Cut(file, processes[1].Excerpt.Offsets)), "unneeded")
	for _, p := range processes {
		checkExcerpt(t, file, p)
	}
}

func TestAnExcerptIsCutRightHoweverTheFileIsWritten(t *testing.T) {
	file := []byte(strings.ReplaceAll("\ufeff"+`<?xml version="1.0" encoding="utf-8"?>
		<!DOCTYPE definitions [<!ENTITY unused "</b:definitions>">]><!-- <b:definitions> -->
		<b:definitions xmlns:b="`+bpmnSpace+`" xmlns:z="`+zeebeSpace+`" xmlns:own="urn:own" name="a > b, 日本語">
		text<![CDATA[<b:process id="first" isExecutable="true">]]><b:error id="e" errorCode="É&amp;"/><?note ?>
		<b:process id="first" isExecutable="false"/>
		<b:process id="first" isExecutable="true">
			<b:startEvent id="s1"><b:messageEventDefinition messageRef="own:m"/></b:startEvent>
			<b:endEvent id="e1"><b:errorEventDefinition errorRef="e"/></b:endEvent>
			<b:association sourceRef="undo" targetRef="own:handler"/>
		</b:process
		><process xmlns="`+bpmnSpace+`" xmlns:b="urn:other" id="second" isExecutable="1">
			<startEvent id="s2"/><b:task id="foreign"/>
			<receiveTask id="t" messageRef="m"/><task id="handler" isForCompensation="true"/>
			<boundaryEvent id="undo" attachedToRef="t"><compensateEventDefinition/></boundaryEvent>
			<endEvent id="e2"><escalationEventDefinition escalationRef="up"/></endEvent>
			<exclusiveGateway id="g"/>
			<sequenceFlow id="f" sourceRef="g" targetRef="t"><conditionExpression><![CDATA[=a < "</process>"]]></conditionExpression></sequenceFlow>
		</process><b:escalation id="up" escalationCode="up"
		/><b:message id="m" name='="näme"'><b:extensionElements><z:subscription correlationKey="=key"/></b:extensionElements></b:message></b:definitions >
		<!-- </b:definitions> -->`, "\n", "\r\n"))
	processes, err := Parse("m.bpmn", file)
	require.NoError(t, err)
	require.Len(t, processes, 2)
	for _, p := range processes {
		checkExcerpt(t, file, p)
	}
}

func TestTheStartEventsOfAFileShareOneBudget(t *testing.T) {
	_, err := Parse("m.bpmn", inProcess(repeated(200, costlyStart)))
	require.ErrorContains(t, err, "steps together")
	require.NotContains(t, err.Error(), "\n")
}

func TestTheArgumentsOfFromAiAreBoundedAsTheyAreWrittenOut(t *testing.T) {
	call := inputTask("t%d", "fromAi(toolCall.x, ["+strings.Repeat("1e6144,", 9000)+"1])")
	file := inProcess(`<adHocSubProcess id="a">` + repeated(2, call) + `</adHocSubProcess>`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Parse("m.bpmn", file)
	runtime.ReadMemStats(&after)
	require.ErrorContains(t, err, "the arguments of fromAi in this file come to more than 4 MiB")
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<20))
}
