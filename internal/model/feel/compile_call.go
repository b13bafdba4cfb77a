package feel

import (
	"slices"
	"strings"
)

func (c *compiler) function(n functionNode) code {
	for _, name := range n.parameters {
		c.locals = append(c.locals, local{name: name})
	}
	body := c.repeated(n.body)
	return func(_ *machine, f *frame) Value { return Function{parameters: n.parameters, body: body, enclosing: f} }
}

func (c *compiler) call(n callNode) code {
	callee, isName := n.callee.(nameNode)
	if !isName {
		return c.literalCall(n)
	}
	// Only a function hides a built-in one, so that {count: count(items)} works.
	bound, isLocal := c.local(callee.name)
	switch overloads := builtins[callee.name]; {
	case overloads != nil && !bound.isFunction:
		return c.builtinCall(n, overloads)
	case isLocal:
		return c.literalCall(n)
	}
	panic(refuse(n.offset, "there is no function %.40q: %s", callee.name, suggestBuiltin(callee.name)))
}

func (c *compiler) local(name string) (local, bool) {
	for _, l := range slices.Backward(c.locals) {
		if l.name == name {
			return l, true
		}
	}
	found := slices.Contains(c.outside, name)
	return local{name: name, isFunction: found}, found
}

func (c *compiler) builtinCall(n callNode, overloads []builtin) code {
	var signatures []string
	for _, b := range overloads {
		if arguments, ok := b.arrange(n.arguments); ok {
			if strings.HasPrefix(b.signature, "fromAi(") {
				c.aiCalls = append(c.aiCalls, arguments)
			}
			name := n.callee.(nameNode).name
			c.notePattern(name, b, arguments)
			if c.typed {
				c.spellFor(name, arguments)
			}
			return c.invokeBuiltin(name, b.run, arguments)
		}
		signatures = append(signatures, b.signature)
	}
	panic(refuse(n.offset, "the arguments do not fit: write %s", strings.Join(signatures, " or ")))
}

func (c *compiler) invokeBuiltin(name string, run implementation, nodes []node) code {
	arguments := make([]code, len(nodes))
	for i, n := range nodes {
		arguments[i] = c.compile(n)
	}
	return func(m *machine, f *frame) Value {
		m.spend(builtinSteps)
		base := len(m.arguments)
		for _, argument := range arguments {
			v := argument(m, f)
			m.touch(v)
			m.arguments = append(m.arguments, v)
		}
		result := run(m, m.arguments[base:])
		if result == nil {
			m.null(failedFunction, name, m.arguments[base:]...)
		}
		m.dropArguments(base)
		if experiment, ok := m.scope.(Experiment); ok {
			return experiment.Replace(result)
		}
		return result
	}
}

// literalCall compiles the call of a function literal, whose parameters are known only at run time.
func (c *compiler) literalCall(n callNode) code {
	callee := c.compile(n.callee)
	arguments := make([]code, len(n.arguments))
	for i, a := range n.arguments {
		arguments[i] = c.compile(a.value)
	}
	named := len(arguments) > 0 && n.arguments[0].name != ""
	return func(m *machine, f *frame) Value {
		called := callee(m, f)
		fn, ok := called.(Function)
		if !ok {
			return m.null(wrongOperand, "what is called must be a function", called)
		} else if !named && (len(arguments) > len(fn.parameters) || len(arguments) < len(fn.parameters)-fn.optional) {
			return m.null(wrongOperand, "the count of a call's arguments must be that of the function's parameters", integer(len(arguments)))
		}
		m.spend(len(fn.parameters))
		values := make([]Value, len(fn.parameters))
		for i, argument := range arguments {
			if name := n.arguments[i].name; named {
				m.spend(len(fn.parameters) * (1 + len(name)/bytesPerStep))
				i = slices.Index(fn.parameters, name)
				if i < 0 {
					return m.null(wrongOperand, "an argument's name must be that of a parameter", name)
				}
			}
			values[i] = argument(m, f)
		}
		return m.invoke(fn, values...)
	}
}

// invoke takes one argument for each parameter.
func (m *machine) invoke(fn Function, arguments ...Value) Value {
	f := fn.enclosing
	for i, name := range fn.parameters {
		f = &frame{name: name, value: arguments[i], parent: f}
	}
	m.descend()
	result := fn.body(m, f)
	m.ascend()
	return result
}
