package feel

import (
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
)

// Durations reach from the first date to the last, and are far enough inside int64 that sums need no
// overflow checks.
const (
	maxSeconds     = 1e17
	maxMonths      = 24e9
	nanosPerSecond = 1e9
)

// DayTimeDuration is an exact length of time, in which a day is 24 hours.
type DayTimeDuration struct {
	// The two never have opposite signs.
	seconds, nanos int64
}

// YearMonthDuration is a number of calendar months.
type YearMonthDuration struct{ months int64 }

// Period returns the duration in the form that timers add to a time.
func (d DayTimeDuration) Period() Period { return Period{exact: d} }

// Period returns the duration in the form that timers add to a time.
func (d YearMonthDuration) Period() Period { return Period{months: d.months} }

func newDayTime(seconds, nanos int64) (DayTimeDuration, bool) {
	seconds = seconds + nanos/nanosPerSecond
	nanos = nanos % nanosPerSecond
	switch {
	case seconds > 0 && nanos < 0:
		seconds = seconds - 1
		nanos = nanos + nanosPerSecond
	case seconds < 0 && nanos > 0:
		seconds = seconds + 1
		nanos = nanos - nanosPerSecond
	}
	return DayTimeDuration{seconds, nanos}, -maxSeconds <= seconds && seconds <= maxSeconds
}

func newYearMonth(months int64) (YearMonthDuration, bool) {
	return YearMonthDuration{months}, -maxMonths <= months && months <= maxMonths
}

// elapsed is to.Sub(from) without its limit of 292 years.
func elapsed(from, to time.Time) DayTimeDuration {
	d, _ := newDayTime(to.Unix()-from.Unix(), int64(to.Nanosecond()-from.Nanosecond()))
	return d
}

// inSeconds is exact: a duration has at most 27 digits.
func (d DayTimeDuration) inSeconds() Number {
	fraction := integer(d.nanos)
	fraction.d.Exponent = -9
	n, _ := integer(d.seconds).add(fraction)
	return n
}

// splitSeconds drops what is finer than a nanosecond.
func splitSeconds(n Number) (DayTimeDuration, bool) {
	whole, _ := n.round(0, apd.RoundDown)
	seconds, ok := whole.Int64()
	fraction, _ := n.sub(whole)
	fraction.d.Exponent += 9
	nanos, _ := fraction.truncated()
	d, inRange := newDayTime(seconds, int64(nanos))
	return d, ok && inRange
}

func (d DayTimeDuration) String() string { return d.format(d.seconds/secondsPerDay, "P0D") }

// jsonString counts in hours, as workers written for Camunda are used to.
func (d DayTimeDuration) jsonString() string { return d.format(0, "PT0S") }

func (d DayTimeDuration) format(wholeDays int64, zero string) string {
	if d.seconds < 0 || d.nanos < 0 {
		return "-" + DayTimeDuration{-d.seconds, -d.nanos}.format(-wholeDays, zero)
	}
	days := component(wholeDays, "D")
	clock := component(d.seconds/3600-24*wholeDays, "H") + component(d.seconds/60%60, "M")
	if d.nanos == 0 {
		clock += component(d.seconds%60, "S")
	} else {
		clock += DayTimeDuration{d.seconds % 60, d.nanos}.inSeconds().String() + "S"
	}
	if days == "" && clock == "" {
		return zero
	}
	return strings.TrimSuffix("P"+days+"T"+clock, "T")
}

func (d YearMonthDuration) String() string {
	switch {
	case d.months < 0:
		return "-" + YearMonthDuration{-d.months}.String()
	case d.months == 0:
		return "P0Y"
	}
	return "P" + component(d.months/12, "Y") + component(d.months%12, "M")
}

func component(n int64, designator string) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatInt(n, 10) + designator
}

// parseDuration gives null for text that mixes months with days, as FEEL has no such type.
func parseDuration(s string) Value {
	p, units := parsePeriod(s)
	switch units {
	case monthUnits:
		return YearMonthDuration{p.months}
	case fixedUnits:
		return orNull(newDayTime(p.days*secondsPerDay+p.exact.seconds, p.exact.nanos))
	}
	return nil
}
