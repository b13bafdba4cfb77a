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
		for _, operand := range sumOfJoin(n) {
			o.Parts = append(o.Parts, e.outlineOf(operand))
		}
		if o.Parts != nil {
			return Outline{Form: Sum, Parts: o.Parts}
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

// sumOfJoin returns the operands of the sum that stands for string join([a, b], "/"), or nil for any other call.
func sumOfJoin(call callNode) (operands []node) {
	if name, ok := call.callee.(nameNode); !ok || name.name != "string join" || len(call.arguments) == 0 || len(call.arguments) > 2 {
		return nil
	}
	list, _ := call.arguments[0].value.(listNode)
	for i, item := range list.items {
		if i > 0 && len(call.arguments) == 2 {
			delimiter, ok := call.arguments[1].value.(literalNode)
			if !ok {
				return nil
			}
			operands = append(operands, delimiter)
		}
		operands = append(operands, item)
	}
	return operands
}

func (e *Expression) alone(tree node) func() *Expression {
	return sync.OnceValue(func() *Expression {
		part, _ := Functions(nil).assemble(e.source, func() node { return tree })
		return part
	})
}
