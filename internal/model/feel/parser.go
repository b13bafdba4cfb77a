package feel

import (
	"slices"
	"strconv"
	"strings"
)

// parser reads by recursive descent and never backtracks, so its time is linear.
type parser struct {
	tokens  []token
	next    int
	nesting int
	// inputs counts the mentions of `?` so far.
	inputs int
	// ambiguous counts the declarations in scope of each name that has a keyword in it. One with a count of zero may still follow a dot.
	ambiguous map[string]int
}

func parse(source string, outside []string, grammar func(*parser) node) node {
	p := parser{tokens: tokenize(source)}
	for _, name := range outside {
		if member, ok := strings.CutPrefix(name, MemberPrefix); ok {
			p.declare(member, 0)
		} else {
			p.declare(name, 1)
		}
	}
	n := grammar(&p)
	if t := p.peek(0); t.kind != endToken {
		panic(p.unexpected("an operator or the end (a name with spaces needs backticks)"))
	}
	return n
}

func (p *parser) peek(ahead int) token { return p.tokens[min(p.next+ahead, len(p.tokens)-1)] }

func (p *parser) take() token {
	p.next++
	return p.peek(-1)
}

func (p *parser) accept(text string) bool {
	if !p.peek(0).is(text) {
		return false
	}
	p.next++
	return true
}

func (p *parser) expect(text string) {
	if !p.accept(text) {
		panic(p.unexpected(strconv.Quote(text)))
	}
}

func (p *parser) unexpected(wanted string) refusal {
	t := p.peek(0)
	if t.kind == endToken {
		return refuse(t.offset, "the expression ends too soon: add %s", wanted)
	}
	return refuse(t.offset, "found %.40q: expected %s", t.text, wanted)
}

// nest accounts for one more level of the tree. Links of a chain such as a+b+c count too: the
// parser loops over them, but the compiler and the closures recurse.
func (p *parser) nest() {
	p.nesting++
	if p.nesting > maxNesting {
		panic(refuse(p.peek(0).offset, "the expression nests more than %d deep: name its parts in a context", maxNesting))
	}
}

// separated reads items with commas between them, and then the closing symbol.
func (p *parser) separated(closing string, item func()) {
	if p.accept(closing) {
		return
	}
	for item(); p.accept(","); {
		item()
	}
	p.expect(closing)
}

// Precedence, from the loosest.
const (
	orLevel = iota + 1
	andLevel
	comparisonLevel
	sumLevel
	productLevel
	powerLevel
)

var precedence = map[string]int{
	"or": orLevel, "and": andLevel,
	"=": comparisonLevel, "!=": comparisonLevel, "<": comparisonLevel, "<=": comparisonLevel,
	">": comparisonLevel, ">=": comparisonLevel,
	"between": comparisonLevel, "in": comparisonLevel, "instance": comparisonLevel,
	"+": sumLevel, "-": sumLevel, "*": productLevel, "/": productLevel, "**": powerLevel,
}

func (p *parser) expression() node { return p.binary(orLevel) }

func (p *parser) binary(loosest int) node {
	defer func(outer int) { p.nesting = outer }(p.nesting)
	left := p.unary()
	for {
		t := p.peek(0)
		level := precedence[t.text]
		if level < loosest || !t.is(t.text) {
			return left
		}
		p.next++
		p.nest()
		left = p.operation(left, t.text, level)
	}
}

func (p *parser) operation(left node, operator string, level int) node {
	switch operator {
	case "between":
		low := p.binary(sumLevel)
		p.expect("and")
		return betweenNode{left, low, p.binary(sumLevel)}
	case "in":
		return inNode{left, p.unaryTests()}
	case "instance":
		p.expect("of")
		return instanceNode{left, p.typeName()}
	}
	return binaryNode{operator, left, p.binary(level + 1)}
}

func (p *parser) unary() node {
	p.nest()
	if p.accept("-") {
		return negationNode{p.unary()}
	}
	for n := p.primary(); ; p.nest() {
		switch t := p.peek(0); {
		case p.accept("."):
			n = pathNode{n, p.propertyName()}
		case t.is("[") && startsValue(p.peek(1)):
			p.next++
			n = filterNode{n, p.expression()}
			p.expect("]")
		case t.is("(") && isPath(n):
			n = p.call(n, t.offset)
		default:
			return n
		}
	}
}

func isPath(n node) bool {
	_, ok := n.(pathNode)
	return ok
}

// startsValue tells a filter from the bracket that closes a range like [1..5[.
func startsValue(t token) bool {
	if t.kind == symbolToken {
		return strings.Contains("([{-@", t.text)
	}
	return t.kind != endToken && !isKeyword(t)
}

