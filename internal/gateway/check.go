package gateway

import (
	"encoding/json"
	"math"
	"unicode/utf8"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
	"github.com/millrace-io/millrace/internal/schema/keys"
)

// A check validates one request and keeps the first error that it finds.
type check struct {
	req          *api.Request
	maxVariables int
	payloadLimit int
	refusal      *api.Response
}

func (c *check) refuse(code api.Code, format string, args ...any) {
	if c.refusal == nil {
		c.refusal = api.Failure(code, format, args...)
	}
}

func (c *check) invalid(format string, args ...any) {
	c.refuse(api.Code_INVALID_ARGUMENT, format, args...)
}

func (c *check) required(what, name string) {
	if name == "" {
		c.invalid("the %s is missing", what)
	}
	c.optional(what, name)
}

func (c *check) optional(what, name string) {
	if len(name) > api.MaxName {
		c.invalid("the %s is %d bytes: shorten it to %d", what, len(name), api.MaxName)
	} else if !utf8.ValidString(name) {
		c.invalid("the %s is not valid UTF-8", what)
	}
}

func (c *check) names(what string, names []string) {
	c.count(what, len(names))
	for _, name := range names {
		c.required(what, name)
	}
}

func (c *check) count(what string, n int) {
	if n > maxList {
		c.invalid("the %s is given %d times: give at most %d", what, n, maxList)
	}
}

func (c *check) key(what string, key uint64) {
	if !keys.Valid(key) {
		c.invalid("the %s is %d: it must be a positive 64-bit integer", what, int64(key))
	}
}

func (c *check) positive(what string, n int64) {
	if n < 1 {
		c.invalid("the %s is %d: it must be at least 1", what, n)
	}
}

func (c *check) position(what string, n uint64) {
	if n > math.MaxInt64 {
		c.invalid("the %s is %d: it must not be negative", what, int64(n))
	}
}

func (c *check) duration(what string, millis *int64) {
	if *millis < 0 {
		c.invalid("the %s is %d ms: it must not be negative", what, *millis)
	}
	*millis = min(*millis, MaxDuration)
}

func (c *check) variables(field *[]byte) {
	if namesHalfACharacter(*field) {
		c.invalid("the name of a variable has a lone surrogate: send whole characters")
	}
	doc, err := variables.Normalize(*field)
	if err != nil {
		c.invalid("%v", err)
		return
	}
	doc, id := variables.Take(doc, RequestIDVariable)
	if len(doc) > c.maxVariables {
		c.refuse(api.Code_TOO_LARGE, "the variables are %d bytes and the limit is %d: store large data elsewhere and pass a reference", len(doc), c.maxVariables)
	}
	*field = doc
	if id != nil && c.req.RequestId == "" && (variables.HasLoneSurrogate(id) || json.Unmarshal(id, &c.req.RequestId) != nil) {
		c.invalid("the variable %s must be a string of whole characters", RequestIDVariable)
	}
}

// namesHalfACharacter leaves the values alone, since they are stored as they came.
func namesHalfACharacter(doc []byte) bool {
	return variables.HasLoneSurrogate(doc) && variables.HasLoneSurrogateOutside(doc, func(string, byte) bool { return true })
}
