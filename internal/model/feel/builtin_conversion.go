package feel

import (
	"slices"
	"strings"
	"time"
)

var conversionFunctions = []definition{
	{"string(from)", takes1(toString)},
	{"number(from, grouping separator?, decimal separator?)", toNumber},
	{"date(from)", takes1(toDate)},
	{"date(year, month, day)", takes3(dateFromParts)},
	{"time(from)", takes1(toTime)},
	{"time(hour, minute, second, offset?)", timeFromParts},
	{"date and time(from)", takes1(toDateTime)},
	{"date and time(date, time)", takes2(combineDateTime)},
	{"date and time(date, timezone)", takes2(combineDateTime)},
	{"duration(from)", takes1(func(_ *machine, s string) Value { return parseDuration(s) })},
	{"years and months duration(from, to)", takes2(monthsBetween)},
	{"to json(value)", takes1(func(m *machine, v Value) Value { return m.format(v, true) })},
	{"from json(value)", takes1(fromJSONText)},
	{"from json(json)", takes1(fromJSONText)},
}

func toString(m *machine, v Value) Value {
	switch v.(type) {
	case nil, string:
		return v
	}
	return m.format(v, false)
}

func fromJSONText(m *machine, s string) Value {
	v, _ := m.decodeJSON([]byte(s))
	return v
}

func toNumber(_ *machine, arguments []Value) Value {
	s, ok := arguments[0].(string)
	grouping, groupingOK := optional(arguments, 1, "")
	point, pointOK := optional(arguments, 2, "")
	if !ok || !groupingOK || !pointOK || point != "" && point == grouping ||
		!slices.Contains([]string{"", " ", ",", "."}, grouping) || !slices.Contains([]string{"", ",", "."}, point) {
		return nil
	}
	if grouping != "" {
		s = strings.ReplaceAll(s, grouping, "")
	}
	if point != "" {
		s = strings.Replace(s, point, ".", 1)
	}
	return orNull(parseNumber(s))
}

// calendarDay accepts a date, or a date and time.
func calendarDay(v Value) (Date, bool) {
	if d, ok := v.(DateTime); ok {
		return dateOf(d.t), true
	}
	d, ok := v.(Date)
	return d, ok
}

func toDate(_ *machine, v Value) Value {
	if s, ok := v.(string); ok {
		return orNull(parseDate(s))
	}
	return orNull(calendarDay(v))
}

func dateFromParts(_ *machine, year, month, day Number) Value {
	y, yearOK := year.truncated()
	m, monthOK := month.truncated()
	d, dayOK := day.truncated()
	date, valid := newDate(y, m, d)
	return orNull(date, yearOK && monthOK && dayOK && valid)
}

func toTime(_ *machine, v Value) Value {
	switch v := v.(type) {
	case string:
		return orNull(parseTime(v))
	case Time:
		return v
	case DateTime:
		return v.timeOfDay()
	case Date:
		return newTime(0, time.UTC, offsetZone)
	}
	return nil
}

func timeFromParts(m *machine, arguments []Value) Value {
	parts, ok := allOf[Number](m, arguments[:3])
	if !ok {
		return nil
	}
	hour, hourOK := parts[0].truncated()
	minute, minuteOK := parts[1].truncated()
	second, secondOK := splitSeconds(parts[2])
	clock, valid := newClock(hour, minute, int(second.seconds), int(second.nanos))
	if !hourOK || !minuteOK || !secondOK || !valid {
		return nil
	}
	if len(arguments) == 3 || arguments[3] == nil {
		return newTime(clock, time.UTC, localZone)
	}
	offset, ok := arguments[3].(DayTimeDuration)
	if !ok || max(offset.seconds, -offset.seconds) > maxOffset {
		return nil
	}
	return newTime(clock, fixedZone(int(offset.seconds)), offsetZone)
}

func toDateTime(_ *machine, v Value) Value {
	s, ok := v.(string)
	if !ok {
		return orNull(as[DateTime](v))
	}
	if d, ok := parseDate(s); ok {
		return DateTime{d.midnight, localZone}
	}
	return orNull(parseDateTime(s))
}

// combineDateTime either sets the time of a day, or moves a date and time to another zone.
// A local one keeps the reading of its clock.
func combineDateTime(_ *machine, date, timeOrZone Value) Value {
	if t, ok := timeOrZone.(Time); ok {
		day, ok := calendarDay(date)
		return orNull(day.at(t), ok)
	}
	d, name, ok := both[DateTime, string](date, timeOrZone)
	zone, kind, known := parseZone("@" + name)
	if seconds, isOffset := parseOffsetID(name); isOffset || name == "Z" {
		zone = fixedZone(seconds)
		kind = offsetZone
		known = true
	}
	if !ok || !known {
		return nil
	}
	if d.zone == localZone {
		return DateTime{atWallClock(d.t, zone), kind}
	}
	return orNull(DateTime{d.t.In(zone), kind}, inRange(d.t.In(zone)))
}

func monthsBetween(_ *machine, from, to Value) Value {
	start, startOK := calendarDay(from)
	end, endOK := calendarDay(to)
	a := start.midnight
	b := end.midnight
	months := (b.Year()-a.Year())*12 + int(b.Month()-a.Month())
	switch {
	case months > 0 && b.Day() < a.Day():
		months--
	case months < 0 && b.Day() > a.Day():
		months++
	}
	return orNull(YearMonthDuration{int64(months)}, startOK && endOK)
}
