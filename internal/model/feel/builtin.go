package feel

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// implementation must not keep arguments, which is a part of the machine's stack. The caller has
// charged for touching each argument; walking a list or building text is charged here.
type implementation func(m *machine, arguments []Value) Value

// builtinSteps covers the fixed work of a typical built-in function.
const builtinSteps = 4

// definition pairs an implementation with its signature, in which "name?" is an optional
// parameter and "name..." takes one or more arguments.
type definition struct {
	signature string
	run       implementation
}

type builtin struct {
	definition
	parameters []string
	required   int
	variadic   bool
}

// builtins holds the overloads of each name. A call uses the first whose parameters fit.
var builtins = indexBuiltins(slices.Concat(
	booleanFunctions, contextFunctions, conversionFunctions, listFunctions, numericFunctions,
	patternFunctions, randomFunctions, rangeFunctions, stringFunctions, temporalFunctions,
))

func indexBuiltins(definitions []definition) map[string][]builtin {
	index := map[string][]builtin{}
	for _, d := range definitions {
		name, list, _ := strings.Cut(strings.TrimSuffix(d.signature, ")"), "(")
		b := builtin{definition: d, variadic: strings.HasSuffix(list, "...")}
		for parameter := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
			b.parameters = append(b.parameters, strings.Trim(parameter, " ?."))
		}
		b.required = len(b.parameters) - strings.Count(list, "?")
		index[name] = append(index[name], b)
	}
	return index
}

// arrange puts arguments in the order of the parameters, with null for a skipped optional one.
func (b builtin) arrange(arguments []namedNode) ([]node, bool) {
	var arranged []node
	for i, a := range arguments {
		if a.name != "" {
			i = slices.Index(b.parameters, a.name)
		}
		for len(arranged) <= i {
			arranged = append(arranged, nil)
		}
		if i < 0 || arranged[i] != nil {
			return nil, false
		}
		arranged[i] = a.value
	}
	if len(arranged) < b.required || len(arranged) > len(b.parameters) && !b.variadic ||
		slices.Contains(arranged[:b.required], nil) {
		return nil, false
	}
	for i := range arranged {
		if arranged[i] == nil {
			arranged[i] = literalNode{}
		}
	}
	return arranged, true
}

// suggestBuiltin catches the usual slip: another language's spelling, such as upperCase.
func suggestBuiltin(name string) string {
	letters := strings.NewReplacer(" ", "", "_", "")
	for _, known := range slices.Sorted(maps.Keys(builtins)) {
		if strings.EqualFold(letters.Replace(known), letters.Replace(name)) {
			return fmt.Sprintf("write %q", known)
		}
	}
	return "check the spelling, or define it earlier in an enclosing context"
}

// The adapters below give null when an argument has the wrong type.

func takes1[A any](run func(*machine, A) Value) implementation {
	return func(m *machine, arguments []Value) Value {
		if a, ok := as[A](arguments[0]); ok {
			return run(m, a)
		}
		return nil
	}
}

func takes2[A, B any](run func(*machine, A, B) Value) implementation {
	return func(m *machine, arguments []Value) Value {
		a, aOK := as[A](arguments[0])
		b, bOK := as[B](arguments[1])
		if !aOK || !bOK {
			return nil
		}
		return run(m, a, b)
	}
}

func takes3[A, B, C any](run func(*machine, A, B, C) Value) implementation {
	return func(m *machine, arguments []Value) Value {
		a, aOK := as[A](arguments[0])
		b, bOK := as[B](arguments[1])
		c, cOK := as[C](arguments[2])
		if !aOK || !bOK || !cOK {
			return nil
		}
		return run(m, a, b, c)
	}
}

// takesItems accepts both sum([1, 2]) and sum(1, 2), and charges for the items.
func takesItems(run func(*machine, List) Value) implementation {
	return func(m *machine, arguments []Value) Value {
		items := List(arguments)
		if list, ok := arguments[0].(List); ok && len(arguments) == 1 {
			items = list
		}
		m.spend(len(items))
		return run(m, items)
	}
}

// as is a type assertion in which null counts as a Value.
func as[T any](v Value) (T, bool) {
	t, ok := v.(T)
	if !ok {
		_, ok = any((*T)(nil)).(*Value)
	}
	return t, ok
}

// optional returns argument i, or fallback if it is absent or null.
func optional[T any](arguments []Value, i int, fallback T) (T, bool) {
	if i >= len(arguments) || arguments[i] == nil {
		return fallback, true
	}
	return as[T](arguments[i])
}

// allOf converts items that all have one type.
func allOf[T any](m *machine, items List) ([]T, bool) {
	m.spend(len(items))
	converted := make([]T, len(items))
	for i, item := range items {
		m.touch(item)
		var ok bool
		converted[i], ok = item.(T)
		if !ok {
			return nil, false
		}
	}
	return converted, true
}
