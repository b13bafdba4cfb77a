package process

import (
	"fmt"
	"strings"

	"github.com/millrace-io/millrace/internal/model/feel"
)

// inputs remembers some of the variables that an expression has read, and why its operations have given null. FEEL
// turns a missing variable or an operand of the wrong type into null, so only these show an incident's cause.
type inputs struct {
	// missing is the first name that was no variable.
	missing string
	first   [3]variableRead
	count   int
	causes  feel.Causes
}

func (in *inputs) reset() {
	in.causes.Reset()
	*in = inputs{causes: in.causes}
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

// explain returns an ending for an incident's message, or nothing if there is nothing to tell.
func (in *inputs) explain() string {
	const maxValueBytes = 60
	var facts []string
	if in.missing != "" {
		facts = append(facts, fmt.Sprintf("there is no variable %.60q", in.missing))
	}
	facts = append(facts, in.causes.Texts()...)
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
