package frontend

import (
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// evaluateExpression takes turns with the evaluations of decisions, and has the same budget as they do.
func (f *Frontend) evaluateExpression(op *api.EvaluateExpression, done func(*api.Response)) {
	bytes := op.SizeVT()
	finish := f.admitLocalRead(bytes, done)
	if finish == nil {
		return
	}
	f.withTime(finish, func(now time.Time) {
		f.localReads.run(firstDecisionFlow, bytes, func() *api.Response { return f.expressionResult(op, now) }, finish)
	})
}

// withTime calls evaluate with the time by a quorum of clocks, because the node's own may be wrong. If the node
// has never known that time, it refuses the request.
func (f *Frontend) withTime(done func(*api.Response), evaluate func(now time.Time)) {
	f.Loop.Post(func() {
		if now, known := f.Hosts.Time(); known {
			evaluate(time.UnixMilli(now))
		} else {
			done(RefuseForNow(false, api.Code_UNAVAILABLE, "this node has not yet found a quorum of clocks that agree"))
		}
	})
}

// maxMissingVariables bounds the names in one result.
const maxMissingVariables = 10

// A notingScope remembers the first names that are no variables, and the other causes of null.
type notingScope struct {
	requestScope
	missing []string
	causes  feel.Causes
}

// Causes implements feel.Inquisitive.
func (s *notingScope) Causes() *feel.Causes { return &s.causes }

// Variable implements feel.Scope.
func (s *notingScope) Variable(name string) ([]byte, bool) {
	value, ok := s.requestScope.Variable(name)
	if !ok && len(s.missing) < maxMissingVariables {
		s.missing = append(s.missing, name)
	}
	return value, ok
}

func (f *Frontend) expressionResult(op *api.EvaluateExpression, now time.Time) *api.Response {
	answer := func(result *api.ExpressionResult) *api.Response {
		return &api.Response{Result: &api.Response_ExpressionResult{ExpressionResult: result}}
	}
	source, isExpression := strings.CutPrefix(strings.TrimSpace(op.Expression), "=")
	if !isExpression {
		return answer(&api.ExpressionResult{Value: variables.AppendString(nil, []byte(op.Expression))})
	}
	expression, err := feel.Compile(source)
	if err != nil {
		return api.Failure(api.Code_INVALID_ARGUMENT, "the expression is not valid FEEL: %v", err)
	}
	scope := &notingScope{requestScope: requestScope{variables.IndexOf(op.Variables), feel.Seed{xxhash.Sum64String(f.IDPrefix), f.lastID.Add(1)}}}
	value, _, err := expression.Eval(scope, now)
	if err != nil {
		return api.Failure(api.Code_INVALID_ARGUMENT, "the evaluation failed: %v", err)
	}
	json, err := feel.AppendJSON(nil, value)
	if err != nil {
		return api.Failure(api.Code_INVALID_ARGUMENT, "the result cannot be JSON: %v", err)
	}
	return answer(&api.ExpressionResult{Value: json, MissingVariables: scope.missing, Causes: scope.causes.Texts()})
}
