package cycle

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A cron is an expression in Camunda's dialect, which is Spring's: six fields from
// the second to the day of the week, all of which must match. It is read in UTC.
type cron struct {
	seconds, minutes, hours, months set
	// A day must match one rule of each list.
	days, weekdays []dayRule
}

// A set has a bit for each number in it.
type set uint64

func (s set) has(n int) bool { return s>>n&1 != 0 }

// from returns the first member that is not below n, or 64.
func (s set) from(n int) int { return bits.TrailingZeros64(uint64(s) >> n << n) }

type dayRule func(day date) bool

type date struct{ day, weekday, daysInMonth int }

type field struct {
	name        string
	least, most int
	// words stand for the numbers from 1.
	words []string
}

var (
	secondField  = field{"second", 0, 59, nil}
	minuteField  = field{"minute", 0, 59, nil}
	hourField    = field{"hour", 0, 23, nil}
	dayField     = field{"day of the month", 1, 31, nil}
	monthField   = field{"month", 1, 12, strings.Fields("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC")}
	weekdayField = field{"day of the week", 1, sunday, strings.Fields("MON TUE WED THU FRI SAT SUN")}
)

const saturday, sunday = 6, 7

var macros = map[string]string{
	"@YEARLY": "0 0 0 1 1 *", "@ANNUALLY": "0 0 0 1 1 *", "@MONTHLY": "0 0 0 1 * *", "@WEEKLY": "0 0 0 * * 0",
	"@DAILY": "0 0 0 * * *", "@MIDNIGHT": "0 0 0 * * *", "@HOURLY": "0 0 * * * *",
}

func parseCron(text string) (*cron, error) {
	text = strings.ToUpper(text)
	if expanded, ok := macros[text]; ok {
		text = expanded
	}
	parts := strings.Fields(text)
	if len(parts) != 6 {
		return nil, errors.New("is neither an interval nor six cron fields")
	}
	var p cronParser
	c := &cron{
		seconds: p.set(secondField, parts[0]), minutes: p.set(minuteField, parts[1]), hours: p.set(hourField, parts[2]),
		months: p.set(monthField, parts[4]),
	}
	for item := range strings.SplitSeq(parts[3], ",") {
		c.days = append(c.days, p.dayRule(item))
	}
	for item := range strings.SplitSeq(parts[5], ",") {
		c.weekdays = append(c.weekdays, p.weekdayRule(item))
	}
	return c, p.err
}

// A cronParser keeps its first error, and reads on.
type cronParser struct{ err error }

func (p *cronParser) refuse(f field, text string) {
	if p.err == nil {
		p.err = fmt.Errorf("has %q for the %s", text, f.name)
	}
}

func (p *cronParser) number(f field, text string) int {
	n, err := strconv.Atoi(text)
	switch word := slices.Index(f.words, text); {
	case word >= 0:
		return word + 1
	case err == nil && n == 0 && f.most == sunday:
		return sunday
	case err != nil || n < f.least || n > f.most:
		p.refuse(f, text)
		return f.least
	}
	return n
}

// set reads a list of *, n and n-m, each with an optional /step.
func (p *cronParser) set(f field, text string) (s set) {
	for item := range strings.SplitSeq(text, ",") {
		span, every, stepped := strings.Cut(item, "/")
		first := f.least
		final := f.most
		step := 1
		if stepped {
			step = p.number(field{f.name + "'s step", 1, 60, nil}, every)
		}
		switch from, to, ranged := strings.Cut(span, "-"); {
		case ranged:
			first = p.number(f, from)
			final = p.number(f, to)
			if f.most == sunday && first == sunday {
				first = 0 // SUN-TUE begins the week with it.
			}
			if first == 0 && isZero(to) {
				final = 0
			}
		case span != "*" && span != "?":
			first = p.number(f, span)
			if !stepped {
				final = first
			} else if isZero(span) {
				first = 0 // As a day of the week, that is the Sunday before the Monday.
			}
		}
		if first > final {
			p.refuse(f, item)
		}
		for n := first; n <= final; n += step {
			s |= 1 << n
		}
	}
	return s
}

func isZero(text string) bool {
	n, err := strconv.Atoi(text)
	return err == nil && n == 0
}

