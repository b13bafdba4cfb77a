package bpmn

import "strings"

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
		b.Tag = p.fixed(n, "version tag", n.attr("versionTag"))
	default:
		p.refuse(n, "the binding type %.40q is not known: choose latest, deployment or versionTag", kind)
	}
	return b
}
