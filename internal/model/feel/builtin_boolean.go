package feel

import (
	"errors"
	"fmt"
)

var booleanFunctions = []definition{
	{"not(negand)", takes1(func(_ *machine, b bool) Value { return !b })},
	{"is defined(value)", takes1(func(_ *machine, v Value) Value { return v != nil })},
	{"get or else(value, default)", takes2(getOrElse)},
	{"assert(value, condition, cause?)", assertion},
	{"all(list...)", takesItems(foldConditions(false))},
	{"and(list...)", takesItems(foldConditions(false))},
	{"any(list...)", takesItems(foldConditions(true))},
	{"or(list...)", takesItems(foldConditions(true))},
	// The other parameters describe the value to a language model, which is a connector's business.
	{"fromAi(value, description?, type?, schema?, options?)", func(_ *machine, arguments []Value) Value { return arguments[0] }},
}

func getOrElse(_ *machine, v, fallback Value) Value {
	if v == nil {
		return fallback
	}
	return v
}

func assertion(_ *machine, arguments []Value) Value {
	if arguments[1] == true {
		return arguments[0]
	}
	if cause, _ := optional(arguments, 2, ""); cause != "" {
		panic(abort{fmt.Errorf("assertion failed: %.1000s", cause)})
	}
	panic(abort{errors.New("assertion failed: the condition is not true")})
}

func foldConditions(decisive bool) func(*machine, List) Value {
	return func(_ *machine, conditions List) Value {
		v := verdict{decisive: decisive}
		for _, condition := range conditions {
			if v.settledBy(condition) {
				break
			}
		}
		return v.result()
	}
}
