package feel

import (
	"errors"
	"strings"
	"time"
)

// ParseDateTime reads an ISO 8601 date and time. The zone may be absent, an offset, a name
// (@Europe/Berlin), or both (+01:00[Europe/Berlin]). The year must suit timers. The error does not repeat the text.
func ParseDateTime(s string) (DateTime, error) {
	d, ok := parseDateTime(s)
	if !ok {
		return DateTime{}, errors.New(whyNoDateTime(s))
	} else if !SuitsTimers(d.t) {
		return DateTime{}, errors.New("its year must be from 0000 to 9999")
	}
	return d, nil
}

func parseDateTime(s string) (DateTime, bool) {
	split := strings.IndexByte(s, 'T')
	if split < 0 {
		return DateTime{}, false
	}
	date, dateOK := parseDate(s[:split])
	clock, suffix, clockOK := cutClock(s[split+1:])
	offset, name, bracketed := strings.Cut(suffix, "[")
	zone, kind, zoneOK := parseZone(offset)
	if !dateOK || !clockOK || !zoneOK {
		return DateTime{}, false
	}
	t := atWallClock(date.midnight.Add(clock), zone)
	if !bracketed {
		return DateTime{t, kind}, true
	}
	name, closed := strings.CutSuffix(name, "]")
	named, known := LoadZone(name)
	if !closed || !known || kind != offsetZone {
		return DateTime{}, false
	}
	return DateTime{t.In(named), namedZone}, inRange(t.In(named))
}

func parseDate(s string) (Date, bool) {
	year, rest, yearOK := cutYear(s)
	month, rest, monthOK := cutField(rest, '-')
	day, rest, dayOK := cutField(rest, '-')
	if !yearOK || !monthOK || !dayOK || rest != "" {
		return Date{}, false
	}
	return newDate(year, month, day)
}

// cutYear takes an optional minus and four digits from the start of s, or more if the first is not zero.
func cutYear(s string) (year int, rest string, ok bool) {
	s, negative := strings.CutPrefix(s, "-")
	end := skipDigits(s, 0)
	year = int(digitsValue(s[:end]))
	if negative {
		year = -year
	}
	return year, s[end:], end == 4 || end > 4 && s[0] != '0'
}

func parseTime(s string) (Time, bool) {
	clock, suffix, clockOK := cutClock(strings.TrimPrefix(s, "T"))
	zone, kind, zoneOK := parseZone(suffix)
	if !clockOK || !zoneOK {
		return Time{}, false
	}
	if kind == namedZone {
		zone = standardZone(zone)
	}
	return newTime(clock, zone, kind), true
}

// cutField takes a separator and two digits from the start of s.
func cutField(s string, separator byte) (value int, rest string, ok bool) {
	if len(s) < 3 || s[0] != separator || !isDigit(s[1]) || !isDigit(s[2]) {
		return 0, s, false
	}
	return int(s[1]-'0')*10 + int(s[2]-'0'), s[3:], true
}

// cutClock takes hh:mm, hh:mm:ss or hh:mm:ss.fraction from the start of s.
func cutClock(s string) (clock time.Duration, rest string, ok bool) {
	if skipDigits(s, 0) != 2 {
		return 0, s, false
	}
	minute, rest, minuteOK := cutField(s[2:], ':')
	second, rest, secondOK := cutField(rest, ':')
	var nanos int64
	if secondOK {
		nanos, rest = cutFraction(rest)
	}
	clock, ok = newClock(int(digitsValue(s[:2])), minute, second, int(nanos))
	return clock, rest, ok && minuteOK
}

// cutFraction takes a decimal mark and digits, if s starts with them, and returns billionths.
func cutFraction(s string) (billionths int64, rest string) {
	if len(s) < 2 || s[0] != '.' && s[0] != ',' || !isDigit(s[1]) {
		return 0, s
	}
	end := skipDigits(s, 1)
	for i := 1; i <= 9; i++ {
		billionths *= 10
		if i < end {
			billionths += int64(s[i] - '0')
		}
	}
	return billionths, s[end:]
}

func parseZone(s string) (*time.Location, zoneKind, bool) {
	switch {
	case s == "":
		return time.UTC, localZone, true
	case s == "Z":
		return time.UTC, offsetZone, true
	case s[0] == '@':
		zone, ok := LoadZone(s[1:])
		return zone, namedZone, ok
	}
	seconds, ok := parseOffset(s)
	return fixedZone(seconds), offsetZone, ok
}

const noSuchDay = "the calendar has no such day"

func isWrittenAsDate(s string) bool {
	_, rest, yearOK := cutYear(s)
	_, rest, monthOK := cutField(rest, '-')
	_, rest, dayOK := cutField(rest, '-')
	return yearOK && monthOK && dayOK && rest == ""
}

// whyNoDateTime says what keeps a text from being a date and time, and what to do.
func whyNoDateTime(s string) string {
	day, rest, hasTime := strings.Cut(s, "T")
	_, dateOK := parseDate(day)
	_, zone, clockOK := cutClock(rest)
	switch {
	case !dateOK && isWrittenAsDate(day):
		return noSuchDay
	case !dateOK:
		return "write it like 2027-03-01T09:30:00Z"
	case !hasTime:
		return "it has no time of day, so add one like T09:30:00Z"
	case !clockOK || strings.HasPrefix(zone, ":"):
		return "write the time of day like 09:30:00, from 00:00:00 to 23:59:59"
	case strings.ContainsAny(zone, "@["):
		return "its zone is unknown or malformed, so write one like @Europe/Berlin or +01:00[Europe/Berlin]"
	}
	return "write its offset like Z or +02:00, up to 18 hours"
}

// parseTemporal reads the text of an @"..." literal.
func parseTemporal(s string) Value {
	if d, ok := parseDate(s); ok {
		return d
	}
	if d, ok := parseDateTime(s); ok {
		return d
	}
	if t, ok := parseTime(s); ok {
		return t
	}
	return parseDuration(s)
}
