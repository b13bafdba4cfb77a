package feel

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/millrace-io/millrace/internal/model/pattern"
)

// These limits, and what each operation is charged against them, decide whether a logged
// command succeeds. Replicas that disagree on them diverge.
const (
	maxSourceBytes = 64 << 10
	// maxNesting bounds the height of the syntax tree, and with maxDepth the Go stack.
	maxNesting = 500
	// maxDepth bounds function calls and levels of lists and contexts together.
	maxDepth = 256
	// maxSteps bounds time. It bounds memory other than text as well, since a step allocates
	// no more than one small value.
	maxSteps = 200_000
	// readsPerStep prices the operations that build nothing, such as finding a name or comparing
	// two short values. They take about a tenth of the time of a step, and a join is little else.
	readsPerStep = 16
	// readsPerRepeat is charged for each turn of a loop, a filter or a function, whose frame is soon garbage.
	readsPerRepeat = 4
	// maxTextBytes bounds all the strings that an evaluation reads in, builds and returns.
	maxTextBytes = 16 << 20
	// bytesPerStep is how much text one step may scan, and copiedPerStep how much can be
	// copied in as long.
	bytesPerStep, copiedPerStep = 32, 128
)

var (
	errSteps = fmt.Errorf("the expression needs more than %d steps: give it less data or move the work to a job worker", maxSteps)
	errText  = fmt.Errorf("the expression handles more than %d MiB of text: give it less data or move the work to a job worker", maxTextBytes>>20)
	errDepth = fmt.Errorf("function calls or values nest more than %d deep: end the recursion sooner or flatten the data", maxDepth)
)

// code is a compiled syntax node.
type code func(m *machine, f *frame) Value

// frame binds a name, the entries of a context, or both, in front of its parent's bindings.
type frame struct {
	name    string
	value   Value
	entries *Context
	parent  *frame
}

// machine is the state of one evaluation.
type machine struct {
	scope Scope
	now   time.Time
	// steps and text are what is left of the budgets.
	steps, text int64
	// reads have been done and not yet charged. They are fewer than readsPerStep.
	reads     int
	depth     int
	variables []variable
	// arguments is a stack, so that calling a built-in function allocates nothing.
	arguments []Value
	patterns  map[patternKey]*pattern.Pattern
	// decoded has the variables that the earlier expressions of a Series have read.
	decoded map[string]Value
	// mixedZones is for Series.MixedZones.
	mixedZones bool
	// madeNull says that a variable was missing, or that an operation has given null.
	madeNull bool
}

type variable struct {
	value  Value
	loaded bool
}

var machines = sync.Pool{New: func() any { return new(machine) }}

func acquireMachine(scope Scope, now time.Time, variables int) *machine {
	m := machines.Get().(*machine)
	m.scope = scope
	m.now = now
	m.steps = maxSteps
	m.text = maxTextBytes
	m.reads = 0
	m.depth = 0
	m.madeNull = false
	m.prepare(variables)
	return m
}

// prepare makes room for the variables of an expression.
func (m *machine) prepare(variables int) {
	if cap(m.variables) < variables {
		m.variables = make([]variable, variables)
	}
	m.variables = m.variables[:variables]
}

func (m *machine) release() {
	clear(m.variables)
	m.dropArguments(0)
	m.scope = nil
	m.patterns = nil
	machines.Put(m)
}

// spent counts no more than the budgets, since the work that would exceed one is never done.
func (m *machine) spent() int {
	return int(maxSteps - max(m.steps, 0) + (maxTextBytes-max(m.text, 0))/copiedPerStep)
}

func (m *machine) dropArguments(from int) {
	clear(m.arguments[from:])
	m.arguments = m.arguments[:from]
}

// unmetered serves conversions outside an evaluation, whose work is linear in a size that the
// caller has already bounded. It still limits depth.
func unmetered() machine { return machine{steps: math.MaxInt64, text: math.MaxInt64} }

// abort unwinds an evaluation. FEEL cannot catch errors, so a panic saves every closure from
// returning and testing one.
type abort struct{ err error }

func catchAbort(err *error) {
	switch r := recover().(type) {
	case nil:
	case abort:
		*err = r.err
	default:
		panic(r)
	}
}

func (m *machine) spend(steps int) {
	m.steps -= int64(steps)
	if m.steps < 0 {
		panic(abort{errSteps})
	}
}

// read charges for operations that build nothing.
func (m *machine) read(reads int) {
	m.reads += reads
	if m.reads >= readsPerStep {
		m.spend(m.reads / readsPerStep)
		m.reads %= readsPerStep
	}
}

// readText charges for one operation that scans a text.
func (m *machine) readText(text string) { m.read(1 + len(text)/bytesPerStep*readsPerStep) }

// inspect charges for comparing v, without what v contains.
func (m *machine) inspect(v Value) {
	if text, ok := v.(string); ok {
		m.readText(text)
	} else if n, ok := v.(Number); ok && n.d.Exponent == 0 {
		m.read(1) // Numbers with the same exponent need no scaling.
	} else {
		m.touch(v)
	}
}

func (m *machine) reserve(bytes int) {
	m.text -= int64(bytes)
	if m.text < 0 {
		panic(abort{errText})
	}
}

func (m *machine) descend() {
	m.depth++
	if m.depth > maxDepth {
		panic(abort{errDepth})
	}
}

func (m *machine) ascend() { m.depth-- }

// touch charges for one operation on v, without what v contains.
func (m *machine) touch(v Value) {
	switch v := v.(type) {
	case string:
		m.spend(1 + len(v)/bytesPerStep)
	case Number:
		m.spend(1 + v.padding())
	default:
		m.spend(1)
	}
}

// measure charges for v as if written out. A value that holds one list many times is cheap to
// build and may be exponentially large to whoever walks it next.
func (m *machine) measure(v Value) {
	m.spend(1)
	switch v := v.(type) {
	case string:
		m.reserve(len(v))
	case Number:
		m.reserve(v.padding())
	case Range:
		m.measure(v.start)
		m.measure(v.end)
	case List:
		m.descend()
		for _, item := range v {
			m.measure(item)
		}
		m.ascend()
	case *Context:
		m.descend()
		for _, e := range v.entries {
			m.reserve(len(e.name))
			m.measure(e.value)
		}
		m.ascend()
	}
}

// lookup searches the frames from the inside out, and then the scope.
func (m *machine) lookup(f *frame, name string, slot int) Value {
	for ; f != nil; f = f.parent {
		m.readText(name)
		if f.entries != nil {
			if v, ok := f.entries.Get(name); ok {
				return v
			}
		}
		if f.name == name {
			return f.value
		}
	}
	if m.scope == nil {
		return nil
	}
	if m.decoded != nil {
		// In a Series a function can outlive its expression, whose slots another has taken by then.
		m.read(readsPerRepeat)
		return m.load(name)
	}
	v := &m.variables[slot]
	if !v.loaded {
		v.value = m.load(name)
		v.loaded = true
	}
	return v.value
}

func (m *machine) load(name string) Value {
	value, known := m.decoded[name]
	if known {
		return value
	}
	value = m.readVariable(name)
	if m.decoded != nil {
		m.decoded[name] = value
	}
	return value
}
