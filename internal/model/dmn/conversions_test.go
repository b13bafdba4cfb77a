package dmn

import (
	"fmt"
	"html"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/variables"
)

const typedFile = `<definitions xmlns="https://www.omg.org/spec/DMN/20191111/MODEL/" id="file">
<itemDefinition name="Parcel"><itemComponent name="due"><typeRef>date</typeRef></itemComponent>
<itemComponent name="hold"><typeRef>dayTimeDuration</typeRef></itemComponent><itemComponent name="price"><typeRef>number</typeRef></itemComponent></itemDefinition>
<itemDefinition name="Holds" isCollection="true"><typeRef>dayTimeDuration</typeRef></itemDefinition>%s</definitions>`

func TestATypedValueSuitsEachOfItsUses(t *testing.T) {
	places := map[string]string{
		"input data": `<inputData id="a" name="a"><variable name="a" typeRef=%q/></inputData>
<decision id="d"><informationRequirement><requiredInput href="#a"/></informationRequirement><literalExpression><text>%s</text></literalExpression></decision>`,
		"parameter": `<businessKnowledgeModel id="f" name="f"><encapsulatedLogic><formalParameter name="a" typeRef=%q/>
<literalExpression><text>%s</text></literalExpression></encapsulatedLogic></businessKnowledgeModel>
<decision id="d"><knowledgeRequirement><requiredKnowledge href="#f"/></knowledgeRequirement><literalExpression><text>f(a)</text></literalExpression></decision>`,
	}
	const parcel = `{"due":"2030-01-01","hold":"PT4H","price":"1.000"}`
	for _, test := range []struct{ typeRef, value, expression, want string }{
		{"date", `"2020-01-01"`, `years and months duration(a, date("2030-01-01")).years`, `10`},
		{"date", `"2020-01-01"`, `date and time(a, time("09:00:00"))`, `"2020-01-01T09:00:00"`},
		{"date", `"2020-01-01"`, `date and time(a + "T09:00:00Z")`, `"2020-01-01T09:00:00Z"`},
		{"date", `"2020-01-01"`, `[a.year, date and time(a + "T09:00:00Z").hour, date and time(a).hour]`, `[2020,9,0]`},
		{"date", `"2020-01-01"`, `a.year // duration(a)`, `2020`},
		{"number", `" 5"`, `number(trim(a))`, `5`},
		{"number", `"1.000"`, `number(from: a, grouping separator: ".")`, `1000`},
		{"number", `"5"`, `number(a) + a`, `10`},
		{"number", `5`, `number(a)`, `5`},
		{"Holds", `["PT1H"]`, `for x in a return duration(x).hours`, `[1]`},
		{"Parcel", parcel, `[a.due.year, duration(a.hold).hours, number(a.price, ".", ",")]`, `[2030,4,1000]`},
	} {
		for name, place := range places {
			t.Run(name+"/"+test.expression, func(t *testing.T) {
				graph, err := Parse("m.dmn", fmt.Appendf(nil, typedFile, fmt.Sprintf(place, test.typeRef, html.EscapeString(test.expression))))
				require.NoError(t, err)
				outcome := graph.Decisions[0].Evaluate(variables.Index{"a": []byte(test.value)}, testNow)
				require.NoError(t, outcome.Failure)
				require.Equal(t, test.want, string(outcome.Output))
			})
		}
	}
}

func TestACellCanComputeAnAgeFromItsDate(t *testing.T) {
	graph, err := Parse("m.dmn", fmt.Appendf(nil, typedFile, `<decision id="d"><decisionTable>
<input><inputExpression typeRef="date"><text>a</text></inputExpression></input><output/>
<rule><inputEntry><text>years and months duration(?, today()).years >= 18</text></inputEntry><outputEntry><text>true</text></outputEntry></rule>
</decisionTable></decision>`))
	require.NoError(t, err)
	require.Equal(t, "true", string(graph.Decisions[0].Evaluate(variables.Index{"a": []byte(`"2000-01-01"`)}, testNow).Output))
}

func TestAModelsResultAndAnInputWithANamespaceHaveTheirTypes(t *testing.T) {
	for name, place := range map[string]string{
		"result": `<businessKnowledgeModel id="f" name="f"><variable name="f" typeRef="number"/>
<encapsulatedLogic><formalParameter name="x"/><literalExpression><text>x</text></literalExpression></encapsulatedLogic></businessKnowledgeModel>
<decision id="d"><knowledgeRequirement><requiredKnowledge href="#f"/></knowledgeRequirement><literalExpression><text>f(a) > 1000 and number(f(a)) > 1000</text></literalExpression></decision>`,
		"body": `<businessKnowledgeModel id="f" name="f"><variable name="f" typeRef="function"/>
<encapsulatedLogic><formalParameter name="x"/><literalExpression typeRef="number"><text>x</text></literalExpression></encapsulatedLogic></businessKnowledgeModel>
<decision id="d"><knowledgeRequirement><requiredKnowledge href="#f"/></knowledgeRequirement><literalExpression><text>f(a) > 1000 and number(f(a)) > 1000</text></literalExpression></decision>`,
		"namespace": `<inputData id="a" name="a"><variable name="a" typeRef="number"/></inputData>
<decision id="d"><informationRequirement><requiredInput href="urn:file#a"/></informationRequirement><literalExpression><text>a > 1000</text></literalExpression></decision>`,
	} {
		graph, err := Parse("m.dmn", fmt.Appendf(nil, typedFile, place))
		require.NoError(t, err, name)
		outcome := graph.Decisions[0].Evaluate(variables.Index{"a": []byte(`"50000"`)}, testNow)
		require.NoError(t, outcome.Failure, name)
		require.Equal(t, "true", string(outcome.Output), name)
		require.ErrorContains(t, graph.Decisions[0].Evaluate(variables.Index{"a": []byte(`true`)}, testNow).Failure, "its type is number", name)
	}
}
