package feel

import (
	"cmp"
	"fmt"
)

// inputName stands for the tested value in a unary test: x in (? > 5).
const inputName = "?"

type compiler struct {
	// slots numbers the names that may turn out to be variables of the scope.
	slots map[string]int
	// aiCalls has the arguments of each call of fromAi.
	aiCalls      [][]node
	patternCalls []patternCall
	// locals are the names bound around the node being compiled, innermost last. They tell the
	// call of a function literal from a mistyped built-in.
	locals []local
	// outside has the functions that are bound around the whole expression.
	outside Functions
	// nodes counts what has been compiled, to price a body that runs repeatedly.
	nodes int
	// readingNodes counts those of them that build nothing.
	readingNodes int
	height       int
	// typed says that outside has Typed. The uses are noted only then, or if the source has the name Provided.
	typed, mayReadProvided bool
	uses                   []Use
}

type local struct {
	name       string
	isFunction bool
}

func (c *compiler) compile(n node) code {
	// The parser limits chains one at a time, and one chain can be the first link of another.
	c.height++
	if c.height > maxNesting {
		panic(refuse(0, "the expression nests more than %d deep: name its parts in a context", maxNesting))
	}
	c.nodes++
	if onlyReads(n) {
		c.readingNodes++
	}
	outer := len(c.locals)
	run := c.compileNode(n)
	if c.typed || c.mayReadProvided {
		c.noteUse(n)
	}
	c.locals = c.locals[:outer]
	c.height--
	return run
}

// onlyReads reports whether a node builds no value, apart from what it charges for itself.
func onlyReads(n node) bool {
	switch n := n.(type) {
	case literalNode, nameNode, pathNode, ifNode:
		return true
	case binaryNode:
		return precedence[n.operator] <= comparisonLevel
	}
	return false
}

func (c *compiler) compileNode(n node) code {
	switch n := n.(type) {
	case literalNode:
		return func(*machine, *frame) Value { return n.value }
	case nameNode:
		return c.name(n.name)
	case negationNode:
		operand := c.compile(n.operand)
		return func(m *machine, f *frame) Value {
			v := operand(m, f)
			if negated := negate(v); negated != nil {
				return negated
			}
			return m.null(failedOperator, "-", v)
		}
	case binaryNode:
		return c.binary(n)
	case betweenNode:
		return c.between(n)
	case inNode:
		return c.in(n)
	case instanceNode:
		return c.instanceOf(n)
	case ifNode:
		return c.conditional(n)
	case loopNode:
		return c.loop(n)
	case listNode:
		return c.list(n)
	case contextNode:
		return c.context(n)
	case rangeNode:
		return c.interval(n)
	case pathNode:
		target := c.compile(n.target)
		return func(m *machine, f *frame) Value { return m.property(target(m, f), n.name) }
	case filterNode:
		return c.filter(n)
	case functionNode:
		return c.function(n)
	case spelledNode:
		return c.spelled(n)
	case callNode:
		return c.call(n)
	}
	panic(fmt.Sprintf("feel: the parser made a %T, which the compiler does not know", n))
}

// repeated compiles a node that may run many times, and charges each run for all its nodes.
// Other nodes run at most once, and are charged for when the evaluation begins.
func (c *compiler) repeated(n node) code {
	nodesBefore := c.nodes
	readingBefore := c.readingNodes
	run := c.compile(n)
	reading := c.readingNodes - readingBefore
	building := c.nodes - nodesBefore - reading
	reads := readsPerRepeat + reading + building*readsPerStep
	return func(m *machine, f *frame) Value {
		m.read(reads)
		return run(m, f)
	}
}

func (c *compiler) name(name string) code {
	slot, ok := c.slots[name]
	if !ok {
		slot = len(c.slots)
		c.slots[name] = slot
	}
	return func(m *machine, f *frame) Value { return m.lookup(f, name, slot) }
}

func (c *compiler) binary(n binaryNode) code {
	left := c.compile(n.left)
	right := c.compile(n.right)
	if n.operator == "and" || n.operator == "or" {
		return logical(left, right, n.operator == "or")
	}
	operate := operators[n.operator]
	if precedence[n.operator] == comparisonLevel { // A comparison charges for its operands itself.
		return func(m *machine, f *frame) Value { return m.apply(n.operator, operate, left(m, f), right(m, f)) }
	}
	return func(m *machine, f *frame) Value {
		a := left(m, f)
		b := right(m, f)
		m.touch(a)
		m.touch(b)
		return m.apply(n.operator, operate, a, b)
	}
}

