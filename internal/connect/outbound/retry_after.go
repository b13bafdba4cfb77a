package outbound

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// These bound the pause that a service can ask for.
const leastRetryAfter, mostRetryAfter = time.Second, 24 * time.Hour

// retryAfter returns how long a busy service asks to be left alone, or zero if the reply does not say that.
func retryAfter(resp *http.Response, now time.Time) time.Duration {
	if resp.StatusCode != http.StatusTooManyRequests && resp.StatusCode != http.StatusServiceUnavailable {
		return 0
	}
	var pause time.Duration
	value := resp.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 31); err == nil || errors.Is(err, strconv.ErrRange) {
		pause = time.Duration(seconds) * time.Second
	} else if until, err := http.ParseTime(value); err == nil {
		if sent, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
			now = sent // The two clocks may differ.
		}
		pause = until.Sub(now)
	} else {
		return 0
	}
	return min(max(pause, leastRetryAfter), mostRetryAfter)
}
