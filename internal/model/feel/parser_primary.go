package feel

import "strings"

func (p *parser) primary() node {
	switch t := p.peek(0); {
	case t.kind == numberToken:
		n, ok := parseNumber(p.take().text)
		if !ok {
			panic(refuse(t.offset, "the number is out of range: keep its exponent within ±%d", maxExponent-1))
		}
		return literalNode{n}
	case t.kind == stringToken:
		return literalNode{p.take().text}
	case t.kind == quotedToken || t.kind == wordToken && (!isKeyword(t) || p.peek(1).is("(")):
		return p.word()
	case p.accept("@"):
		return p.temporalLiteral()
	case p.accept("("):
		return p.parenthesized()
	case p.accept("["):
		return p.listOrRange()
	case p.accept("]"):
		start := p.expression()
		p.expect("..")
		return p.rangeFrom(start, false)
	case p.accept("{"):
		return p.context()
	case t.is("=") && p.next == 0:
		panic(refuse(t.offset, `the expression starts with a second "=": remove it`))
	}
	panic(p.unexpected("a value"))
}

func (p *parser) word() node {
	offset := p.peek(0).offset
	if name, ok := p.ambiguousName(false); ok && p.peek(0).is("(") {
		return p.call(nameNode{name}, offset)
	} else if ok {
		return nameNode{name}
	}
	switch t := p.peek(0); {
	case p.accept("null"):
		return literalNode{}
	case p.accept("true"), p.accept("false"):
		return literalNode{t.text == "true"}
	case p.accept("if"):
		return p.conditional()
	case p.accept("for"):
		return p.loop(t.text, "return")
	case p.accept("some"), p.accept("every"):
		return p.loop(t.text, "satisfies")
	case p.accept("function"):
		return p.function()
	}
	if name, ok := p.functionName(); ok {
		return p.call(nameNode{name}, offset)
	}
	if p.peek(0).text == inputName {
		p.inputs++
	}
	return nameNode{p.name()}
}

// functionName takes the words before an opening parenthesis. A keyword is part of them only in
// the name of a built-in function: `date and time(x)` is one call, `done and not(x)` is not.
func (p *parser) functionName() (string, bool) {
	const maxWords = 6
	if p.peek(1).is("(") {
		return p.take().text, true
	}
	hasKeyword := false
	for count := 1; count <= maxWords && p.peek(count-1).kind == wordToken; count++ {
		hasKeyword = hasKeyword || isKeyword(p.peek(count-1))
		if name := p.words(count); p.peek(count).is("(") && (!hasKeyword || builtins[name] != nil) {
			p.next += count
			return name, true
		}
	}
	return "", false
}

func (p *parser) call(callee node, offset int) node {
	call := callNode{offset: offset, callee: callee}
	p.expect("(")
	p.separated(")", func() {
		offset := p.peek(0).offset
		name := p.argumentName()
		if len(call.arguments) > 0 && (name == "") != (call.arguments[0].name == "") {
			panic(refuse(offset, "named and positional arguments are mixed: name all of them or none"))
		}
		call.arguments = append(call.arguments, namedNode{name, p.expression()})
	})
	return call
}

func (p *parser) argumentName() string {
	words := 0
	for p.peek(words).kind == wordToken || p.peek(words).kind == quotedToken {
		words++
	}
	if words == 0 || !p.peek(words).is(":") {
		return ""
	}
	name := p.spacedName()
	p.expect(":")
	return name
}

func (p *parser) temporalLiteral() node {
	if p.peek(0).kind == stringToken {
		if v := parseTemporal(p.peek(0).text); v != nil {
			p.next++
			return literalNode{v}
		}
	}
	panic(p.unexpected(`a date, time or duration in quotes, like @"2027-03-01" or @"PT48H"`))
}

func (p *parser) parenthesized() node {
	n := p.expression()
	if p.accept("..") {
		return p.rangeFrom(n, false)
	}
	p.expect(")")
	return n
}

func (p *parser) listOrRange() node {
	if p.accept("]") {
		return listNode{}
	}
	items := []node{p.expression()}
	if p.accept("..") {
		return p.rangeFrom(items[0], true)
	}
	for p.accept(",") {
		items = append(items, p.expression())
	}
	p.expect("]")
	return listNode{items}
}

func (p *parser) rangeFrom(start node, startIncluded bool) node {
	end := p.binary(sumLevel)
	if p.accept(")") || p.accept("[") {
		return rangeNode{start, end, startIncluded, false}
	}
	p.expect("]")
	return rangeNode{start, end, startIncluded, true}
}

func (p *parser) context() node {
	var n contextNode
	p.separated("}", func() {
		var name string
		if p.peek(0).kind == stringToken {
			name = p.take().text
		} else {
			name = p.contextKey()
		}
		p.expect(":")
		n.entries = append(n.entries, namedNode{name, p.expression()})
		p.declare(name, 1)
	})
	for _, entry := range n.entries {
		p.declare(entry.name, -1)
	}
	return n
}

// contextKey reads a name that may have spaces, and also hyphens, as in {Content-Type: "text/plain"}.
func (p *parser) contextKey() string {
	parts := []string{p.spacedName()}
	for p.peek(0).is("-") {
		before := p.peek(-1)
		hyphen := p.take()
		after := p.peek(0)
		if after.kind != wordToken && after.kind != numberToken || hyphen.offset != before.offset+len(before.text) || after.offset != hyphen.offset+1 {
			panic(refuse(hyphen.offset, `a hyphen in a key must stand directly between two words: put this key in double quotes`))
		}
		parts = append(parts, "-", p.take().text)
		for p.peek(0).kind == wordToken || p.peek(0).kind == numberToken {
			parts = append(parts, " ", p.take().text)
		}
	}
	return strings.Join(parts, "")
}

func (p *parser) conditional() node {
	condition := p.expression()
	p.expect("then")
	then := p.expression()
	p.expect("else")
	return ifNode{condition, then, p.expression()}
}

func (p *parser) loop(keyword, bodyKeyword string) node {
	n := loopNode{keyword: keyword}
	for more := true; more; more = p.accept(",") {
		p.nest()
		it := iterator{name: p.name()}
		p.expect("in")
		it.source = p.expression()
		if p.accept("..") {
			it.end = p.expression()
		}
		n.iterators = append(n.iterators, it)
	}
	p.expect(bodyKeyword)
	n.body = p.expression()
	return n
}

func (p *parser) function() node {
	var n functionNode
	p.expect("(")
	p.separated(")", func() { n.parameters = append(n.parameters, p.spacedName()) })
	for _, name := range n.parameters {
		p.declare(name, 1)
	}
	n.body = p.expression()
	for _, name := range n.parameters {
		p.declare(name, -1)
	}
	return n
}