func (m *machine) apply(name string, operate operator, a, b Value) Value {
	if result := operate(m, a, b); result != nil {
		return result
	}
	return m.null(failedOperator, name, a, b)
}

// settles folds a condition into a verdict.
func (m *machine) settles(v *verdict, condition Value) bool {
	if _, ok := condition.(bool); !ok {
		m.null(wrongOperand, mustBeBoolean, condition)
	}
	return v.settledBy(condition)
}

const mustBeBoolean = "a condition must be true or false"

func logical(left, right code, decisive bool) code {
	return func(m *machine, f *frame) Value {
		v := verdict{decisive: decisive}
		_ = m.settles(&v, left(m, f)) || m.settles(&v, right(m, f))
		return v.result()
	}
}

func (c *compiler) between(n betweenNode) code {
	value := c.compile(n.value)
	low := c.compile(n.low)
	high := c.compile(n.high)
	return func(m *machine, f *frame) Value {
		v := value(m, f)
		r := Range{low(m, f), high(m, f), true, true}
		if inside := m.within(v, r); inside != nil {
			return inside
		}
		return m.null(failedOperator, "between", v, r.start, r.end)
	}
}

func (c *compiler) in(n inNode) code {
	value := c.compile(n.value)
	tests := make([]testCode, len(n.tests))
	for i, test := range n.tests {
		tests[i] = c.unaryTest(test)
	}
	return func(m *machine, f *frame) Value {
		input := value(m, f)
		v := verdict{decisive: true}
		for _, test := range tests {
			if v.settledBy(test(m, f, input)) {
				break
			}
		}
		return v.result()
	}
}

type testCode func(m *machine, f *frame, input Value) Value

func (c *compiler) unaryTest(t unaryTest) testCode {
	operand := c.compile(t.operand)
	if t.usesInput {
		return func(m *machine, f *frame, input Value) Value {
			return operand(m, &frame{name: inputName, value: input, parent: f})
		}
	}
	name := cmp.Or(t.operator, "in")
	test := (*machine).isIn
	switch t.operand.(type) {
	case literalNode:
		test = operators["="]
	case rangeNode:
		test = withinBounds
	}
	if t.operator != "" {
		test = operators[t.operator]
	}
	return func(m *machine, f *frame, input Value) Value { return m.apply(name, test, input, operand(m, f)) }
}

func (c *compiler) instanceOf(n instanceNode) code {
	value := c.compile(n.value)
	return func(m *machine, f *frame) Value {
		v := value(m, f)
		return TypeName(v) == n.typeName || n.typeName == "Any" && v != nil
	}
}

func (c *compiler) conditional(n ifNode) code {
	condition := c.compile(n.condition)
	then := c.compile(n.then)
	otherwise := c.compile(n.otherwise)
	return func(m *machine, f *frame) Value {
		if m.settles(&verdict{decisive: true}, condition(m, f)) {
			return then(m, f)
		}
		return otherwise(m, f)
	}
}

func (c *compiler) list(n listNode) code {
	items := make([]code, len(n.items))
	for i, item := range n.items {
		items[i] = c.compile(item)
	}
	return func(m *machine, f *frame) Value {
		list := make(List, len(items))
		for i, item := range items {
			list[i] = item(m, f)
		}
		return list
	}
}

// context lets each entry see the ones before it. A function sees the finished context, and so
// can call itself.
func (c *compiler) context(n contextNode) code {
	values := make([]code, len(n.entries))
	for i, e := range n.entries {
		_, isFunction := e.value.(functionNode)
		c.locals = append(c.locals, local{e.name, isFunction})
		values[i] = c.compile(e.value)
	}
	return func(m *machine, f *frame) Value {
		context := &Context{entries: make([]entry, 0, len(values))}
		inner := &frame{entries: context, parent: f}
		for i, value := range values {
			m.put(context, n.entries[i].name, value(m, inner))
		}
		return context
	}
}

func (c *compiler) interval(n rangeNode) code {
	start := c.compile(n.start)
	end := c.compile(n.end)
	return func(m *machine, f *frame) Value {
		r := Range{start(m, f), end(m, f), n.startIncluded, n.endIncluded}
		if _, ordered := m.compare(r.start, r.end); !ordered {
			return m.null(failedOperator, "..", r.start, r.end)
		}
		return r
	}
}
