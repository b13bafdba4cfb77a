package feel

import "strings"

var patternFunctions = []definition{
	{"matches(input, pattern, flags?)", takesPattern(2, matches)},
	{"replace(input, pattern, replacement, flags?)", takesPattern(3, replace)},
	{"split(string, delimiter)", takesPattern(2, split)},
	{"extract(string, pattern)", takesPattern(2, extract)},
	{"extract(input, pattern)", takesPattern(2, extract)},
}

func takesPattern(flagsAt int, run func(m *machine, s string, p *pattern, rest []Value) Value) implementation {
	return func(m *machine, arguments []Value) Value {
		s, source, ok := both[string, string](arguments[0], arguments[1])
		flags, flagsOK := optional(arguments, flagsAt, "")
		if !ok || !flagsOK {
			return nil
		}
		if p := m.pattern(source, flags); p != nil {
			return run(m, s, p, arguments[2:])
		}
		return nil
	}
}

func matches(m *machine, s string, p *pattern, _ []Value) Value { return m.find(p, s, 0) != nil }

func extract(m *machine, s string, p *pattern, _ []Value) Value {
	found := List{}
	for _, match := range m.findAll(p, s) {
		found = append(found, s[match[0]:match[1]])
	}
	return found
}

func split(m *machine, s string, p *pattern, _ []Value) Value {
	parts := List{}
	from := 0
	for _, match := range m.findAll(p, s) {
		if match[1] > 0 {
			parts = append(parts, s[from:match[0]])
			from = match[1]
		}
	}
	return append(parts, s[from:])
}

func replace(m *machine, s string, p *pattern, rest []Value) Value {
	template, ok := rest[0].(string)
	if !ok {
		return nil
	}
	var pieces []string
	from := 0
	for _, match := range m.findAll(p, s) {
		m.spend(len(template))
		pieces, ok = expand(append(pieces, s[from:match[0]]), template, s, match)
		if !ok {
			return nil
		}
		from = match[1]
	}
	return m.join(append(pieces, s[from:]), "")
}

// expand follows Java's rules: $1 is a group, of as many digits as still name one, and a
// backslash quotes the next character.
func expand(pieces []string, template, s string, match []int) ([]string, bool) {
	groups := len(match) / 2
	for {
		i := strings.IndexAny(template, `$\`)
		if i < 0 {
			return append(pieces, template), true
		}
		mark := template[i]
		rest := template[i+1:]
		pieces = append(pieces, template[:i])
		if mark == '\\' && rest != "" {
			pieces = append(pieces, rest[:1])
			template = rest[1:]
			continue
		}
		group := 0
		digits := 0
		for digits < len(rest) && isDigit(rest[digits]) && group*10+int(rest[digits]-'0') < groups {
			group = group*10 + int(rest[digits]-'0')
			digits = digits + 1
		}
		if digits == 0 {
			return nil, false
		}
		start := match[2*group]
		end := match[2*group+1]
		if start >= 0 {
			pieces = append(pieces, s[start:end])
		}
		template = rest[digits:]
	}
}
