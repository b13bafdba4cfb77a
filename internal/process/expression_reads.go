package process

import (
	"fmt"
	"strings"
)

// inputs remembers some of the variables that an expression has read. FEEL turns a missing variable or an
// operand of the wrong type into null, so an incident can show the cause only by naming these.
type inputs struct {
	// missing is the first name that was no variable.
	missing string
	first   [3]variableRead
	count   int
}

type variableRead struct {
	name string
	// value is JSON.
	value []byte
}

func (in *inputs) note(name string, value []byte) {
	switch {
	case value == nil && in.missing == "":
		in.missing = name
	case value != nil && in.count < len(in.first):
		in.first[in.count] = variableRead{name, value}
		in.count++
	}
}

// explain returns an ending for an incident's message, or nothing if no variable was read.
func (in *inputs) explain() string {
	const maxValueBytes = 60
	var facts []string
	if in.missing != "" {
		facts = append(facts, fmt.Sprintf("there is no variable %.60q", in.missing))
	}
	for _, read := range in.first[:in.count] {
		value := string(read.value[:min(len(read.value), maxValueBytes)])
		if len(read.value) > maxValueBytes {
			value = strings.ToValidUTF8(value, "") + "…"
		}
		facts = append(facts, fmt.Sprintf("%.60s is %s", read.name, value))
	}
	if facts == nil {
		return ""
	}
	return " (" + strings.Join(facts, "; ") + ")"
}
