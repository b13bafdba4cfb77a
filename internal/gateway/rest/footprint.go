package rest

import (
	"bytes"

	"github.com/millrace-io/millrace/internal/gateway"
	"github.com/millrace-io/millrace/internal/gateway/exchange"
	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/platform/memory"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// valueBytes is about what a member of a list takes once it has become a condition, although it may be two bytes of JSON.
const valueBytes = 256

// admitValues reports whether so many values may be decoded. It charges for them until the request ends.
func (c *call) admitValues(values int) bool {
	switch {
	case values > exchange.MaxValues:
		c.fail(api.Code_TOO_LARGE, "%v", exchange.ErrTooManyValues)
	case c.problem == nil && !memory.AccountOf(c.r.Context()).Admit(values*valueBytes):
		c.problem = problemOf(gateway.NoMemory())
	}
	return c.problem == nil
}

// countValues returns about how many values a JSON text has at all depths, and allocates nothing. An object
// of variables counts as one, because it is never decoded. Malformed text is left for the decoder to refuse.
func countValues(text []byte) (values int) {
	var name []byte
	for i := 0; i < len(text); i++ {
		switch char := text[i]; {
		case char == '"':
			end := variables.StringEnd(text, i)
			name = text[i:end]
			i = end - 1
		case char == '{' && string(name) == `"variables"`:
			i = variables.ObjectEnd(text, i) - 1
			name = nil
		case char == '{' || char == '[' || char == ',':
			values++
			name = nil
		}
	}
	return values
}

// isEmpty reports whether a JSON value is a list or an object with nothing in it.
func isEmpty(value []byte) bool {
	value = bytes.TrimSpace(value)
	return len(value) >= 2 && (value[0] == '[' || value[0] == '{') && len(bytes.TrimSpace(value[1:])) == 1
}
