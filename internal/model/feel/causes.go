package feel

import (
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/platform/spelling"
)

// An Inquisitive scope is told why the operations of an evaluation have given null.
type Inquisitive interface {
	Causes() *Causes
}

// Causes holds the first operations that have made a null, and the latest. Those that only pass one on are left out.
// It keeps their operands, and puts nothing into words until it is asked. No steps are charged for it.
type Causes struct{ noted []cause }

const (
	maxCauses = 4
	// maxOperands is how many of a cause's operands are shown.
	maxOperands = 3
)

type causeKind uint8

const (
	failedOperator causeKind = iota
	failedFunction
	missingMember
	// wrongOperand is an operand of a construct, such as a loop. The cause's name says what it must be.
	wrongOperand
)

type cause struct {
	kind causeKind
	// name is that of the operator, the function or the member.
	name     string
	operands [maxOperands]Value
	count    int
}

// Reset forgets all, and keeps the memory.
func (c *Causes) Reset() {
	clear(c.noted)
	c.noted = c.noted[:0]
}

// null notes the cause of a null, which it returns.
func (m *machine) null(kind causeKind, name string, operands ...Value) Value {
	if m.madeNull && slices.Contains(operands, nil) {
		return nil
	}
	m.madeNull = true
	scope, ok := m.scope.(Inquisitive)
	if !ok {
		return nil
	}
	c := scope.Causes()
	next := cause{kind: kind, name: name, count: len(operands)}
	copy(next.operands[:], operands)
	if !slices.ContainsFunc(c.noted, next.isLike) {
		c.noted = append(c.noted[:min(len(c.noted), maxCauses-1)], next)
	}
	return nil
}

// isLike keeps the turns of a loop from filling the list.
func (c cause) isLike(other cause) bool {
	return c.kind == other.kind && c.name == other.name &&
		TypeName(c.operands[0]) == TypeName(other.operands[0]) && TypeName(c.operands[1]) == TypeName(other.operands[1])
}

// Texts describes each cause. Missing variables are not among them, since the scope knows those.
func (c *Causes) Texts() (texts []string) {
	for _, noted := range c.noted {
		texts = append(texts, noted.String())
	}
	return texts
}

func (c cause) String() string {
	var operands []string
	for _, v := range c.operands[:min(c.count, maxOperands)] {
		operands = append(operands, describe(v))
	}
	if c.count > maxOperands {
		operands = append(operands, "more")
	}
	all := strings.Join(operands, " and ")
	switch c.kind {
	case failedOperator:
		return fmt.Sprintf("%q gives null for %s%s", c.name, all, c.operatorHint())
	case failedFunction:
		return fmt.Sprintf("%s() gives null for %s%s", c.name, all, c.functionHint())
	case missingMember:
		return fmt.Sprintf("%s has no member %.60q%s", all, c.name, c.memberHint())
	}
	return c.name + ", and not " + all
}

func describe(v Value) string {
	switch v := v.(type) {
	case nil:
		return "null"
	case string:
		return fmt.Sprintf("the string %.60q", v)
	case List:
		return fmt.Sprintf("a list of length %d", len(v))
	case *Context, Function, Range:
		return "a " + TypeName(v)
	}
	return fmt.Sprintf("the %s %.60s", TypeName(v), fmt.Sprint(v))
}

func (c cause) operatorHint() string {
	a := c.operands[0]
	b := c.operands[1]
	_, isText := a.(string)
	_, otherIsText := b.(string)
	divisor, isNumber := b.(Number)
	switch {
	case a == nil || b == nil:
	case c.name == "/" && isNumber && divisor.cmp(integer(0)) == 0:
		return ": nothing can be divided by zero"
	case isText != otherIsText:
		return ": convert one of them, as with number() or string()"
	case TypeName(a) == TypeName(b) && (TypeName(a) == "time" || TypeName(a) == "date and time"):
		if _, _, placed := instants(a, b); !placed {
			return ": give both a zone, or neither"
		}
	}
	return ""
}

func (c cause) functionHint() string {
	text, isText := c.operands[0].(string)
	switch {
	case !isText || c.count > 1:
	case c.name == "number":
		return `: write it like 1234.5, or name its separators, as in number(text, ".", ",")`
	case c.name == "date" && isWrittenAsDate(text):
		return ": " + noSuchDay
	case c.name == "date":
		return ": write it like 2027-03-01"
	case c.name == "date and time":
		return ": " + whyNoDateTime(text)
	case c.name == "time":
		return ": write it like 09:30:00 or 09:30:00+02:00"
	case c.name == "duration":
		return ": write it like PT48H, P7D or P1Y6M"
	}
	var signatures []string
	for _, b := range builtins[c.name] {
		signatures = append(signatures, b.signature)
	}
	return ": compare with " + strings.Join(signatures, " or ")
}

func (c cause) memberHint() string {
	const maxCompared = 100
	context, ok := c.operands[0].(*Context)
	if !ok {
		return ""
	}
	var names []string
	for _, e := range context.entries[:min(len(context.entries), maxCompared)] {
		names = append(names, e.name)
	}
	if nearest := spelling.Nearest(c.name, slices.Values(names)); nearest != "" {
		return fmt.Sprintf(", but one named %q", nearest)
	}
	return ""
}
