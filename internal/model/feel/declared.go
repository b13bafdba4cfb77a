package feel

// FromText returns the value that a text stands for, if that has the type with some name. Variables have no other way to
// hold a date, a time or a duration. The text must be spelled as FEEL's own conversion expects it.
func FromText(text, typeName string) (value Value, ok bool) {
	switch typeName {
	case "number":
		value = orNull(parseNumber(text))
	case "boolean":
		value = orNull(text == "true", text == "true" || text == "false")
	case "date and time":
		value = toDateTime(nil, text)
	default:
		value = parseTemporal(text)
	}
	return value, TypeName(value) == typeName
}

// NewFunction returns a function that is written in Go. An error ends the evaluation that has called it.
func NewFunction(parameters []string, run func(arguments []Value) (Value, error)) Function {
	return Function{parameters: parameters, body: func(m *machine, f *frame) Value {
		arguments := make([]Value, len(parameters))
		for i, name := range parameters {
			arguments[i] = m.lookup(f, name, 0)
		}
		result, err := run(arguments)
		if err != nil {
			panic(abort{err})
		}
		return result
	}}
}

// WithOptional returns a function whose last parameters may be left out, and are then null.
func (f Function) WithOptional(parameters int) Function {
	f.optional = parameters
	return f
}
