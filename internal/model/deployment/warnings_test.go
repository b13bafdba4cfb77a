package deployment

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/bpmn/bpmntest"
	"github.com/millrace-io/millrace/internal/model/dmn"
	"github.com/millrace-io/millrace/internal/model/dmn/dmntest"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func decisions(t *testing.T, sketch string) *api.Resource {
	xml := dmntest.Sketch("f", sketch)
	_, err := dmn.Parse("d.dmn", xml)
	require.NoError(t, err)
	return &api.Resource{Name: "d.dmn", Content: xml}
}

func process(t *testing.T, sketch string) *api.Resource {
	xml := bpmntest.Sketch("p", sketch)
	_, err := bpmn.Parse("p.bpmn", xml)
	require.NoError(t, err)
	return &api.Resource{Name: "p.bpmn", Content: xml}
}

// requireWarning requires one warning with some text, or none if that is empty.
func requireWarning(t *testing.T, want string, resources ...*api.Resource) {
	t.Helper()
	warnings := Warnings(resources)
	if want == "" {
		require.Empty(t, warnings)
		return
	}
	require.Len(t, warnings, 1, "%s", resources[0].Content)
	require.Contains(t, warnings[0], want)
}

func TestCellsThatCannotMeanWhatTheirAuthorDid(t *testing.T) {
	for _, c := range []struct{ column, test, output, want string }{
		{"number", `< 1,000`, `1`, "input 1 of rule 1, < 1,000, is several tests"},
		{"number", `<= 2,5`, `1`, "is several tests"},
		{"number", `not(10,000)`, `1`, "is several tests"},
		{"number", `100-500`, `1`, "is a subtraction: write [100..500]"},
		{"", `7, 100 - 500`, `1`, "is a subtraction"},
		{"number", `[100,500]`, `1`, "is a list of two numbers: write [100..500]"},
		{"number", `[500..100]`, `1`, "holds nothing"},
		{"", `>= 2031-06-01`, `1`, "not a date"},
		{"string", `Oslo, Bergen`, `1`, `reads a variable Oslo, which the file does not declare: write "Oslo"`},
		{"string", `not("Oslo", Bergen)`, `1`, `write "Bergen"`},
		{"boolean", `TRUE`, `1`, "write true"},
		{"", `-`, `approved`, `output 1 of rule 1 reads a variable approved`},
		{"", `-`, `high-risk`, `write "high-risk"`},
		{"", `matches(?, "(a)\\1")`, `1`, "input 1 of rule 1 will fail: the pattern"},

		{"number", `1,2,3`, `100-500`, ""},
		{"number", `100,200`, `x`, ""},
		{"number", `< 1, 5`, `maxAmount`, ""},
		{"number", `limit`, `limit_2`, ""},
		{"number", `[100..500], -5`, `[1,2]`, ""},
		{"string", `"1,000", "a, b" // or Oslo`, `"100-500"`, ""},
		{"", `fee`, `fee * 2`, ""},
		{"", `other`, `other`, ""},
	} {
		requireWarning(t, c.want, decisions(t, "other: =1\nd: FIRST\nx as "+cmp.Or(c.column, "Any")+" => o\n"+c.test+" => "+c.output))
	}
}

func TestAttributesThatCannotMeanWhatTheirAuthorDid(t *testing.T) {
	const assigned = "userTask; with userTask; with assignmentDefinition candidateGroups "
	for element, want := range map[string]string{
		assigned + `${team}`:                    `the candidateGroups is the very text "${team}": write an expression in FEEL, as in =team`,
		assigned + `["a","b"]`:                  "put = in front of it",
		assigned + `=["a","b"]`:                 "",
		assigned + `a,b`:                        "",
		`serviceTask; job #{kind}`:              "as in =kind",
		`task; input to ${team}`:                "the source is the very text",
		`task; input template Dear ${name}`:     "",
		`task; input json [1]`:                  "",
		`serviceTask; job j; header text ${id}`: "",

		`scriptTask; script r =matches(s, "(a)" + "\\1")`:     "the expression will fail: the pattern \"(a)\\\\1\" cannot be used: back-references",
		`scriptTask; script r =replace(s, "a", "$1")`:         "names no group",
		`scriptTask; script r =split(s, "(")`:                 "not closed",
		`scriptTask; script r =matches(s, "^(?=.*\\d).{8,}")`: "",
		`scriptTask; script r =matches(s, "a # (", flags)`:    "",
	} {
		requireWarning(t, want, process(t, "it: "+element+"\nstart -> it"))
	}
}

func TestRacesOnAVariable(t *testing.T) {
	const (
		items   = "start -> each\neach: subProcess; each x =[1,2,3]"
		scripts = "\n  a: scriptTask; script fee =x\n  b: scriptTask; script mine =fee * 10\n  each-start -> a -> b"
		paths   = "fork: parallelGateway\nstart -> fork\na: scriptTask; script fee =1\nread: task; input f =fee\n"
		notes   = "start -> end\nnotes: eventSubProcess; listen start audit\n  told: startEvent; message m k"
	)
	for sketch, want := range map[string]string{
		items + scripts: `scriptTask "a": it writes "fee", which another item of "each" can overwrite before "b" reads it: make it local`,
		items + "; collect all ={f: fee}\n  a: serviceTask; job a; output fee =f\n  each-start -> a": `before "each" reads it`,
		items + "; input fee =null" + scripts:                                                        "",
		items + "; collect all =fee" + scripts:                                                       "",
		items + "; sequential" + scripts:                                                             "",
		items + "\n  a: scriptTask; script total =total + x\n  each-start -> a":                      "",

		paths + "b: scriptTask; script fee =2\nfork -> a -> read\nfork -> b":                                        `another path from "fork" can overwrite before "read"`,
		paths + "b: scriptTask; script tax =2\nfork -> a -> read\nfork -> b":                                        "",
		paths + "b: scriptTask; script fee =2\njoin: parallelGateway\nfork -> a -> read -> join\nfork -> join -> b": "",

		notes + "; non-interrupting": "while its start listener runs",
		notes:                        "",
	} {
		requireWarning(t, want, process(t, sketch))
	}

	const decides = ": businessRuleTask; with calledDecision decisionId fee resultVariable "
	twoDecisions := process(t, items+"; collect all =mine\n  a"+decides+"fee\n  b"+decides+"mine\n  each-start -> a -> b")
	requireWarning(t, `before "b" reads it`, twoDecisions)
	requireWarning(t, `before "b" reads it`, twoDecisions, decisions(t, "fee: =if again then fee * 10 else x"))
	requireWarning(t, "", twoDecisions, decisions(t, "fee: =x"))
}

func TestTheExamplesHaveNoWarnings(t *testing.T) {
	root := os.DirFS("../../../examples")
	checked := 0
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if extension := path.Ext(name); err == nil && !strings.Contains(name, "node_modules") && (extension == ".bpmn" || extension == ".dmn") {
			content, err := fs.ReadFile(root, name)
			require.NoError(t, err)
			requireWarning(t, "", &api.Resource{Name: name, Content: content})
			checked++
		}
		return err
	}))
	require.Positive(t, checked)
}
