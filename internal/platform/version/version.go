// Package version says which build of Millrace is running.
package version

import (
	"cmp"
	"runtime/debug"
)

// release is set by the linker in `make release`, and in an image, whose sources lack the repository.
var release string

// Current returns the release's name. For any other build it returns what Go has derived from the
// repository, which names the commit and ends in "+dirty" if there were uncommitted changes.
func Current() string {
	derived := ""
	if info, ok := debug.ReadBuildInfo(); ok {
		derived = info.Main.Version
	}
	return cmp.Or(release, derived, "(devel)")
}
