package feel

import "time"

// A year has at most nine digits, as in DMN. A result outside those years is null.
const minYear, maxYear = -999_999_999, 999_999_999

// Date is a day of the calendar.
type Date struct{ midnight time.Time }

// Time is a time of day: local, at an offset, or in a named zone.
type Time struct {
	// t is on 1 January 1970 in a zone whose offset never changes.
	t    time.Time
	zone zoneKind
}

// DateTime is a date and time: local, at an offset, or in a named zone.
type DateTime struct {
	t    time.Time
	zone zoneKind
}

// Instant returns the moment that d names. A local date and time is taken as UTC.
func (d DateTime) Instant() time.Time { return d.t }

func inRange(t time.Time) bool {
	year := t.Year()
	return minYear <= year && year <= maxYear
}

// SuitsTimers reports whether a time is within the years 0 to 9999, which RFC 3339 can write.
func SuitsTimers(t time.Time) bool { return 0 <= t.Year() && t.Year() <= 9999 }

func daysIn(year int, month time.Month) int {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

func newDate(year, month, day int) (Date, bool) {
	if year < minYear || year > maxYear || month < 1 || month > 12 || day < 1 ||
		day > 28 && day > daysIn(year, time.Month(month)) {
		return Date{}, false
	}
	return Date{time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)}, true
}

func dateOf(t time.Time) Date {
	year, month, day := t.Date()
	return Date{time.Date(year, month, day, 0, 0, 0, 0, time.UTC)}
}

func newClock(hour, minute, second, nanos int) (sinceMidnight time.Duration, ok bool) {
	ok = 0 <= hour && hour < 24 && 0 <= minute && minute < 60 && 0 <= second && second < 60 && nanos >= 0
	return time.Duration((hour*60+minute)*60+second)*time.Second + time.Duration(nanos), ok
}

func clockOf(t time.Time) time.Duration {
	hour, minute, second := t.Clock()
	clock, _ := newClock(hour, minute, second, t.Nanosecond())
	return clock
}

// newTime wraps around midnight.
func newTime(clock time.Duration, fixed *time.Location, kind zoneKind) Time {
	const day = 24 * time.Hour
	wall := time.Unix(0, int64((clock%day+day)%day)).UTC()
	return Time{atWallClock(wall, fixed), kind}
}

func (d DateTime) timeOfDay() Time {
	name := ""
	if d.zone == namedZone {
		name = d.t.Location().String()
	}
	return newTime(clockOf(d.t), time.FixedZone(name, offsetOf(d.t)), d.zone)
}

func (d Date) at(t Time) DateTime {
	zone := t.t.Location()
	if t.zone == namedZone {
		zone, _ = LoadZone(zone.String())
	}
	return DateTime{atWallClock(d.midnight.Add(clockOf(t.t)), zone), t.zone}
}

const (
	dateLayout     = "2006-01-02"
	timeLayout     = "15:04:05.999999999"
	dateTimeLayout = dateLayout + "T" + timeLayout
)

func (d Date) String() string     { return d.midnight.Format(dateLayout) }
func (t Time) String() string     { return t.t.Format(timeLayout) + zoneSuffix(t.t, t.zone) }
func (d DateTime) String() string { return d.t.Format(dateTimeLayout) + zoneSuffix(d.t, d.zone) }

func zoneSuffix(t time.Time, kind zoneKind) string {
	switch {
	case kind == localZone:
		return ""
	case kind == namedZone:
		return "@" + t.Location().String()
	case offsetOf(t) == 0:
		return "Z"
	}
	return formatOffset(offsetOf(t))
}

func formatOffset(seconds int) string {
	sign := "+"
	if seconds < 0 {
		sign = "-"
		seconds = -seconds
	}
	layout := "15:04"
	if seconds%60 != 0 {
		layout = "15:04:05"
	}
	return sign + time.Unix(int64(seconds), 0).UTC().Format(layout)
}

// jsonString adds the offset to a named zone, and so tells apart the two readings of an hour
// that occurs twice.
func (d DateTime) jsonString() string {
	if d.zone != namedZone {
		return d.String()
	}
	return DateTime{d.t, offsetZone}.String() + "[" + d.t.Location().String() + "]"
}
