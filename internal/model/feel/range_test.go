package feel

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// DMN allows years of up to nine digits, of either sign, and sets no bound on durations.
func TestDistantYearsAndHugeDurations(t *testing.T) {
	knownissue.Expect(t, "feel-silent-differences", func(t testing.TB) {
		for source, want := range map[string]string{
			`date("-2017-12-31").year`:      "-2017",
			`date(999999999, 12, 31).year`:  "999999999",
			`duration("P999999999Y").years`: "999999999",
		} {
			assert.Equal(t, want, outcome(source, nil), source)
		}
	})
}
