package feel

// node is one of the types below.
type node any

type (
	literalNode  struct{ value Value }
	nameNode     struct{ name string }
	negationNode struct{ operand node }
	binaryNode   struct {
		operator    string
		left, right node
	}
	betweenNode struct{ value, low, high node }
	inNode      struct {
		value node
		tests []unaryTest
	}
	instanceNode struct {
		value    node
		typeName string
	}
	ifNode struct{ condition, then, otherwise node }
	// loopNode is a for, some or every.
	loopNode struct {
		keyword   string
		iterators []iterator
		body      node
	}
	listNode    struct{ items []node }
	contextNode struct{ entries []namedNode }
	rangeNode   struct {
		start, end                 node
		startIncluded, endIncluded bool
	}
	pathNode struct {
		target node
		name   string
	}
	filterNode   struct{ target, condition node }
	functionNode struct {
		parameters []string
		body       node
	}
	callNode struct {
		offset int
		callee node
		// Either all the arguments have names or none has.
		arguments []namedNode
	}
)

type namedNode struct {
	name  string
	value node
}

// unaryTest is one alternative after `in`. Its operator is empty unless it is like `< 5`.
type unaryTest struct {
	operator string
	operand  node
	// usesInput is set if the operand mentions `?`, and so is a condition rather than a value.
	usesInput bool
}

// iterator runs over the list in source or, if it has an end, counts from source to end.
type iterator struct {
	name        string
	source, end node
}
