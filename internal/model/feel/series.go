package feel

import "time"

// A Series evaluates many expressions, such as the cells of a decision, within the budget of
// one, and reads each variable once for them all. After an error it must not be used again,
// except to ask for its steps.
type Series struct {
	m     machine
	bound *frame
}

// NewSeries begins a series that sees the variables of scope.
func NewSeries(scope Scope, now time.Time) *Series {
	return &Series{m: machine{scope: scope, now: now, steps: maxSteps, text: maxTextBytes, decoded: map[string]Value{}}}
}

// Steps reports the work so far, as Expression.Eval does.
func (s *Series) Steps() int { return s.m.spent() }

// Bind puts the entries of c in front of the variables, in place of any that were bound before.
func (s *Series) Bind(c *Context) { s.bound = &frame{entries: c} }

// Eval computes an expression.
func (s *Series) Eval(e *Expression) (Value, error) { return s.run(e, s.bound) }

// Apply computes an expression in which `?` is input.
func (s *Series) Apply(e *Expression, input Value) (Value, error) {
	return s.run(e, &frame{name: inputName, value: input, parent: s.bound})
}

// Test reports whether input passes tests, which come from CompileTests.
func (s *Series) Test(tests *Expression, input Value) (bool, error) {
	s.m.mixedZones = false
	result, err := s.Apply(tests, input)
	return result == true, err
}

// MixedZones reports whether the last Test has compared a time that has a zone with one that has none, which gives null.
func (s *Series) MixedZones() bool { return s.m.mixedZones }

// Touch charges for one operation on a value, without what it contains.
func (s *Series) Touch(v Value) (err error) {
	defer catchAbort(&err)
	s.m.touch(v)
	return nil
}

// Context returns a context with a value for each name.
func (s *Series) Context(names []string, values []Value) (_ *Context, err error) {
	defer catchAbort(&err)
	c := &Context{entries: make([]entry, 0, len(names))}
	for i, name := range names {
		s.m.reserve(len(name))
		s.m.put(c, name, values[i])
	}
	return c, nil
}

func (s *Series) run(e *Expression, f *frame) (_ Value, err error) {
	defer catchAbort(&err)
	// One expression is bounded by the size of its source, but a series has any number of them.
	s.m.spend(e.nodes)
	v := e.run(&s.m, f)
	s.m.measure(v)
	return v, nil
}
