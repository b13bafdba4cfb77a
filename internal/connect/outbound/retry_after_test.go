package outbound

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterIsSecondsOrADateWithinBounds(t *testing.T) {
	now := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	in := func(d time.Duration) string { return now.Add(d).Format(http.TimeFormat) }
	for _, c := range []struct {
		status      int
		value, date string
		want        time.Duration
	}{
		{429, "30", "", 30 * time.Second},
		{503, in(time.Minute), "", time.Minute},
		{503, in(time.Minute), in(-time.Minute), 2 * time.Minute},
		{429, "0", "", leastRetryAfter},
		{429, in(-time.Hour), "", leastRetryAfter},
		{429, "99999999999999999999", "", mostRetryAfter},
		{429, "", "", 0},
		{429, "-5", "", 0},
		{429, "soon", "", 0},
		{500, "30", "", 0},
	} {
		resp := &http.Response{StatusCode: c.status, Header: http.Header{"Retry-After": {c.value}, "Date": {c.date}}}
		require.Equal(t, c.want, retryAfter(resp, now), "%+v", c)
	}
}
