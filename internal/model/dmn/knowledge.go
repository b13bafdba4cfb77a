package dmn

import (
	"cmp"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// A knowledge is a business knowledge model: a function that decisions and other such models can require,
// and then call by its name.
type knowledge struct {
	name       string
	requires   []*knowledge
	definition *feel.Expression
	// result declares the type of its result.
	result element
}

// knowledgeModels reads all of a file's models. Each may name any other, so they are first only listed.
func (p *parser) knowledgeModels(elements []knowledgeElement) {
	if len(elements) > maxDecisions {
		p.refuse(p.owner, "the file has %d business knowledge models: give it at most %d", len(elements), maxDecisions)
		return
	}
	all := make([]*knowledge, len(elements))
	for i, e := range elements {
		p.owner = e.element
		all[i] = &knowledge{name: p.short(e.element, "name", cmp.Or(e.Variable.Name, e.Name, e.ID))}
		all[i].result = p.resultOf(e, all[i].name)
		if p.knowledge[p.id(e.element)] != nil {
			p.refuse(e.element, "another business knowledge model has this id: change one of them")
		}
		p.knowledge[e.ID] = all[i]
	}
	for i, e := range elements {
		p.owner = e.element
		all[i].requires = p.require(e.Knowledge)
		all[i].definition = p.expression(e.element, func() string { return p.function(e.Logic, all[i].result, p.functions) })
	}
	acyclic := map[*knowledge]bool{}
	for i, k := range all {
		if cyclic := findCycle(k, func(k *knowledge) []*knowledge { return k.requires }, acyclic); cyclic != nil {
			p.owner = elements[i].element
			p.refuse(p.owner, "its requirements go round in a circle through %q: remove one of the arrows", cyclic.name)
			return
		}
	}
}

// resultOf returns what declares the type of a model's result: its variable, unless that has the type of a function, or else its body.
func (p *parser) resultOf(e knowledgeElement, name string) (result element) {
	if t := p.types.named(e.Variable.TypeRef).resolved(); t != nil && t.feelName != "function" {
		result = e.Variable
	} else if len(e.Logic.Literals) == 1 {
		result = e.Logic.Literals[0].element
	}
	result.Name = name
	return result
}

// require returns the models that some arrows lead to, and lets the expressions that are compiled next call them.
func (p *parser) require(arrows []referenceElement) (required []*knowledge) {
	p.functions = nil
	p.used = usage{}
	for _, arrow := range arrows {
		id, local := strings.CutPrefix(arrow.Href, "#")
		if k := p.knowledge[id]; !local || k == nil {
			p.refuse(arrow.element, "it requires %q, which is not a business knowledge model of this file: draw the arrow again", arrow.Href)
		} else if !slices.Contains(required, k) {
			required = append(required, k)
			p.functions = append(p.functions, k.name)
			if p.types.named(k.result.TypeRef) != nil {
				p.functions = typed(p.functions)
			}
		}
	}
	return required
}

// define returns the names and the functions of some models. It changes what the series has bound.
func (e *evaluation) define(models []*knowledge) (names []string, functions []feel.Value, err error) {
	for _, k := range models {
		if e.defined[k] == nil {
			e.defined[k], err = e.defineOne(k)
			if err != nil {
				return nil, nil, err
			}
		}
		names = append(names, k.name)
		functions = append(functions, e.defined[k])
	}
	return names, functions, nil
}

func (e *evaluation) defineOne(k *knowledge) (feel.Value, error) {
	names, functions, err := e.define(k.requires)
	if err != nil {
		return nil, err
	}
	if err := e.show(names, functions); err != nil {
		return nil, err
	}
	return e.Eval(k.definition)
}
