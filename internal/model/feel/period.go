package feel

import (
	"fmt"
	"strings"
	"time"
)

// Period is any ISO 8601 duration. Timers accept more than FEEL does: months and days together.
type Period struct {
	months, days int64
	exact        DayTimeDuration
}

// ParsePeriod reads a duration such as PT48H, P2W or P1M2DT3.5S. Its letters may be in either case, as
// for Camunda's timers.
func ParsePeriod(s string) (Period, error) {
	p, units := parsePeriod(strings.ToUpper(s))
	if units == 0 {
		return Period{}, fmt.Errorf("%.64q is not an ISO 8601 duration: write it like PT48H, P14D or P1M2DT3.5S", s)
	}
	return p, nil
}

// AddTo adds months and days by the calendar of t's zone, and then the rest as elapsed time.
// A month after 31 January is the last day of February. It reports whether the result suits timers.
func (p Period) AddTo(t time.Time) (time.Time, bool) {
	t, ok := p.addTo(t)
	return t, ok && SuitsTimers(t)
}

// addTo is AddTo for any year that a date can have.
func (p Period) addTo(t time.Time) (time.Time, bool) {
	if p.months != 0 || p.days != 0 {
		wall := addMonths(wallClock(t), int(p.months))
		wall = time.Unix(wall.Unix()+p.days*secondsPerDay, int64(wall.Nanosecond())).UTC()
		t = atWallClock(wall, t.Location())
	}
	t = time.Unix(t.Unix()+p.exact.seconds, int64(t.Nanosecond())+p.exact.nanos).In(t.Location())
	return t, inRange(t)
}

// Times returns n periods, for an n that is not negative, and whether that is within range.
func (p Period) Times(n int64) (Period, bool) {
	most := max(p.months, -p.months, p.days, -p.days, p.exact.seconds, -p.exact.seconds, 1)
	if n > maxSeconds/most {
		return Period{}, false
	}
	seconds := n*p.exact.seconds + n/nanosPerSecond*p.exact.nanos
	exact, ok := newDayTime(seconds, n%nanosPerSecond*p.exact.nanos)
	product := Period{n * p.months, n * p.days, exact}
	return product, ok && max(product.months, -product.months, product.days, -product.days) <= maxMonths
}

// AtLeast reports whether no part of the period is negative, and it is never shorter
// than least, which must be under a second.
func (p Period) AtLeast(least time.Duration) bool {
	return min(p.months, p.days, p.exact.seconds, p.exact.nanos) >= 0 &&
		(max(p.months, p.days, p.exact.seconds) > 0 || p.exact.nanos >= int64(least))
}

func addMonths(wall time.Time, months int) time.Time {
	year, month, day := wall.Date()
	month += time.Month(months)
	return time.Date(year, month, min(day, daysIn(year, month)), 0, 0, 0, 0, time.UTC).Add(clockOf(wall))
}

// unitSet says which kinds of component a period's text had.
type unitSet uint8

const (
	monthUnits unitSet = 1 << iota
	fixedUnits
)

// designators are in the order in which ISO 8601 writes them, and unitSizes gives the size of
// each: in months for the first two and in seconds for the others.
const designators = "YMWDTHMS"

var unitSizes = [len(designators)]int64{12, 1, 7 * secondsPerDay, secondsPerDay, 0, 3600, 60, 1}

const firstFixedUnit, timeMark = 2, 4

// parsePeriod returns no units for text that is not a period.
func parsePeriod(s string) (p Period, units unitSet) {
	s, negative := cutSign(s)
	s, ok := strings.CutPrefix(s, "P")
	if !ok {
		return Period{}, 0
	}
	for next, end := 0, timeMark; s != ""; {
		if s[0] == 'T' && end == timeMark {
			s = s[1:]
			next = timeMark + 1
			end = len(designators)
		}
		whole, billionths, rest := cutAmount(s, negative)
		if rest == "" {
			return Period{}, 0
		}
		unit := next + strings.IndexByte(designators[next:end], rest[0])
		if unit < next || !p.add(unit, whole, billionths) {
			return Period{}, 0
		}
		if unit < firstFixedUnit {
			units |= monthUnits
		} else {
			units |= fixedUnits
		}
		s = rest[1:]
		next = unit + 1
	}
	return p, units
}

// cutAmount takes a signed decimal from the start of s. If there is none, rest is empty.
func cutAmount(s string, negate bool) (whole, billionths int64, rest string) {
	s, negative := cutSign(s)
	end := skipDigits(s, 0)
	if end == 0 {
		return 0, 0, ""
	}
	whole = digitsValue(s[:end])
	billionths, rest = cutFraction(s[end:])
	if negative != negate {
		return -whole, -billionths, rest
	}
	return whole, billionths, rest
}

func (p *Period) add(unit int, whole, billionths int64) (ok bool) {
	size := unitSizes[unit]
	if max(whole, -whole) > maxSeconds/size {
		return false
	}
	switch {
	case unit < firstFixedUnit:
		p.months += whole * size
		_, ok = newYearMonth(p.months)
		return ok && billionths == 0
	case unit < timeMark:
		p.days += whole * size / secondsPerDay
		whole = 0
	}
	p.exact, ok = newDayTime(p.exact.seconds+whole*size, p.exact.nanos+billionths*size)
	return ok
}
