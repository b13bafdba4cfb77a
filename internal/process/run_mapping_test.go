package process

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// failed ends a wait for a child, a decision or a form as if that were not deployed.
func failed(w *Wait) input {
	return func(r *Runner, inst *Instance, c Cause) (*Instance, []byte, *Refusal) {
		switch w.Kind {
		case ChildWait:
			return inst, r.CallFailed(inst, c, w.ID, "it is not deployed"), nil
		case DecisionWait:
			return inst, r.Decide(inst, c, w.ID, 0, 0, nil), nil
		}
		return inst, r.BindForm(inst, c, w.ID, 0), nil
	}
}

func TestResolvingAnIncidentMapsTheInputsFromWhatTheyWere(t *testing.T) {
	for _, element := range []string{
		"callActivity; call charge",
		"businessRuleTask; with calledDecision decisionId charge resultVariable charged",
		"userTask; with userTask; with formDefinition formId charge",
	} {
		// The item of a multi-instance activity is a local variable that the mapping replaces.
		for _, loop := range []string{"", "; each amount =[5]"} {
			h, _ := started(t, "pay: "+element+loop+"; input amount =amount * 100; input payee =payee\nstart -> pay", `{"amount":5,"payee":"wrong"}`)
			for range 2 {
				h.must(failed(h.live.waits[0]))
				h.must(h.set([]byte(`{"payee":"right"}`)))
				h.resolve()
				require.Equal(t, `{"amount":500,"payee":"right"}`, string(h.live.waits[0].token.fetch([]string{"amount", "payee"}).JSON()), element+loop)
			}
		}
	}
}

func TestMappingsThatAMigrationAddsReadAPendingResult(t *testing.T) {
	const model = "news: intermediateCatchEvent; signal s%s\nstart -> news -> end"
	h, _ := started(t, fmt.Sprintf(model, ""), "")
	h.targets = []*bpmn.Process{sketch(t, fmt.Sprintf(model, "; output first =substring(e, 1, 1)"))}
	h.fill()
	h.must(end(h.live.waits[0], bulk("e")))
	h.must(request((*Runner).Migrate, &api.Migrate{DefinitionKey: 1, Mappings: []*api.ElementMapping{{SourceId: "news", TargetId: "news"}}}))
	h.resolve()
	require.Equal(t, `"x"`, string(h.live.root.lookup("first")))
}

func TestMappingsOfOneElementSeeOnlyEachOthersTargets(t *testing.T) {
	const before = `{"claim":{"id":1,"state":"open","amount":900}}`
	const result = `{"claim":{"state":"approved","amount":250,"note":"private"}}`
	for mappings, want := range map[string]string{
		"output claim.state =claim.state; output claim.amount =claim.amount":            `{"claim":{"id":1,"state":"approved","amount":250}}`,
		"output claim.state =claim.state; output paid =claim.amount":                    `{"claim":{"id":1,"state":"approved","amount":900},"paid":250}`,
		"output claim.amount =claim.amount * 2; output claim.tax =claim.amount / 10":    `{"claim":{"id":1,"state":"open","amount":500,"tax":50}}`,
		`output claim =1; output on.day =date("2031-06-02"); output year =on.day.year`:  `{"claim":1,"on":{"day":"2031-06-02"},"year":2031}`,
		"input claim.id =claim.id; input n =1; input claim.amount =claim.amount":        `{"claim":{"id":1,"amount":900},"n":1}`,
		"input claim.id =claim.id; input claim.state =claim.state; input sent =claim":   `{"claim":{"id":1,"state":"open"},"sent":{"id":1,"state":"open"}}`,
		`input claim =duration("P3D"); input slow =claim > @"P1D"; input n =claim.days`: `{"claim":"PT72H","slow":true,"n":3}`,

		// A bare name is an earlier sibling, unless it is a variable.
		"output claim.net =7; output claim.gross =net * 2; output other =net":                  `{"claim":{"id":1,"state":"open","amount":900,"net":7,"gross":14},"other":null}`,
		`input claim.on =date("2031-06-02"); input claim.year =on.year; input claim.n =amount`: `{"claim":{"on":"2031-06-02","year":2031,"n":null}}`,
		"input a.x =1; input a.b.y =x; input a.b.x =2; input a.b.z =x; input a.w =b.x + x":     `{"claim":{"id":1,"state":"open","amount":900},"a":{"x":1,"b":{"y":1,"x":2,"z":2},"w":3}}`,
		"output claim =1; output a.claim =2; output a.n =claim; output b.n =n":                 `{"claim":1,"a":{"claim":2,"n":1},"b":{"n":null}}`,
		"input id =id; output o.id =7; output o.customer.id =id":                               `{"claim":{"id":1,"state":"open","amount":900},"o":{"id":7,"customer":{"id":null}}}`,
		"output o.price =10; output o.dear =[{free: true}][item.price > 5]":                    `{"claim":{"id":1,"state":"open","amount":900},"o":{"price":10,"dear":[]}}`,
		"output a.claim =2; output a.n =claim.amount":                                          `{"claim":{"id":1,"state":"open","amount":900},"a":{"claim":2,"n":250}}`,
	} {
		h, _ := started(t, "work: serviceTask; job work; "+mappings+"\nstart -> work", before)
		got := h.live.waits[0].token.visible()
		if len(h.live.waits[0].element.Outputs) > 0 {
			h.must(end(h.live.waits[0], []byte(result)))
			got = h.live.Variables(nil)
		}
		require.JSONEq(t, want, string(got), mappings)
	}
}
