package lint

import (
	"regexp"
	"testing"
)

var testifysNever = regexp.MustCompile(`\b(require|assert)\.Neverf?\(`)

func TestNoTestUsesTestifysNever(t *testing.T) {
	eachSource(t, func(name string, source []byte) {
		if testifysNever.Match(source) {
			t.Errorf("%s: Never returns while its last check still runs, which can then outlive the test: use a plain loop", name)
		}
	})
}
