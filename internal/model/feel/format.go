package feel

import "fmt"

// AppendJSON writes v. Dates, times and durations become ISO 8601 strings; a range or a function
// is an error, and dst is then returned as it was.
func AppendJSON(dst []byte, v Value) (out []byte, err error) {
	out = dst
	defer catchAbort(&err)
	m := unmetered()
	w := writer{m: &m, out: dst, json: true}
	w.value(v)
	if w.unwritable != "" {
		return dst, fmt.Errorf("a %s cannot be stored as JSON: return plain data instead", w.unwritable)
	}
	return w.out, nil
}

// format returns v as JSON or as string() shows it, or null.
func (m *machine) format(v Value, json bool) Value {
	// Measuring first bounds the buffer: escapes multiply the size by six at most.
	m.measure(v)
	w := writer{m: m, json: json}
	w.value(v)
	m.reserve(len(w.out))
	return orNull(string(w.out), w.unwritable == "")
}

// writer produces JSON or FEEL's own notation, which differ only in details.
type writer struct {
	m    *machine
	out  []byte
	json bool
	// unwritable is the type of a value that the notation lacks.
	unwritable string
}

func (w *writer) write(s string) { w.out = append(w.out, s...) }

func (w *writer) value(v Value) {
	switch v := v.(type) {
	case nil:
		w.write("null")
	case bool:
		w.write(choose(v, "true", "false"))
	case string:
		w.string(v)
	case Number:
		w.number(v)
	case List:
		w.members("[", "]", len(v), func(i int) { w.value(v[i]) })
	case *Context:
		w.members("{", "}", len(v.entries), func(i int) { w.entry(v.entries[i]) })
	case Range:
		w.interval(v)
	case fmt.Stringer:
		w.temporal(v)
	default:
		w.unwritable = TypeName(v)
	}
}

func (w *writer) number(n Number) {
	if w.json {
		w.out = n.append(w.out)
	} else {
		w.out = n.d.Append(w.out, 'f')
	}
}

func (w *writer) members(opening, closing string, count int, member func(int)) {
	w.m.descend()
	w.write(opening)
	for i := range count {
		if i > 0 {
			w.write(choose(w.json, ",", ", "))
		}
		member(i)
	}
	w.write(closing)
	w.m.ascend()
}

func (w *writer) entry(e entry) {
	if w.json {
		w.string(e.name)
	} else {
		w.write(e.name)
	}
	w.write(":")
	w.value(e.value)
}

func (w *writer) interval(r Range) {
	if w.json {
		w.unwritable = TypeName(r)
		return
	}
	w.write(choose(r.startIncluded, "[", "("))
	w.value(r.start)
	w.write("..")
	w.value(r.end)
	w.write(choose(r.endIncluded, "]", ")"))
}

func (w *writer) temporal(v fmt.Stringer) {
	w.m.spend(formatSteps)
	switch special, hasForm := v.(interface{ jsonString() string }); {
	case !w.json:
		w.write(v.String())
	case hasForm:
		w.string(special.jsonString())
	default:
		w.string(v.String())
	}
}

// formatSteps is the cost of printing a date, time or duration.
const formatSteps = 8

func (w *writer) string(s string) {
	const hex = "0123456789abcdef"
	out := append(w.out, '"')
	for i := range len(s) {
		switch c := s[i]; {
		case !w.json || c >= ' ' && c != '"' && c != '\\':
			out = append(out, c)
		case c >= ' ':
			out = append(out, '\\', c)
		case c == '\n':
			out = append(out, `\n`...)
		case c == '\t':
			out = append(out, `\t`...)
		default:
			out = append(out, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	w.out = append(out, '"')
}

func choose(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}
