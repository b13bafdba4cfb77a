package feel

import "sync"

// An Outline is the outer structure of an expression. It tells the text that the author wrote from what is computed,
// which a result no longer does.
type Outline struct {
	Form Form
	// Text is that of a Written string.
	Text string
	// Variable is set for a Computed part that is only a name, or a member of one as in a.b.
	Variable string
	// Parts are the operands of a Sum, the items of a ListOf, the values of a ContextOf, or the two branches of a Choice.
	Parts []Outline
	// Names go with the Parts of a ContextOf.
	Names []string
	// Alone compiles a Computed part, or the condition of a Choice, without its surroundings. The names that
	// those define are then read as variables. It returns nil for a part that cannot stand alone.
	Alone func() *Expression
	// Hidden, if set, reports whether a name that Alone reads has since been given to something else. Outline leaves it to its caller.
	Hidden func(name string) bool
}

// A Form is the kind of an Outline.
type Form uint8

// The forms.
const (
	Computed Form = iota
	Written
	Sum
	ListOf
	ContextOf
	Choice
)

// Outline describes an expression that was made by the function Compile.
func (e *Expression) Outline() Outline {
	return e.outlineOf(parse(e.source, nil, (*parser).expression))
}

func (e *Expression) outlineOf(tree node) (o Outline) {
	switch n := tree.(type) {
	case literalNode:
		if text, ok := n.value.(string); ok {
			return Outline{Form: Written, Text: text}
		}
	case nameNode:
		return Outline{Variable: n.name, Alone: e.alone(tree)}
	case pathNode:
		if whole := e.outlineOf(n.target).Variable; whole != "" {
			return Outline{Variable: whole + "." + n.name, Alone: e.alone(tree)}
		}
	case binaryNode:
		if n.operator == "+" {
			return Outline{Form: Sum, Parts: []Outline{e.outlineOf(n.left), e.outlineOf(n.right)}}
		}
	case callNode:
		if n.callee == (nameNode{"get or else"}) && len(n.arguments) == 2 && n.arguments[0].name == "" {
			isSet := binaryNode{"!=", n.arguments[0].value, literalNode{}}
			return Outline{Form: Choice, Parts: []Outline{e.outlineOf(n.arguments[0].value), e.outlineOf(n.arguments[1].value)}, Alone: e.alone(isSet)}
		}
		if items, delimiter := literalJoin(n); items != nil {
			return e.outlineOfJoin(items, delimiter)
		}
	case ifNode:
		return Outline{Form: Choice, Parts: []Outline{e.outlineOf(n.then), e.outlineOf(n.otherwise)}, Alone: e.alone(n.condition)}
	case listNode:
		o.Form = ListOf
		for _, item := range n.items {
			o.Parts = append(o.Parts, e.outlineOf(item))
		}
		return o
	case contextNode:
		o.Form = ContextOf
		for _, entry := range n.entries {
			o.Names = append(o.Names, entry.name)
			o.Parts = append(o.Parts, e.outlineOf(entry.value))
		}
		return o
	}
	return Outline{Alone: e.alone(tree)}
}

// literalJoin returns the arguments of string join([a, b], "/"), or no items for any other call.
func literalJoin(call callNode) (items []node, delimiter string) {
	if name, ok := call.callee.(nameNode); !ok || name.name != "string join" || len(call.arguments) == 0 || len(call.arguments) > 2 {
		return nil, ""
	}
	if len(call.arguments) == 2 {
		literal, ok := call.arguments[1].value.(literalNode)
		if !ok {
			return nil, ""
		}
		delimiter, _ = literal.value.(string)
	}
	list, _ := call.arguments[0].value.(listNode)
	return list.items, delimiter
}

// outlineOfJoin has a choice for each item that may be null, since such a one is left out with its delimiter.
func (e *Expression) outlineOfJoin(items []node, delimiter string) Outline {
	// A condition that is nil always holds.
	onlyIf := func(condition node, o Outline) Outline {
		if condition == nil {
			return o
		}
		return Outline{Form: Choice, Parts: []Outline{o, {Form: Written}}, Alone: e.alone(condition)}
	}
	sum := Outline{Form: Sum}
	var hasBegun node
	for i, item := range items {
		o := e.outlineOf(item)
		var isSet node
		if o.Form != Written {
			isSet = binaryNode{"!=", item, literalNode{}}
		}
		if i > 0 && delimiter != "" {
			o = Outline{Form: Sum, Parts: []Outline{onlyIf(hasBegun, Outline{Form: Written, Text: delimiter}), o}}
		}
		sum.Parts = append(sum.Parts, onlyIf(isSet, o))
		if i == 0 || isSet == nil {
			hasBegun = isSet
		} else if hasBegun != nil {
			hasBegun = binaryNode{"or", hasBegun, isSet}
		}
	}
	return sum
}

func (e *Expression) alone(tree node) func() *Expression {
	return sync.OnceValue(func() *Expression {
		part, _ := Functions(nil).assemble(e.source, func() node { return tree })
		return part
	})
}
