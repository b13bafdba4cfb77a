package bpmn_test

import (
	"bytes"
	"fmt"
	"html"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func TestAStoredModelParsesAlthoughItsDeploymentWouldNowBeRefused(t *testing.T) {
	task := bpmntest.Sketch("p", "work: serviceTask; job work\nstart -> work -> end")
	for _, xml := range [][]byte{
		bytes.Replace(task, []byte(`type="work"`), []byte(`type="work" colour="red"`), 1),
		bytes.Replace(task, []byte(`id="work"`), []byte(`id="work" isForCompensation="False"`), 1),
		bpmntest.Sketch("p", "c: callActivity; call q businessId =parcel\nstart -> c"),
		bpmntest.Sketch("p", "fail: endEvent; error E; output a =1\nstart -> fail"),
		bpmntest.Sketch("p", `start: startEvent; signal =replace("a", "(?P<n>a)", "b")`+"\nstart -> end"),
		bpmntest.Sketch("p", `start: startEvent; cycle =replace("R/Pa", "(?P<n>a)", "1D")`+"\nstart -> end"),
	} {
		_, err := bpmn.Parse("p.bpmn", xml)
		require.Error(t, err)
		_, err = bpmn.ParseProcess("p.bpmn", "p", xml)
		require.NoError(t, err)
	}
}

func TestAStoredModelStartsByTheNamesThatItWasDeployedWith(t *testing.T) {
	// Each of these gave "go" under cluster version 3.
	const fails, differs = `=replace("a", "(?P<n>a)", "go")`, `=replace("gÄ", "ä", "o", "i")`
	const costly = `=if count(for i in 1..20000 return i) > 0 then "costly%d" else ""`
	overBudget := []string{fails}
	for i := range 40 {
		overBudget = append(overBudget, fmt.Sprintf(costly, i))
	}
	for name, c := range map[string]struct {
		names []string
		want  map[string]string
	}{
		"an expression that fails":           {[]string{"other", `=lower case("X")`, fails}, map[string]string{"go": "s2", "x": "s1", "other": "s0"}},
		"one that gives another name":        {[]string{`="other"`, differs}, map[string]string{"go": "s1", "other": "s0"}},
		"one that gives a later one's name":  {[]string{differs, "gÄ"}, map[string]string{"go": "s0", "gÄ": "s1"}},
		"one that gives an earlier one's":    {[]string{`="gÄ"`, differs}, map[string]string{"go": "s1", "gÄ": "s0"}},
		"some that need more than the steps": {overBudget, map[string]string{"go": "s0", "costly0": "s1"}},
	} {
		for word, kind := range map[string]bpmn.TriggerKind{"message": bpmn.Message, "signal": bpmn.Signal} {
			t.Run(name+"/"+word, func(t *testing.T) {
				sketch := ""
				var names []string
				for i, name := range c.names {
					sketch += fmt.Sprintf("s%d: startEvent; %s NAME%[1]d.\ns%[1]d -> end\n", i, word)
					names = append(names, fmt.Sprintf("NAME%d.", i), html.EscapeString(name))
				}
				xml := strings.NewReplacer(names...).Replace(string(bpmntest.Sketch("p", sketch)))
				p, err := bpmn.ParseProcess("p.bpmn", api.Qualify("acme", "p"), []byte(xml))
				require.NoError(t, err)
				for name, id := range c.want {
					require.Same(t, p.Element(id), p.StartFor(kind, api.Qualify("acme", name)), name)
				}
			})
		}
	}
}
