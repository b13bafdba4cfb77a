package process

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/millrace-io/millrace/internal/model/bpmn"
	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// The context feel.Provided is made when an expression reads it, and has only the members that the expression names.
// The cluster variables come from the shard's own rows, so every replica gives the same.

func (s *expressionScope) provided() (doc []byte) {
	if s.token == nil { // A start event's condition or timer has no instance yet.
		return nil
	}
	doc = variables.Append(nil, []byte("processInstance"), s.runner.inst.identity())
	s.clusterVariables = s.runner.clusterVariables()
	if s.clusterVariables != nil {
		doc = variables.Append(doc, []byte("vars"), s.clusterVariables)
	}
	if s.token.element != nil && s.token.element.Secrets != nil && s.uses != nil {
		doc = variables.Append(doc, []byte("secrets"), s.placeholders())
	}
	return doc
}

// placeholders returns camunda.secrets. No value of a secret ever comes to a shard.
func (s *expressionScope) placeholders() []byte {
	var members store
	prefix := api.SecretPlaceholder
	if s.masksSecrets {
		prefix = strings.ReplaceAll(prefix, ".", "#")
	}
	for _, use := range s.uses {
		if path := use.Path; len(path) == 3 && path[1] == "secrets" {
			members.set(variables.Append(nil, []byte(path[2]), variables.AppendString(nil, []byte(prefix+path[2]))))
		}
	}
	if members.empty() {
		return null
	}
	return members.document()
}

// refuseSpelledSecrets fails an input mapping whose result has a placeholder that came from data, where the gateway would
// resolve it. Such a one is still there when the source is evaluated with masked secrets, even if it was put together from parts.
func (r *Runner) refuseSpelledSecrets(m bpmn.Mapping, result []byte) *failure {
	element := r.scope.token.element
	if element == nil || element.Secrets == nil || m.Source.Expression == nil || !bytes.Contains(result, []byte(api.SecretPlaceholder)) {
		return nil
	}
	var names []string
	for _, input := range element.Secrets {
		if len(m.Target) <= len(input.Target) && slices.Equal(m.Target, input.Target[:len(m.Target)]) {
			names = append(names, input.Names...)
		}
	}
	if names == nil {
		return nil
	}
	r.scope.masksSecrets = true
	masked, f := r.evaluateJSON(m.Source.Expression)
	r.scope.masksSecrets = false
	for _, name := range names {
		r.chargeExpression(len(masked) / bytesPerWork)
		if placeholder := api.SecretPlaceholder + name; bytes.Contains(masked, []byte(placeholder)) {
			return fail(ioMappingError, "the input %s would get a secret from data that spells %s: correct that data", strings.Join(m.Target, "."), placeholder)
		}
	}
	return f
}

func (inst *Instance) identity() []byte {
	businessID := null
	if inst.BusinessID != "" {
		businessID = variables.AppendString(nil, []byte(inst.BusinessID))
	}
	doc := variables.Append(nil, []byte("key"), strconv.AppendUint(nil, inst.Key, 10))
	return variables.Append(doc, []byte("businessId"), businessID)
}

// mayRead reports whether the expression can reach a path. A decision has no uses, and can reach any.
func (s *expressionScope) mayRead(path ...string) bool {
	return s.uses == nil || slices.ContainsFunc(s.uses, func(use feel.Use) bool {
		common := min(len(path), len(use.Path))
		return slices.Equal(path[:common], use.Path[:common])
	})
}

// clusterVariables returns camunda.vars, or nil if the expression can reach none of them.
func (r *Runner) clusterVariables() (doc []byte) {
	if r.host == nil {
		return r.recordedClusterVariables
	}
	if !r.scope.mayRead(feel.Provided, "vars") {
		return nil
	}
	global, own := r.host.ClusterVariables(api.TenantOf(r.inst.Model.ID))
	r.work += (len(global) + len(own)) * (1 + len(r.scope.uses)) / tokensPerWork
	for _, scope := range []struct {
		name      string
		variables []*api.ClusterVariable
	}{{"cluster", global}, {"tenant", own}, {"env", slices.Concat(global, own)}} {
		var members store
		for _, v := range scope.variables {
			if r.scope.mayRead(feel.Provided, "vars", scope.name, v.Name) {
				members.set(variables.Append(nil, []byte(v.Name), v.Value))
			}
		}
		if !members.empty() {
			doc = variables.Append(doc, []byte(scope.name), members.document())
		}
	}
	r.work += len(doc) / bytesPerWork
	return doc
}
