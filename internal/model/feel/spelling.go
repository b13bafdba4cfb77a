package feel

import "slices"

// Typed is a name among Functions which says that the expression's names may have declared types, to which their text
// has been converted. A conversion such as number(x) takes only text, so there it gets such a value spelled out again.
const Typed = "#typed"

// A Use is one place where an expression reads a name, or a member of one.
type Use struct {
	Path []string
	// AsText says that the value only goes into a conversion from text.
	AsText bool
}

// Provided is the name under which expressions find what the engine provides. A variable of that name hides it all.
const Provided = "camunda"

// Uses returns those of an expression that was compiled with Typed, or that reads Provided.
func (e *Expression) Uses() []Use { return e.uses }

// A spelledNode gives the text of a number, a date, a time or a duration, and any other value as it is.
type spelledNode struct {
	operand       node
	keepsDateTime bool
}

// editsText has the functions that make text of the text in their first argument.
var editsText = []string{"substring", "substring before", "substring after", "upper case", "lower case", "trim", "replace"}

// spellFor rewrites the only or first argument of a built-in function, if that converts from text.
func (c *compiler) spellFor(function string, arguments []node) {
	switch {
	case function == "number" || function == "duration":
		arguments[0] = c.asText(arguments[0])
	case len(arguments) != 1:
	case (function == "date" || function == "time" || function == "date and time") && c.isText(arguments[0]):
		arguments[0] = c.asText(arguments[0])
	case function == "date and time": // It also takes a value of its own type.
		arguments[0] = spelledNode{arguments[0], true}
	}
}

// isText reports whether a node is evidently meant to give text.
func (c *compiler) isText(tree node) bool {
	switch n := tree.(type) {
	case literalNode:
		_, ok := n.value.(string)
		return ok
	case binaryNode:
		return n.operator == "+" && (c.isText(n.left) || c.isText(n.right))
	case callNode:
		callee, _ := n.callee.(nameNode)
		bound, _ := c.local(callee.name)
		return slices.Contains(editsText, callee.name) && !bound.isFunction && len(n.arguments) > 0 && n.arguments[0].name == ""
	}
	return false
}

// asText has each value from which a node makes its text spelled out.
func (c *compiler) asText(tree node) node {
	switch n := tree.(type) {
	case literalNode:
		return n
	case ifNode:
		return ifNode{n.condition, c.asText(n.then), c.asText(n.otherwise)}
	case binaryNode:
		if c.isText(n) {
			return binaryNode{n.operator, c.asText(n.left), c.asText(n.right)}
		}
	case callNode:
		if c.isText(n) {
			n.arguments = slices.Clone(n.arguments)
			n.arguments[0].value = c.asText(n.arguments[0].value)
			return n
		}
	}
	return spelledNode{operand: tree}
}

func (c *compiler) spelled(n spelledNode) code {
	operand := c.compileNode(n.operand) // It adds nothing to the size or the depth of what the author wrote.
	if isNamed(n.operand) {
		c.noteUse(n.operand)
		c.uses[len(c.uses)-1].AsText = true
	}
	return func(m *machine, f *frame) Value {
		v := operand(m, f)
		switch v.(type) {
		case Number, Date, Time, DayTimeDuration, YearMonthDuration:
			return toString(m, v)
		case DateTime:
			if !n.keepsDateTime {
				return toString(m, v)
			}
		}
		return v
	}
}

// noteUse is called once a node has been compiled.
func (c *compiler) noteUse(tree node) {
	switch n := tree.(type) {
	case nameNode:
		c.uses = append(c.uses, Use{Path: []string{n.name}})
	case pathNode:
		if isNamed(n) {
			last := &c.uses[len(c.uses)-1]
			last.Path = append(last.Path, n.name)
		}
	}
}

// isNamed reports whether a node is a name, or a member of one at any depth.
func isNamed(tree node) bool {
	if n, ok := tree.(pathNode); ok {
		return isNamed(n.target)
	}
	_, ok := tree.(nameNode)
	return ok
}
