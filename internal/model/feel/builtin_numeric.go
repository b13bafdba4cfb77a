package feel

import (
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

var numericFunctions = []definition{
	{"decimal(n, scale)", rounding(apd.RoundHalfEven)},
	{"decimal(n, scale, mode)", roundByName},
	{"floor(n, scale?)", rounding(apd.RoundFloor)},
	{"ceiling(n, scale?)", rounding(apd.RoundCeiling)},
	{"round up(n, scale?)", rounding(apd.RoundUp)},
	{"round down(n, scale?)", rounding(apd.RoundDown)},
	{"round half up(n, scale?)", rounding(apd.RoundHalfUp)},
	{"round half down(n, scale?)", rounding(apd.RoundHalfDown)},
	{"abs(number)", takes1(absolute)},
	{"abs(n)", takes1(absolute)},
	{"modulo(dividend, divisor)", takes2(func(m *machine, a, b Number) Value { return orNull(m.modulo(a, b)) })},
	{"sqrt(number)", takes1(squareRoot)},
	{"log(number)", takes1(naturalLogarithm)},
	{"exp(number)", takes1(exponentiate)},
	{"odd(number)", takes1(parity(1))},
	{"even(number)", takes1(parity(0))},
	{"sum(list...)", takesNumbers(func(m *machine, ns []Number) Value { return orNull(m.fold(ns, Number.add)) })},
	{"product(list...)", takesNumbers(func(m *machine, ns []Number) Value { return orNull(m.fold(ns, Number.mul)) })},
	{"mean(list...)", takesNumbers(func(m *machine, ns []Number) Value { return orNull(m.mean(ns)) })},
	{"median(list...)", takesNumbers(median)},
	{"stddev(list...)", takesNumbers(standardDeviation)},
	{"mode(list...)", takesItems(mode)},
}

// These are the scales that DMN allows.
const minScale, maxScale = -6111, 6176

func rounding(mode apd.Rounder) implementation {
	return func(m *machine, arguments []Value) Value {
		m.spend(divisionSteps)
		n, ok := arguments[0].(Number)
		digits, digitsOK := optional(arguments, 1, Number{})
		scale, fits := digits.truncated()
		isNull := len(arguments) > 1 && arguments[1] == nil
		if !ok || !digitsOK || isNull || !fits || scale < minScale || scale > maxScale {
			return nil
		}
		n, ok = n.round(scale, mode)
		return orNull(n.padded(scale), ok)
	}
}

// roundByName takes the names of Java's rounding modes, which are apd's but for their case.
func roundByName(m *machine, arguments []Value) Value {
	name, _ := arguments[2].(string)
	switch mode := apd.Rounder(strings.ToLower(name)); mode {
	case apd.RoundUp, apd.RoundDown, apd.RoundCeiling, apd.RoundFloor, apd.RoundHalfUp, apd.RoundHalfDown, apd.RoundHalfEven:
		return rounding(mode)(m, arguments)
	case "unnecessary":
		n := rounding(apd.RoundDown)(m, arguments)
		return orNull(n, m.equal(n, arguments[0]))
	}
	return nil
}

func absolute(m *machine, v Value) Value {
	negated := negate(v)
	order, ok := m.compare(v, negated)
	if order < 0 {
		v = negated
	}
	return orNull(v, ok)
}

// modulo has the sign of the divisor. It is null if the quotient has more digits than a Number.
func (m *machine) modulo(dividend, divisor Number) (r Number, ok bool) {
	m.spend(divisionSteps)
	r, ok = r.checked(decimal128.Rem(&r.d, &dividend.d, &divisor.d))
	if r.d.Sign()*divisor.d.Sign() < 0 {
		return r.add(divisor)
	}
	return r, ok
}

func parity(want int64) func(*machine, Number) Value {
	return func(m *machine, n Number) Value {
		rest, ok := m.modulo(n, integer(2))
		return orNull(rest.cmp(integer(want)) == 0, ok)
	}
}

func squareRoot(m *machine, n Number) Value {
	m.spend(seriesSteps / 4)
	e := apd.MakeErrDecimal(guarded)
	return orNull(rounded(&e, e.Sqrt(new(apd.Decimal), &n.d)))
}

func naturalLogarithm(m *machine, n Number) Value {
	if n.d.Sign() <= 0 {
		return nil
	}
	e := apd.MakeErrDecimal(guarded)
	return orNull(rounded(&e, m.logarithm(&e, &n.d)))
}

func exponentiate(m *machine, n Number) Value {
	e := apd.MakeErrDecimal(guarded)
	return orNull(rounded(&e, m.exponential(&e, &n.d)))
}

// takesNumbers gives null for an empty list.
func takesNumbers(run func(*machine, []Number) Value) implementation {
	return takesItems(func(m *machine, items List) Value {
		if numbers, ok := allOf[Number](m, items); ok && len(numbers) > 0 {
			return run(m, numbers)
		}
		return nil
	})
}

func (m *machine) fold(numbers []Number, combine func(Number, Number) (Number, bool)) (Number, bool) {
	result := numbers[0]
	ok := true
	for _, n := range numbers[1:] {
		m.spend(1 + result.padding())
		result, ok = combine(result, n)
		if !ok {
			break
		}
	}
	return result, ok
}

func (m *machine) mean(numbers []Number) (Number, bool) {
	sum, ok := m.fold(numbers, Number.add)
	if !ok {
		return Number{}, false
	}
	m.spend(divisionSteps)
	return sum.quo(integer(len(numbers)))
}

func (m *machine) ascending(a, b Value) bool {
	order, _ := m.compare(a, b)
	return order < 0
}

func median(m *machine, numbers []Number) Value {
	sorted := mergeSort(numbers, func(a, b Number) bool { return m.ascending(a, b) })
	return orNull(m.mean(sorted[(len(sorted)-1)/2 : len(sorted)/2+1]))
}

// standardDeviation is that of a sample, so it needs two numbers.
func standardDeviation(m *machine, numbers []Number) Value {
	mean := orNull(m.mean(numbers))
	var squares Value = Number{}
	for _, n := range numbers {
		m.touch(mean)
		m.touch(squares)
		m.spend(divisionSteps)
		distance := m.subtract(n, mean)
		squares = m.add(squares, m.multiply(distance, distance))
	}
	if variance, ok := m.divide(squares, integer(len(numbers)-1)).(Number); ok {
		return squareRoot(m, variance)
	}
	return nil
}

func mode(m *machine, items List) Value {
	if _, ok := allOf[Number](m, items); !ok || len(items) == 0 {
		return orNull(List{}, ok)
	}
	distinct, counts := m.tally(items)
	return mergeSort(occurring(distinct, counts, slices.Max(counts)), m.ascending)
}
