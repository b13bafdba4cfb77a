package feel

import "time"

var temporalFunctions = []definition{
	{"now()", func(m *machine, _ []Value) Value { return DateTime{m.now.Round(0).UTC(), offsetZone} }},
	{"today()", func(m *machine, _ []Value) Value { return dateOf(m.now.UTC()) }},
	{"day of week(date)", takesDay(func(t time.Time) Value { return t.Weekday().String() })},
	{"day of year(date)", takesDay(func(t time.Time) Value { return integer(t.YearDay()) })},
	{"month of year(date)", takesDay(func(t time.Time) Value { return t.Month().String() })},
	{"week of year(date)", takesDay(weekOfYear)},
	{"last day of month(date)", takesDay(lastDayOfMonth)},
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
