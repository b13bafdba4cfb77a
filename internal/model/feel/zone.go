package feel

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneRules is release 2026f of the IANA time zone database (public domain). scripts/update-zones.sh
// renews it, which takes a new cluster version.
//
// time.LoadLocation would prefer the host's files even with time/tzdata imported, and
// replicas on hosts with different rules would diverge.
//
//go:embed zoneinfo.zip
var zoneRules string

var zones = sync.OnceValue(func() map[string]func() (*time.Location, error) {
	archive, err := zip.NewReader(strings.NewReader(zoneRules), int64(len(zoneRules)))
	if err != nil {
		panic("feel: the embedded zone rules are damaged: " + err.Error())
	}
	loaders := map[string]func() (*time.Location, error){}
	for _, file := range archive.File {
		loaders[file.Name] = sync.OnceValues(func() (*time.Location, error) {
			rules, err := fs.ReadFile(archive, file.Name)
			if err != nil {
				return nil, err
			}
			return time.LoadLocationFromTZData(file.Name, rules)
		})
	}
	return loaders
})

// LoadZone finds an IANA zone, such as Europe/Berlin, in rules that are the same on every host. It also knows Java's
// names for a fixed offset, such as UTC+8.
func LoadZone(name string) (*time.Location, bool) {
	load, ok := zones()[name]
	if !ok {
		return prefixedZone(name)
	}
	location, err := load()
	return location, err == nil
}

func prefixedZone(name string) (*time.Location, bool) {
	for _, prefix := range []string{"UTC", "GMT", "UT"} {
		offset, found := strings.CutPrefix(name, prefix)
		seconds, ok := parseOffsetID(offset)
		if found && (ok || offset == "") {
			if seconds != 0 {
				prefix += formatOffset(seconds)
			}
			return time.FixedZone(prefix, seconds), true
		}
	}
	return nil, false
}

// parseOffsetID reads an offset that stands alone, which may also be written like +2 or +0230.
func parseOffsetID(s string) (seconds int, ok bool) {
	if digits := len(s) - 1; digits > 0 && skipDigits(s, 1) == len(s) {
		switch digits {
		case 1:
			s = s[:1] + "0" + s[1:]
		case 4:
			s = s[:3] + ":" + s[3:]
		case 6:
			s = s[:3] + ":" + s[3:5] + ":" + s[5:]
		}
	}
	return parseOffset(s)
}

// parseOffset reads a sign, and then hh, hh:mm or hh:mm:ss.
func parseOffset(s string) (seconds int, ok bool) {
	unsigned, negative := cutSign(s)
	signed := unsigned != s
	if len(unsigned) == len("hh") {
		unsigned += ":00"
	}
	clock, rest, ok := cutClock(unsigned)
	seconds = int(clock / time.Second)
	ok = ok && signed && rest == "" && seconds <= maxOffset
	if negative {
		seconds = -seconds
	}
	return seconds, ok
}

type zoneKind uint8

const (
	// localZone is a clock reading that names no zone. It is kept as if in UTC.
	localZone zoneKind = iota
	offsetZone
	namedZone
)

const (
	secondsPerDay = 24 * 60 * 60
	maxOffset     = 18 * 60 * 60
)

func fixedZone(seconds int) *time.Location {
	if seconds == 0 {
		return time.UTC
	}
	return time.FixedZone("", seconds)
}

func offsetOf(t time.Time) int {
	_, seconds := t.Zone()
	return seconds
}

// wallClock returns what a clock in the zone of t shows, as a time in UTC.
func wallClock(t time.Time) time.Time {
	return t.UTC().Add(time.Duration(offsetOf(t)) * time.Second)
}

// atWallClock is the inverse of wallClock. A reading that occurs twice is the earlier one, and
// one that is skipped moves later by the gap; time.Date promises neither.
func atWallClock(wall time.Time, zone *time.Location) time.Time {
	if zone == time.UTC {
		return wall
	}
	using := func(offset int) time.Time { return wall.Add(-time.Duration(offset) * time.Second).In(zone) }
	before := offsetOf(using(secondsPerDay))
	after := offsetOf(using(-secondsPerDay))
	if offsetOf(using(before)) != before && offsetOf(using(after)) == after {
		return using(after)
	}
	return using(before)
}

// standardZone pins a zone to its offset outside summer time, for a time that has no date.
func standardZone(zone *time.Location) *time.Location {
	january := time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
	july := january.AddDate(0, 6, 0)
	return time.FixedZone(zone.String(), min(offsetOf(january.In(zone)), offsetOf(july.In(zone))))
}
