package feel

import "time"

// property evaluates v.name. On a list it gives the property of each item.
func (m *machine) property(v Value, name string) Value {
	if context, ok := v.(*Context); ok {
		m.readText(name)
		if entry, exists := context.Get(name); exists {
			return entry
		}
		return m.null(missingMember, name, v)
	}
	m.spend(1 + len(name)/bytesPerStep)
	if list, ok := v.(List); ok {
		m.descend()
		defer m.ascend()
		m.spend(len(list))
		projected := make(List, len(list))
		for i, item := range list {
			projected[i] = m.property(item, name)
		}
		return projected
	}
	if part := builtinProperty(v, name); part != nil {
		return part
	}
	return m.null(missingMember, name, v)
}

func builtinProperty(v Value, name string) Value {
	switch v := v.(type) {
	case Date:
		return dateProperty(v.midnight, name)
	case Time:
		return timeProperty(v.t, v.zone, name)
	case DateTime:
		if part := dateProperty(v.t, name); part != nil {
			return part
		}
		return timeProperty(v.t, v.zone, name)
	case DayTimeDuration:
		return dayTimeProperty(v, name)
	case YearMonthDuration:
		return yearMonthProperty(v, name)
	case Range:
		return rangeProperty(v, name)
	}
	return nil
}

func dateProperty(t time.Time, name string) Value {
	switch name {
	case "year":
		return integer(t.Year())
	case "month":
		return integer(int(t.Month()))
	case "day":
		return integer(t.Day())
	case "weekday":
		return integer((int(t.Weekday())+6)%7 + 1) // Monday is 1.
	}
	return nil
}

func timeProperty(t time.Time, zone zoneKind, name string) Value {
	switch name {
	case "hour":
		return integer(t.Hour())
	case "minute":
		return integer(t.Minute())
	case "second":
		return integer(t.Second())
	case "time offset":
		return orNull(DayTimeDuration{seconds: int64(offsetOf(t))}, zone != localZone)
	case "timezone":
		return orNull(t.Location().String(), zone == namedZone)
	}
	return nil
}

func dayTimeProperty(d DayTimeDuration, name string) Value {
	switch name {
	case "days":
		return integer(d.seconds / secondsPerDay)
	case "hours":
		return integer(d.seconds / 3600 % 24)
	case "minutes":
		return integer(d.seconds / 60 % 60)
	case "seconds":
		return integer(d.seconds % 60)
	}
	return nil
}

func yearMonthProperty(d YearMonthDuration, name string) Value {
	switch name {
	case "years":
		return integer(d.months / 12)
	case "months":
		return integer(d.months % 12)
	}
	return nil
}

func rangeProperty(r Range, name string) Value {
	switch name {
	case "start":
		return r.start
	case "end":
		return r.end
	case "start included":
		return r.startIncluded
	case "end included":
		return r.endIncluded
	}
	return nil
}
