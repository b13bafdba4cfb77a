package search

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/variables"
	"github.com/millrace-io/millrace/internal/schema/api"
)

// admitsOrder reports whether a value passes that compares so with the operand of a range.
func (c Condition) admitsOrder(order int) bool {
	switch c.Operator {
	case api.Condition_ABOVE:
		return order > 0
	case api.Condition_AT_LEAST:
		return order >= 0
	case api.Condition_BELOW:
		return order < 0
	}
	return order <= 0
}

// valuesInRange compares numbers with a number, and strings with a string. No other value passes.
func (c Condition) valuesInRange(values [][]byte) Verdict {
	bound := c.matcher.bound
	if bound == nil {
		bound = new(scalarOf([]byte(c.Operands[0].Text)))
		c.matcher.bound = bound
	}
	return c.verdict(slices.ContainsFunc(values, func(value []byte) bool {
		c.meter.Charge(costOfValue)
		if len(value) == 0 || kindOf(value) != bound.kind {
			return false
		}
		if variables.IsPlainString(value) {
			c.meter.Charge(time.Duration(len(value) / bytesPerNanosecond))
		} else {
			c.meter.Charge(costOfCanonicalByte * time.Duration(len(value)))
		}
		return !c.meter.Exceeded() && c.admitsOrder(scalarOf(value).compare(*bound))
	}))
}

// A scalar is a JSON string or number in a form that can be compared.
type scalar struct {
	kind byte
	// A number is sign × 0.text × 10^exponent, and its text has no zeros at either end.
	sign     int
	exponent int64
	text     []byte
}

// kindOf returns the first byte of a value, except that it is '0' for any number.
func kindOf(value []byte) byte {
	if value[0] == '-' || '0' <= value[0] && value[0] <= '9' {
		return '0'
	}
	return value[0]
}

// scalarOf takes a string or a number.
func scalarOf(value []byte) scalar {
	if variables.IsPlainString(value) {
		return scalar{kind: '"', sign: 1, text: value[1 : len(value)-1]}
	}
	if value[0] == '"' {
		var text string
		_ = json.Unmarshal(value, &text) // It was checked when it came.
		return scalar{kind: '"', sign: 1, text: []byte(text)}
	}
	unsigned, isNegative := strings.CutPrefix(strings.ToLower(string(value)), "-")
	mantissa, power, _ := strings.Cut(unsigned, "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	exponent, _ := strconv.ParseInt(power, 10, 62) // It is zero if there is none, and the nearest if it is out of range.
	digits := strings.TrimLeft(whole+fraction, "0")
	n := scalar{kind: '0', sign: 1, exponent: exponent + int64(len(digits)-len(fraction)), text: []byte(strings.TrimRight(digits, "0"))}
	if digits == "" {
		n.sign = 0
	} else if isNegative {
		n.sign = -1
	}
	return n
}

func (s scalar) compare(other scalar) int {
	return cmp.Or(cmp.Compare(s.sign, other.sign), s.sign*cmp.Or(cmp.Compare(s.exponent, other.exponent), bytes.Compare(s.text, other.text)))
}
