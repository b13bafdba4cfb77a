package feel

import (
	"errors"
	"slices"
)

// maxReviewSteps bounds a Review. It is enough for thousands of ordinary patterns.
const maxReviewSteps = 10 * maxSteps

// A Review finds what will fail in the expressions of one file, although they compile. Once it has used up its steps it finds no more.
type Review struct{ steps int }

// A patternCall has the constant arguments of a function that takes a pattern.
type patternCall struct {
	function, source, flags, replacement string
}

// notePattern keeps a call of a built-in function for a Review, if its pattern and flags are constant.
func (c *compiler) notePattern(function string, b builtin, arguments []node) {
	call := patternCall{function: function}
	if !slices.Contains([]string{"matches", "replace", "split", "extract"}, function) {
		return
	}
	var constant bool
	for i, argument := range arguments[1:] {
		switch b.parameters[i+1] {
		case "replacement":
			call.replacement, _ = constantText(argument)
			continue
		case "flags":
			call.flags, constant = constantText(argument)
		default:
			call.source, constant = constantText(argument)
		}
		if !constant {
			return
		}
	}
	c.patternCalls = append(c.patternCalls, call)
}

// constantText knows of literals and their sums.
func constantText(n node) (text string, constant bool) {
	var pieces []byte
	var add func(node) bool
	add = func(n node) bool {
		if sum, ok := n.(binaryNode); ok {
			return sum.operator == "+" && add(sum.left) && add(sum.right)
		}
		literal, _ := n.(literalNode)
		piece, ok := literal.value.(string)
		pieces = append(pieces, piece...)
		return ok
	}
	if !add(n) {
		return "", false
	}
	return string(pieces), true
}

// Failures says why each constant pattern of an expression will fail an evaluation. The expression may be nil.
func (r *Review) Failures(e *Expression) (failures []string) {
	for i := 0; e != nil && i < len(e.patternCalls) && r.steps < maxReviewSteps; i++ {
		m := machine{steps: maxSteps}
		call := e.patternCalls[i]
		if err := m.try(call); errors.Is(err, errSteps) {
			failures = append(failures, unusable(call.source, errors.New("it is too large for an evaluation's steps: shorten it")).Error())
		} else if err != nil {
			failures = append(failures, unusable(call.source, err).Error())
		}
		r.steps += int(maxSteps - max(m.steps, 0))
	}
	return failures
}

func (m *machine) try(call patternCall) (err error) {
	defer catchAbort(&err)
	p, err := m.pattern(call.source, call.flags)
	if err != nil || call.function == "matches" {
		return err
	}
	if _, err := p.FindAll(""); err != nil {
		return err
	}
	_, err = p.Replacement(call.replacement)
	return err
}
