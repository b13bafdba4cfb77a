package feel

import (
	"fmt"
	"time"
)

var temporalFunctions = []definition{
	{"now()", func(m *machine, _ []Value) Value { return DateTime{m.now.Round(0).UTC(), offsetZone} }},
	{"today()", func(m *machine, _ []Value) Value { return dateOf(m.now.UTC()) }},
	{"day of week(date)", takesDay(func(t time.Time) Value { return t.Weekday().String() })},
	{"day of year(date)", takesDay(func(t time.Time) Value { return integer(t.YearDay()) })},
	{"month of year(date)", takesDay(func(t time.Time) Value { return t.Month().String() })},
	{"week of year(date)", takesDay(weekOfYear)},
	{"last day of month(date)", takesDay(lastDayOfMonth)},
	// Camunda 8 adds these to its FEEL library, for timers.
	{"cycle(interval)", func(_ *machine, arguments []Value) Value { return cycle("", arguments[0]) }},
	{"cycle(repetitions, interval)", takes2(func(_ *machine, n Number, interval Value) Value { return cycle(n.String(), interval) })},
}

func cycle(repetitions string, interval Value) Value {
	switch interval.(type) {
	case DayTimeDuration, YearMonthDuration:
		return fmt.Sprintf("R%s/%s", repetitions, interval)
	}
	return nil
}

func takesDay(run func(midnight time.Time) Value) implementation {
	return func(_ *machine, arguments []Value) Value {
		if d, ok := calendarDay(arguments[0]); ok {
			return run(d.midnight)
		}
		return nil
	}
}

func weekOfYear(t time.Time) Value {
	_, week := t.ISOWeek()
	return integer(week)
}

func lastDayOfMonth(t time.Time) Value {
	return orNull(newDate(t.Year(), int(t.Month()), daysIn(t.Year(), t.Month())))
}