// cell reads unary tests that stand alone, as a condition on the name `?`.
func (p *parser) cell() node {
	if p.peek(0).kind == endToken || p.peek(1).kind == endToken && p.accept("-") {
		return literalNode{true}
	}
	negated := p.peek(0).is("not") && p.peek(1).is("(")
	if negated {
		p.next += 2
	}
	tests := inNode{nameNode{inputName}, []unaryTest{p.unaryTest(orLevel)}}
	for p.accept(",") {
		tests.tests = append(tests.tests, p.unaryTest(orLevel))
	}
	if !negated {
		return tests
	}
	p.expect(")")
	return callNode{callee: nameNode{"not"}, arguments: []namedNode{{value: tests}}}
}

func (p *parser) unaryTests() []unaryTest {
	if !p.accept("(") {
		return []unaryTest{p.unaryTest(sumLevel)}
	}
	tests := []unaryTest{p.unaryTest(orLevel)}
	if tests[0].operator == "" && p.accept("..") {
		return []unaryTest{{operand: p.rangeFrom(tests[0].operand, false)}}
	}
	for p.accept(",") {
		tests = append(tests, p.unaryTest(orLevel))
	}
	p.expect(")")
	return tests
}

func (p *parser) unaryTest(loosest int) unaryTest {
	if t := p.peek(0); t.kind == symbolToken && precedence[t.text] == comparisonLevel {
		p.next++
		return unaryTest{operator: t.text, operand: p.binary(sumLevel)}
	}
	before := p.inputs
	operand := p.binary(loosest)
	return unaryTest{operand: operand, usesInput: p.inputs > before}
}

// Longer names come before those that they start with.
var typeNames = []string{
	"Any", "boolean", "number", "string", "date and time", "date", "time",
	"days and time duration", "years and months duration", "list", "context", "range", "function",
}

func (p *parser) typeName() string {
	if name, ok := p.phrase(typeNames); ok {
		return name
	}
	panic(p.unexpected("one of the types " + strings.Join(typeNames, ", ")))
}

// phrase takes the first of the phrases whose words come next.
func (p *parser) phrase(phrases []string) (string, bool) {
	for _, phrase := range phrases {
		if words := strings.Count(phrase, " ") + 1; p.words(words) == phrase {
			p.next += words
			return phrase, true
		}
	}
	return "", false
}

// words joins the next tokens with spaces, if they are all words.
func (p *parser) words(count int) string {
	words := make([]string, count)
	for i := range words {
		if p.peek(i).kind != wordToken {
			return ""
		}
		words[i] = p.peek(i).text
	}
	return strings.Join(words, " ")
}

// keywords end a name. The words that start an expression, such as `if`, do not need to.
var keywords = []string{"and", "or", "in", "between", "instance", "then", "else", "return", "satisfies"}

func isKeyword(t token) bool { return t.kind == wordToken && slices.Contains(keywords, t.text) }

// maxAmbiguousWords bounds how far the parser looks ahead for a name with a keyword in it.
const maxAmbiguousWords = 16

// IsAmbiguous reports whether a name has a keyword in it, as "days in weekend" has. Without backticks, such
// words are a name only where it is declared.
func IsAmbiguous(name string) bool {
	return strings.Contains(name, " ") && slices.ContainsFunc(strings.Fields(name), func(word string) bool { return slices.Contains(keywords, word) })
}

// declare brings a name into scope with a change of 1, and takes it out with -1.
func (p *parser) declare(name string, change int) {
	if !IsAmbiguous(name) {
		return
	}
	if p.ambiguous == nil {
		p.ambiguous = map[string]int{}
	}
	p.ambiguous[name] += change
}

// ambiguousName takes the most words that are a name with a keyword in it. It must be in scope, unless it follows a dot.
func (p *parser) ambiguousName(afterDot bool) (name string, ok bool) {
	if p.ambiguous == nil {
		return "", false
	}
	var words []byte
	taken := 0
	for n := 0; n < maxAmbiguousWords && (p.peek(n).kind == wordToken || p.peek(n).kind == numberToken); n++ {
		words = append(words, p.peek(n).text...)
		if inScope, known := p.ambiguous[string(words)]; inScope > 0 || known && afterDot {
			name = string(words)
			taken = n + 1
		}
		words = append(words, ' ')
	}
	p.next += taken
	return name, taken > 0
}

func (p *parser) name() string {
	if t := p.peek(0); t.kind != wordToken && t.kind != quotedToken {
		panic(p.unexpected("a name"))
	}
	return p.take().text
}

// spacedName reads a name where what follows is always a symbol, so it may have several words.
func (p *parser) spacedName() string {
	words := []string{p.name()}
	for p.peek(0).kind == wordToken || p.peek(0).kind == numberToken {
		words = append(words, p.take().text)
	}
	return strings.Join(words, " ")
}

func (p *parser) propertyName() string {
	if name, ok := p.ambiguousName(true); ok {
		return name
	}
	if name, ok := p.phrase([]string{"time offset", "start included", "end included"}); ok {
		return name
	}
	return p.name()
}
