package rest

import (
	"encoding/json"
	"fmt"

	"github.com/millrace-io/millrace/internal/schema/api"
)

type expressionRequest struct {
	Expression string          `json:"expression" doc:"FEEL after an equals sign. Any other text is its own result."`
	Variables  json.RawMessage `json:"variables,omitempty"`
	TenantID   string          `json:"tenantId,omitempty"`
	ScopeKey   unsupported     `json:"scopeKey"`
}

func evaluateExpression(_ *call, b *expressionRequest) *api.Request {
	return &api.Request{Tenant: b.TenantID, Op: &api.Request_EvaluateExpression{EvaluateExpression: &api.EvaluateExpression{Expression: b.Expression, Variables: b.Variables}}}
}

// An anyValue is JSON of any type.
type anyValue json.RawMessage

// MarshalJSON implements json.Marshaler.
func (v anyValue) MarshalJSON() ([]byte, error) { return json.RawMessage(v).MarshalJSON() }

type expressionResult struct {
	Expression        string              `json:"expression"`
	Result            anyValue            `json:"result"`
	Warnings          []expressionWarning `json:"warnings" doc:"One for each of the first variables that are missing, and of the first operations that gave null."`
	ReferencedSecrets []Null              `json:"referencedSecrets" doc:"Always empty."`
}

type expressionWarning struct {
	Message string `json:"message"`
}

func expressionResultOf(req *api.Request, resp *api.Response) expressionResult {
	result := resp.GetExpressionResult()
	warnings := list(result.GetMissingVariables(), func(name string) expressionWarning {
		return expressionWarning{fmt.Sprintf("there is no variable %.256q", name)}
	})
	for _, cause := range result.GetCauses() {
		warnings = append(warnings, expressionWarning{cause})
	}
	return expressionResult{req.GetEvaluateExpression().GetExpression(), result.GetValue(), warnings, []Null{}}
}
