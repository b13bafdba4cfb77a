package api

import (
	"strings"
	"time"
)

// ParseTime reads a time in a request. That is RFC 3339, or what Java writes: no seconds if they are zero, and perhaps a zone's name in brackets.
func ParseTime(text string) (time.Time, error) {
	if zone := strings.IndexByte(text, '['); zone > 0 && strings.HasSuffix(text, "]") {
		text = text[:zone]
	}
	text = strings.ToUpper(text) // RFC 3339 allows a small t and z.
	if at, err := time.Parse("2006-01-02T15:04Z07:00", text); err == nil {
		return at, nil
	}
	return time.Parse(time.RFC3339, text)
}
