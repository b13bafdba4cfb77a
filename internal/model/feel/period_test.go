package feel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPeriodAddTo(t *testing.T) {
	for _, c := range []struct{ start, period, want string }{
		{"2027-01-31T00:00:00", "P1M2DT3.5S", "2027-03-02T00:00:03.5Z"},
		{"2027-01-01T00:00:00Z", "P1Y2W", "2028-01-15T00:00:00Z"},
		{"2027-01-01T00:00:00Z", "P0.5DT0,25H", "2027-01-01T12:15:00Z"},
		{"2027-01-01T00:00:00Z", "-P1MT1M", "2026-11-30T23:59:00Z"},
		{"2027-03-27T12:00:00@Europe/Berlin", "P1D", "2027-03-28T12:00:00+02:00"},
		{"2027-03-27T12:00:00@Europe/Berlin", "PT24H", "2027-03-28T13:00:00+02:00"},
		{"2027-01-01T00:00:00Z", "P8000Y", "out of range"},
		{"2027-01-01T00:00:00Z", "PT999999999999999S", "out of range"},
	} {
		start, err := ParseDateTime(c.start)
		require.NoError(t, err)
		period, err := ParsePeriod(c.period)
		require.NoError(t, err)
		end, ok := period.AddTo(start.Instant())
		assert.Equal(t, c.want, choose(ok, end.Format(time.RFC3339Nano), "out of range"), c)
	}
}

func TestMalformedPeriodsAreRefused(t *testing.T) {
	for _, s := range []string{"", "P", "PT", "P1DT", "P1", "P1H", "PT1D", "P1D1Y", "P1D1D", "P0.5M", "PT1S ", "PTT1S", "P99999999999999999999D"} {
		_, err := ParsePeriod(s)
		assert.ErrorContains(t, err, "write it like PT48H", s)
	}
}
