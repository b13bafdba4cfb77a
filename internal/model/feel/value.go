package feel

import (
	"iter"
	"slices"
)

// Value is nil, bool, string, Number, List, *Context, Date, Time, DateTime, DayTimeDuration,
// YearMonthDuration, Range or Function. Values share structure and must not be changed.
type Value any

// List is a FEEL list.
type List []Value

// Range is an interval between two values of one ordered type.
type Range struct {
	start, end                 Value
	startIncluded, endIncluded bool
}

// Function is a function literal with the bindings that surrounded it.
type Function struct {
	parameters []string
	body       code
	enclosing  *frame
	// optional is how many of the last parameters a call may leave out.
	optional int
}

// Context maps names to values and keeps them in the order in which they were first put.
type Context struct {
	entries []entry
	// index is nil while scanning entries is quicker.
	index map[string]int
}

type entry struct {
	name  string
	value Value
}

const scannedEntries = 12

// Get returns the value of an entry.
func (c *Context) Get(name string) (Value, bool) {
	if i := c.find(name); i >= 0 {
		return c.entries[i].value, true
	}
	return nil, false
}

// All yields the entries in order.
func (c *Context) All() iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for _, e := range c.entries {
			if !yield(e.name, e.value) {
				return
			}
		}
	}
}

func (c *Context) find(name string) int {
	if c.index == nil {
		return slices.IndexFunc(c.entries, func(e entry) bool { return e.name == name })
	}
	if i, ok := c.index[name]; ok {
		return i
	}
	return -1
}

// put is only for a context that is still being built.
func (m *machine) put(c *Context, name string, v Value) {
	m.spend(2 + len(name)/bytesPerStep)
	if i := c.find(name); i >= 0 {
		c.entries[i].value = v
		return
	}
	c.entries = append(c.entries, entry{name, v})
	if len(c.entries) <= scannedEntries {
		return
	}
	if c.index == nil {
		c.index = map[string]int{}
	}
	for i := len(c.index); i < len(c.entries); i++ {
		c.index[c.entries[i].name] = i
	}
}

// TypeName returns the name that `instance of` uses for the type of v.
func TypeName(v Value) string {
	switch v.(type) {
	case nil:
		return "null"
	case bool:
		return "boolean"
	case string:
		return "string"
	case Number:
		return "number"
	case List:
		return "list"
	case *Context:
		return "context"
	case Date:
		return "date"
	case Time:
		return "time"
	case DateTime:
		return "date and time"
	case DayTimeDuration:
		return "days and time duration"
	case YearMonthDuration:
		return "years and months duration"
	case Range:
		return "range"
	case Function:
		return "function"
	}
	return "unknown"
}

// orNull turns a failure into FEEL's null.
func orNull[T any](v T, ok bool) Value {
	if !ok {
		return nil
	}
	return v
}
