package cycle

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// origin is a Thursday.
var origin = time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC).UnixMilli()

// firings returns the first few times of a cycle.
func firings(t *testing.T, c Cycle) (times []int64) {
	due, ok := c.First(origin, origin)
	for ok && len(times) < 4 {
		times = append(times, due)
		stored, err := Parse(c.String())
		require.NoError(t, err)
		c, due, ok = stored.Next(due)
	}
	return times
}

// TestCycles runs testdata/cycles, which has a cycle on each line.
func TestCycles(t *testing.T) {
	datadriven.RunTest(t, "testdata/cycles", func(t *testing.T, d *datadriven.TestData) (out string) {
		for text := range strings.SplitSeq(d.Input, "\n") {
			c, err := Parse(text)
			if err != nil {
				out += err.Error() + "\n"
				continue
			}
			out += text + " =>"
			for _, at := range firings(t, c) {
				out += time.UnixMilli(at).UTC().Format(" Mon 2006-01-02 15:04:05.999,")
			}
			out = strings.TrimSuffix(out, ",") + "\n"
		}
		return out
	})
}

func FuzzTimesRise(f *testing.F) {
	for _, text := range []string{"R/PT0.001S", "R2/0001-01-01T00:00:00Z/PT0.0015S", "R/P9999Y", "*/7 1-5/2 * L-3,2W * SUN-TUE,5L,MON#2"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse(text); err == nil {
			before := origin - 1
			for _, at := range firings(t, c) {
				require.Greater(t, at, before)
				before = at
			}
		}
	})
}

func TestZeroIsTheSundayThatBeginsTheWeek(t *testing.T) {
	for days, same := range map[string]string{"0/1": "*", "0/2": "SUN,TUE,THU,SAT", "0-0": "SUN", "0-7": "*", "5-0": "FRI,SAT,SUN"} {
		got, err := Parse("0 0 9 * * " + days)
		require.NoError(t, err)
		want, _ := Parse("0 0 9 * * " + same)
		require.Equal(t, firings(t, want), firings(t, got), days)
	}
}
