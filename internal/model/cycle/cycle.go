// Package cycle says when a repeating timer is due. Times are milliseconds since
// the Unix epoch.
//
// A cycle needs no other state than its own text and the time that was last due:
// Next returns what remains of it, to be stored in its place.
package cycle

import (
	"fmt"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/model/feel"
)

const (
	// last is the end of the year 9999, the last time that RFC 3339 can show.
	last      = 253402300799999
	maxLength = 256
	endless   = -1
)

// A Cycle is an ISO 8601 repeating interval or a cron expression.
type Cycle struct {
	// text is the cron expression, or the interval from its first slash on.
	text string
	cron *cron

	repetitions int
	start       *time.Time
	period      feel.Period
}

// Parse reads R5/PT10S, R/P1D, R3/2030-01-31T09:00:00Z/P1M or 0 0 9 * * MON-FRI.
func Parse(text string) (Cycle, error) {
	text = strings.TrimSpace(text)
	if len(text) > maxLength {
		return Cycle{}, fmt.Errorf("the cycle is longer than %d bytes: shorten it", maxLength)
	}
	if strings.HasPrefix(text, "R") {
		return parseInterval(text)
	}
	schedule, err := parseCron(text)
	if err != nil {
		return Cycle{}, fmt.Errorf("the cycle %q %w: write it like R5/PT10M, or in cron like 0 0 9 * * MON-FRI", text, err)
	}
	return Cycle{text: text, cron: schedule}, nil
}

func parseInterval(text string) (c Cycle, err error) {
	wrong := func(what string) error {
		return fmt.Errorf("the cycle %q %s: write it like R5/PT10M, R/P1D or R3/2030-01-31T09:00:00Z/P1M", text, what)
	}
	// A zone such as Europe/Berlin has a slash of its own.
	first := strings.IndexByte(text, '/')
	final := strings.LastIndexByte(text, '/')
	if first < 0 {
		return Cycle{}, wrong("has no duration")
	}
	c.text = text[first:]
	c.repetitions = endless
	if count := text[1:first]; count != "" && count != "-1" {
		n, err := strconv.ParseUint(count, 10, 31)
		if err != nil {
			return Cycle{}, wrong("has no whole number of repetitions")
		}
		c.repetitions = int(n)
	}
	if first < final {
		start, err := feel.ParseDateTime(text[first+1 : final])
		if err != nil {
			return Cycle{}, wrong("does not start at an ISO 8601 date and time")
		}
		instant := start.Instant()
		c.start = &instant
	}
	c.period, err = feel.ParsePeriod(text[final+1:])
	if err != nil || !c.period.AtLeast(time.Millisecond) {
		return Cycle{}, wrong("does not end in an ISO 8601 duration of a millisecond or more")
	}
	return c, nil
}

// String returns text that Parse turns into the same cycle.
func (c Cycle) String() string {
	switch {
	case c.cron != nil:
		return c.text
	case c.repetitions == endless:
		return "R" + c.text
	}
	return "R" + strconv.Itoa(c.repetitions) + c.text
}

// First returns when a cycle that is scheduled at now is first due, if ever. A cycle with fixed
// times, which is cron or an interval with a start, includes the occurrences from since on. The
// others count from now.
func (c Cycle) First(since, now int64) (due int64, ok bool) {
	switch {
	case c.start != nil:
		return c.after(since-1, now)
	case c.cron != nil:
		return c.after(since, now)
	}
	return c.after(now, now)
}

// HasFixedTimes reports whether the cycle is cron, or an interval with a start.
func (c Cycle) HasFixedTimes() bool { return c.cron != nil || c.start != nil }

// BeginsBefore reports whether the cycle has a start, and that is earlier than at.
func (c Cycle) BeginsBefore(at int64) bool {
	return c.start != nil && c.start.Before(time.UnixMilli(at))
}

// From returns an interval whose occurrences count from a time, in the zone of its former start. ok is false if
// it has no occurrence. A cron expression stays as it is.
func (c Cycle) From(origin int64) (_ Cycle, ok bool) {
	if c.cron != nil {
		return c, true
	}
	final := strings.LastIndexByte(c.text, '/')
	at := time.UnixMilli(origin).UTC()
	zone := ""
	if c.start != nil {
		at = at.In(c.start.Location())
		if named := strings.IndexAny(c.text, "[@"); named >= 0 {
			zone = "[" + strings.TrimSuffix(c.text[named+1:final], "]") + "]"
		}
	}
	c.start = nil
	c.text = c.text[final:]
	// Adding the period to the last due time is enough, unless its length varies.
	if days, _, _ := strings.Cut(strings.ToUpper(c.text), "T"); zone != "" || strings.ContainsAny(days, "YM") {
		fixed := c
		fixed.text = "/" + at.Format(time.RFC3339Nano) + zone + c.text
		if parsed, err := Parse(fixed.String()); err == nil { // The text may have become too long.
			c = parsed
		}
	}
	return c, c.repetitions != 0
}

// ScheduledAt returns what is to be stored of a cycle after First.
func (c Cycle) ScheduledAt(now int64) Cycle {
	if c.start == nil {
		c, _ = c.From(now)
	}
	return c
}

// Next takes a cycle that has fired for a due time. It returns what remains of the cycle, and when
// that is due, if ever. No occurrence is skipped, so after an outage that time may have passed.
func (c Cycle) Next(due int64) (rest Cycle, next int64, ok bool) {
	if c.repetitions > 0 {
		c.repetitions--
	}
	next, ok = c.after(due, due)
	return c, next, ok
}

// SearchWork returns what it has cost First or Next to search from a time, given their result. Its unit is roughly 10 ns.
func (c Cycle) SearchWork(from, due int64, found bool) int {
	const shortestMonth, monthWork, dayWork = 28 * 24 * 60 * 60 * 1000, 15, 2
	if c.cron == nil {
		return 0
	}
	months := 12 * (searchedYears + 1)
	if found {
		months = min(months, int((due-from)/shortestMonth)+2)
	}
	return months*monthWork + min(months, monthShapes)*31*(dayWork+(len(c.cron.days)+len(c.cron.weekdays))/2)
}

// after returns the first time later than limit. An interval without a start of
// its own counts from origin.
func (c Cycle) after(limit, origin int64) (int64, bool) {
	if c.cron != nil {
		return c.cron.after(limit)
	}
	start := time.UnixMilli(origin).UTC()
	if c.start != nil {
		start = *c.start
	}
	// Multiply the period. Adding it repeatedly would turn the 31st into the 28th for good after
	// February.
	nth := func(n int) int64 {
		if period, ok := c.period.Times(int64(n)); ok {
			if at, ok := period.AddTo(start); ok {
				return at.Add(time.Millisecond - 1).UnixMilli() // Rounding down would fire early.
			}
		}
		return last + 1
	}
	bound := 1
	for nth(bound) <= min(limit, last) {
		bound *= 2
	}
	due := nth(sort.Search(bound, func(n int) bool { return nth(n) > limit }))
	return due, due <= last && c.repetitions != 0
}