// dayRule also reads L (the last day), L-n, nW (the nearest working day) and LW.
func (p *cronParser) dayRule(text string) dayRule {
	switch {
	case text == "L":
		return func(d date) bool { return d.day == d.daysInMonth }
	case text == "LW":
		return func(d date) bool { return d.isWorkingDayNearest(d.daysInMonth) }
	case strings.HasPrefix(text, "L-"):
		back := p.number(dayField, text[2:])
		return func(d date) bool { return d.day == d.daysInMonth-back }
	case strings.HasSuffix(text, "W"):
		near := p.number(dayField, text[:len(text)-1])
		return func(d date) bool { return d.isWorkingDayNearest(near) }
	}
	days := p.set(dayField, text)
	return func(d date) bool { return days.has(d.day) }
}

// isWorkingDayNearest never leaves the month: a Saturday the 1st gives Monday the 3rd.
func (d date) isWorkingDayNearest(day int) bool {
	const monday, friday = 1, 5
	switch {
	case day > d.daysInMonth || d.weekday >= saturday:
		return false
	case d.weekday == friday && d.day != day:
		return day == d.day+1 || day == d.day+2 && day == d.daysInMonth
	case d.weekday == monday && d.day != day:
		return day == d.day-1 || day == d.day-2 && day == 1
	}
	return d.day == day
}

// weekdayRule also reads FRIL (the month's last Friday) and FRI#2 (its second).
func (p *cronParser) weekdayRule(text string) dayRule {
	if name, nth, ok := strings.Cut(text, "#"); ok {
		weekday := p.number(weekdayField, name)
		week := p.number(field{"week", 1, 5, nil}, nth)
		return func(d date) bool { return d.weekday == weekday && (d.day+6)/7 == week }
	}
	if name, ok := strings.CutSuffix(text, "L"); ok {
		weekday := p.number(weekdayField, name)
		return func(d date) bool { return d.weekday == weekday && d.day+7 > d.daysInMonth }
	}
	weekdays := p.set(weekdayField, text)
	return func(d date) bool { return weekdays.has(d.weekday) || weekdays.has(d.weekday%sunday) }
}

// searchedYears is the longest gap between two 29ths of February on one day of the week.
const searchedYears = 40

// A month has one of four lengths and begins on one of seven days, and nothing else decides which of its days match.
const monthShapes = 4 * 7

func (c *cron) after(limit int64) (int64, bool) {
	from := time.UnixMilli(limit).UTC().Truncate(time.Second).Add(time.Second)
	var matching [monthShapes]set
	var known set
	for month := time.Date(from.Year(), from.Month(), 1, 0, 0, 0, 0, time.UTC); month.Year() <= min(from.Year()+searchedYears, 9999); month = month.AddDate(0, 1, 0) {
		if !c.months.has(int(month.Month())) {
			continue
		}
		length := month.AddDate(0, 1, -1).Day()
		firstWeekday := (int(month.Weekday()) + 6) % 7
		shape := (length-28)*7 + firstWeekday
		if !known.has(shape) {
			known |= 1 << shape
			matching[shape] = c.matchingDays(length, firstWeekday)
		}
		if due, ok := c.firstIn(month, matching[shape], from); ok {
			return due, true
		}
	}
	return 0, false
}

// matchingDays returns the days of a month that match. Its first day is so many days after a Monday.
func (c *cron) matchingDays(length, firstWeekday int) (days set) {
	for day := 1; day <= length; day++ {
		d := date{day, (firstWeekday+day-1)%7 + 1, length}
		holds := func(rule dayRule) bool { return rule(d) }
		if slices.ContainsFunc(c.days, holds) && slices.ContainsFunc(c.weekdays, holds) {
			days |= 1 << day
		}
	}
	return days
}

// firstIn returns the first time on some days of a month that matches, and is not before from.
func (c *cron) firstIn(month time.Time, days set, from time.Time) (int64, bool) {
	for n := days.from(1); n < 64; n = days.from(n + 1) {
		day := month.Add(time.Duration(n-1) * 24 * time.Hour)
		passed := max(0, from.Sub(day))
		if passed >= 24*time.Hour {
			continue
		}
		if clock, ok := c.clockFrom(day.Add(passed).Clock()); ok {
			return day.Add(clock).UnixMilli(), true
		}
	}
	return 0, false
}

// clockFrom returns the first time of day that matches and is not before the one given.
func (c *cron) clockFrom(hour, minute, second int) (time.Duration, bool) {
	for h := c.hours.from(hour); h < 24; h = c.hours.from(h + 1) {
		if h > hour {
			minute = 0
			second = 0
		}
		for m := c.minutes.from(minute); m < 60; m = c.minutes.from(m + 1) {
			if m > minute {
				second = 0
			}
			if s := c.seconds.from(second); s < 60 {
				return time.Duration((h*60+m)*60+s) * time.Second, true
			}
		}
	}
	return 0, false
}
