package feel

import (
	"fmt"
	"strings"

	"github.com/millrace-io/millrace/internal/model/pattern"
)

var patternFunctions = []definition{
	{"matches(input, pattern, flags?)", takesPattern(2, matches)},
	{"replace(input, pattern, replacement, flags?)", takesPattern(3, replace)},
	{"split(string, delimiter)", takesPattern(2, split)},
	{"extract(string, pattern)", takesPattern(2, extract)},
	{"extract(input, pattern)", takesPattern(2, extract)},
}

// takesPattern fails the evaluation for a pattern that cannot be used. Camunda gives null for one that is invalid, but here
// that could not be told from one which is valid and not supported.
func takesPattern(flagsAt int, run func(m *machine, s string, p *pattern.Pattern, rest []Value) (Value, error)) implementation {
	return func(m *machine, arguments []Value) (result Value) {
		s, source, ok := both[string, string](arguments[0], arguments[1])
		flags, flagsOK := optional(arguments, flagsAt, "")
		if !ok || !flagsOK {
			return nil
		}
		p, err := m.pattern(source, flags)
		if err == nil {
			result, err = run(m, s, p, arguments[2:])
		}
		if err != nil {
			panic(abort{unusable(source, err)})
		}
		return result
	}
}

func unusable(source string, err error) error {
	return fmt.Errorf("the pattern %.100q cannot be used: %w", source, err)
}

type patternKey struct{ source, flags string }

// pattern lets a loop pay for compiling only once. A cache that outlived the evaluation would have to be charged for as if it missed.
func (m *machine) pattern(source, flags string) (p *pattern.Pattern, err error) {
	key := patternKey{source: source}
	// Camunda passes over other letters, so "gi" works as it does in JavaScript.
	for _, flag := range []string{"s", "m", "i", "x"} {
		if strings.Contains(flags, flag) {
			key.flags += flag
		}
	}
	if m.patterns[key] == nil {
		if m.patterns == nil {
			m.patterns = map[patternKey]*pattern.Pattern{}
		}
		m.patterns[key], err = pattern.Parse(source, key.flags, m.spend)
	}
	return m.patterns[key], err
}

func matches(_ *machine, s string, p *pattern.Pattern, _ []Value) (Value, error) { return p.Matches(s) }

func extract(_ *machine, s string, p *pattern.Pattern, _ []Value) (Value, error) {
	all, err := p.FindAll(s)
	found := List{}
	for _, match := range all {
		found = append(found, s[match[0]:match[1]])
	}
	return found, err
}

func split(_ *machine, s string, p *pattern.Pattern, _ []Value) (Value, error) {
	all, err := p.FindAll(s)
	parts := List{}
	from := 0
	for _, match := range all {
		if match[1] > 0 {
			parts = append(parts, s[from:match[0]])
			from = match[1]
		}
	}
	return append(parts, s[from:]), err
}

// replace follows Java in reading the replacement only if something matches.
func replace(m *machine, s string, p *pattern.Pattern, rest []Value) (Value, error) {
	template, ok := rest[0].(string)
	if !ok {
		return nil, nil
	}
	all, err := p.FindAll(s)
	if len(all) == 0 {
		return s, err
	}
	replacement, err := p.Replacement(template)
	if err != nil {
		return nil, err
	}
	var pieces []string
	from := 0
	for _, match := range all {
		m.spend(len(replacement))
		pieces = replacement.Append(append(pieces, s[from:match[0]]), s, match)
		from = match[1]
	}
	return m.join(append(pieces, s[from:]), ""), nil
}
