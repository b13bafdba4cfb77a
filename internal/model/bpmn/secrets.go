package bpmn

import (
	"cmp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
	"github.com/millrace-io/millrace/internal/schema/api"
)

func isSecret(path []string) bool {
	return len(path) > 1 && path[0] == feel.Provided && path[1] == "secrets"
}

// secretInputs finds the secrets in an element's input mappings. Only these are resolved, so no variable can ask for one.
func (p *parser) secretInputs(e *Element, n *node) {
	for _, m := range e.Inputs {
		names := p.secretsOf(n, m.Source.Expression)
		switch {
		case len(names) == 0:
		case e.Kind != JobTask || isConnector(e.Job.Type.Static):
			p.refuseNew(n, "only a task for a job worker can map camunda.secrets: move the mapping there, or give a connector {{secrets.NAME}}")
		case strings.ContainsAny(strings.TrimSpace(m.Source.Expression.String())[:1], "{["):
			p.refuseNew(n, "a mapping with camunda.secrets must give a string: map each member by itself, to a target such as auth.token")
		default:
			e.Secrets = append(e.Secrets, &api.SecretInput{Target: m.Target, Names: names})
		}
	}
}

func (p *parser) secretsOf(n *node, source *feel.Expression) (names []string) {
	if source == nil {
		return nil
	}
	for _, use := range source.Uses() {
		switch path := use.Path; {
		case !isSecret(path):
		case len(path) != 3 || !api.IsSecretName(path[2]):
			p.refuseNew(n, "%.100s is not a secret: write camunda.secrets.NAME, with letters, digits, dots, dashes and underscores", strings.Join(path, "."))
		default:
			names = append(names, path[2])
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(a, b)) })
	return slices.Compact(names)
}

// refuseNew refuses a file unless it is stored already.
func (p *parser) refuseNew(n *node, format string, args ...any) {
	if !p.stored {
		p.refuse(n, format, args...)
	}
}
