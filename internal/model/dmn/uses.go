package dmn

import "github.com/millrace-io/millrace/internal/model/feel"

// A usage says how some expressions use a value and its members. What they only convert from text themselves is left
// as it came, because they may expect another spelling than FEEL's, as number(price, ".", ",") does.
type usage struct {
	// asValue is set if any use of the value as a whole is not one as text.
	asValue bool
	members map[string]*usage
}

// add notes the uses of an expression, whose names are the members of u.
func (u *usage) add(expression *feel.Expression) {
	for _, use := range expression.Uses() {
		at := u
		for _, name := range use.Path {
			if at.members == nil {
				at.members = map[string]*usage{}
			}
			if at.members[name] == nil {
				at.members[name] = new(usage)
			}
			at = at.members[name]
		}
		at.asValue = at.asValue || !use.AsText
	}
}

// sparing returns a type that admits anything wherever a value is used only as text. u may be nil.
func (t *dataType) sparing(u *usage) *dataType {
	switch {
	case t == nil || u == nil || u.asValue:
		return t
	case u.members == nil:
		return nil
	}
	resolved := t.resolved()
	if resolved == nil || resolved.components == nil {
		return t
	}
	narrowed := *resolved
	narrowed.spared = map[string]*dataType{}
	for name, member := range u.members {
		narrowed.spared[name] = resolved.components[name].sparing(member)
	}
	return &narrowed
}

func (t *dataType) component(name string) *dataType {
	if spared, ok := t.spared[name]; ok {
		return spared
	}
	return t.components[name]
}
