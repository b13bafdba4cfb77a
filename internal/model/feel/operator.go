package feel

import "time"

type operator func(m *machine, a, b Value) Value

var operators = map[string]operator{
	"+":  (*machine).add,
	"-":  (*machine).subtract,
	"*":  (*machine).multiply,
	"/":  (*machine).divide,
	"**": (*machine).raise,
	"=":  equality(true),
	"!=": equality(false),
	"<":  ordering(func(order int) bool { return order < 0 }),
	"<=": ordering(func(order int) bool { return order <= 0 }),
	">":  ordering(func(order int) bool { return order > 0 }),
	">=": ordering(func(order int) bool { return order >= 0 }),
}

func both[A, B any](a, b Value) (A, B, bool) {
	x, xOK := a.(A)
	y, yOK := b.(B)
	return x, y, xOK && yOK
}

func (m *machine) add(a, b Value) Value {
	if x, y, ok := both[string, string](a, b); ok {
		m.reserve(len(x) + len(y))
		return x + y
	}
	if x, y, ok := both[Number, Number](a, b); ok {
		return orNull(x.add(y))
	}
	if x, y, ok := both[DayTimeDuration, DayTimeDuration](a, b); ok {
		return orNull(newDayTime(x.seconds+y.seconds, x.nanos+y.nanos))
	}
	if x, y, ok := both[YearMonthDuration, YearMonthDuration](a, b); ok {
		return orNull(newYearMonth(x.months + y.months))
	}
	if d, ok := a.(duration); ok {
		return shift(b, d)
	}
	if d, ok := b.(duration); ok {
		return shift(a, d)
	}
	return nil
}

// duration is either of the two types.
type duration interface{ Period() Period }

func shift(v Value, by duration) Value {
	switch v := v.(type) {
	case DateTime:
		t, ok := by.Period().addTo(v.t)
		return orNull(DateTime{t, v.zone}, ok)
	case Date:
		t, ok := by.Period().addTo(v.midnight)
		return orNull(dateOf(t), ok)
	case Time:
		if d, ok := by.(DayTimeDuration); ok {
			rest := time.Duration(d.seconds%secondsPerDay)*time.Second + time.Duration(d.nanos)
			return newTime(clockOf(v.t)+rest, v.t.Location(), v.zone)
		}
	}
	return nil
}

func (m *machine) subtract(a, b Value) Value {
	if x, y, ok := both[Number, Number](a, b); ok {
		return orNull(x.sub(y))
	}
	if from, to, ok := instants(b, a); ok {
		return elapsed(from, to)
	}
	if _, ok := b.(duration); ok {
		return m.add(a, negate(b))
	}
	return nil
}

// instants places two dates, two times, or two dates and times on one line. A local value has
// no place relative to one with a zone.
func instants(a, b Value) (time.Time, time.Time, bool) {
	if x, y, ok := both[DateTime, DateTime](a, b); ok {
		return x.t, y.t, (x.zone == localZone) == (y.zone == localZone)
	}
	if x, y, ok := both[Time, Time](a, b); ok {
		return x.t, y.t, (x.zone == localZone) == (y.zone == localZone)
	}
	x, y, ok := both[Date, Date](a, b)
	return x.midnight, y.midnight, ok
}

func negate(v Value) Value {
	switch v := v.(type) {
	case Number:
		return v.neg()
	case DayTimeDuration:
		return DayTimeDuration{-v.seconds, -v.nanos}
	case YearMonthDuration:
		return YearMonthDuration{-v.months}
	}
	return nil
}

func (m *machine) multiply(a, b Value) Value {
	m.spend(divisionSteps / 2)
	if factor, ok := b.(Number); ok {
		return m.scale(a, Number.mul, factor)
	}
	if factor, ok := a.(Number); ok {
		return m.scale(b, Number.mul, factor)
	}
	return nil
}

func (m *machine) divide(a, b Value) Value {
	m.spend(divisionSteps)
	if divisor, ok := b.(Number); ok {
		return m.scale(a, Number.quo, divisor)
	}
	if x, y, ok := both[DayTimeDuration, DayTimeDuration](a, b); ok {
		return orNull(x.inSeconds().quo(y.inSeconds()))
	}
	if x, y, ok := both[YearMonthDuration, YearMonthDuration](a, b); ok {
		return orNull(integer(x.months).quo(integer(y.months)))
	}
	return nil
}

// scale multiplies or divides a number or a duration.
func (m *machine) scale(v Value, operate func(Number, Number) (Number, bool), by Number) Value {
	switch v := v.(type) {
	case Number:
		return orNull(operate(v, by))
	case DayTimeDuration:
		m.spend(2 * divisionSteps)
		if seconds, ok := operate(v.inSeconds(), by); ok {
			return orNull(splitSeconds(seconds))
		}
	case YearMonthDuration:
		product, ok := operate(integer(v.months), by)
		if months, fits := product.truncated(); ok && fits {
			return orNull(newYearMonth(int64(months)))
		}
	}
	return nil
}

func (m *machine) raise(a, b Value) Value {
	if base, exponent, ok := both[Number, Number](a, b); ok {
		return orNull(m.power(base, exponent))
	}
	return nil
}
