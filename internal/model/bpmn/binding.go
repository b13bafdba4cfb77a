package bpmn

import (
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// BindingType says which version of another resource a model means.
type BindingType uint8

// The types of binding, in the order of record.Binding's.
const (
	Latest BindingType = iota
	SameDeployment
	ByVersionTag
)

// A Binding names a process, a decision or a form.
type Binding struct {
	ID   Text
	Type BindingType
	Tag  string
	// TagFrom gives the tag, if that is an expression. Only a decision's can be.
	TagFrom *feel.Expression
}

// binding reads an extension whose attribute idAttr names the resource.
func (p *parser) binding(n *node, idAttr string) Binding {
	b := Binding{ID: p.name(n, idAttr, n.attr(idAttr))}
	switch kind := strings.TrimSpace(n.attr("bindingType")); kind {
	case "", "latest":
	case "deployment":
		b.Type = SameDeployment
	case "versionTag":
		b.Type = ByVersionTag
		if n.is("calledDecision") {
			tag := p.name(n, "version tag", n.attr("versionTag"))
			b.Tag = tag.Static
			b.TagFrom = tag.Expression
		} else {
			b.Tag = p.fixed(n, "version tag", n.attr("versionTag"))
		}
	default:
		p.refuse(n, "the binding type %.40q is not known: choose latest, deployment or versionTag", kind)
	}
	return b
}
