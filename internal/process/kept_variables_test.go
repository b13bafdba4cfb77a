package process

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const napBesideTasks = `
decide: ` + decideDepot + `
check: userTask; with userTask; with assignmentDefinition assignee =depot; with formDefinition formId check
nap: intermediateCatchEvent; duration PT1S
move: scriptTask; script depot ="Hull"
work: serviceTask; job work
start -> decide
start -> check
start -> nap -> move -> work`

func TestADecisionAndAFormKeepTheirVariablesWhenATimerPassesThem(t *testing.T) {
	for doc, want := range map[string][2]string{`{"depot":"Leeds"}`: {`"Leeds"`, "Leeds"}, "": {"null", ""}} {
		h, _ := started(t, napBesideTasks, doc)
		h.now += 1000
		h.must(end(h.waitAt("nap"), nil))
		require.True(t, h.live.Awaits(JobWait))
		h.answerAll()
		require.Equal(t, `{"chosen":`+want[0]+`,"depot":"Hull"}`, string(h.live.Variables([]string{"chosen", "depot"})))
		task := h.waitAt("check").token
		require.Equal(t, want[1], decodeTask(task.task).Assignee)
		require.Equal(t, len(task.task), h.live.localBytes, "the variables are still kept")
	}
}

func TestATimerWaitsForADecisionWithTooManyVariablesToKeep(t *testing.T) {
	h, _ := started(t, napBesideTasks, `{"depot":"Leeds","photo":"`+strings.Repeat("x", maxKeptBytes/2)+`"}`)
	h.now += 1000
	h.must(end(h.waitAt("nap"), nil))
	require.False(t, h.live.Awaits(JobWait))
	h.answerAll()
	require.Equal(t, `{"chosen":"Leeds","depot":"Hull"}`, string(h.live.Variables([]string{"chosen", "depot"})))
}

func TestTimersDoNotMixTheVariablesOfPathsThroughADecision(t *testing.T) {
	const rest = `
count: scriptTask; script depot =depot + 1
decide: ` + decideDepot + `
log: scriptTask; script route =append(route, [chosen, depot])
tick -> count -> decide -> log`
	for name, c := range map[string]struct {
		model string
		apart int64
	}{
		"a cycle":                   {"work: serviceTask; job work\ntick: boundaryEvent; on work; cycle R2/PT1S; non-interrupting\nstart -> work", 1000},
		"timers that are due alike": {"tick: intermediateCatchEvent; duration PT1S\nstart -> tick\nstart -> tick", 0},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := started(t, c.model+rest, `{"depot":0,"route":[]}`)
			h.now += 1000
			h.must(end(h.waitAt("tick"), nil))
			h.now += c.apart
			h.must(end(h.waitAt("tick"), nil))
			h.answerAll()
			require.Equal(t, `[[1,1],[2,2]]`, h.route())
		})
	}
}
