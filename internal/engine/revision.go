package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/millrace-io/millrace/internal/schema/record"
)

// An empty folder in a member's folder names the revision of the rules that its log was written for. One that an
// earlier build has just handed over has none yet, and no entry of this cluster version either.
var (
	revisionPrefix = fmt.Sprintf("rules-%d.", record.ClusterVersion)
	revisionMarker = fmt.Sprint(revisionPrefix, record.RulesRevision)
)

// checkRevision refuses a member's folder, given the names in it, if its log has other rules under this cluster version.
func checkRevision(dir string, names []string) error {
	other := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, revisionPrefix) && name != revisionMarker })
	if other < 0 {
		return nil
	}
	return fmt.Errorf("the data in %s was written under %s and this build has %s, so one of the two builds is not a release; nothing was changed: "+
		"run the build that wrote it, take a backup, and start this one on empty folders with --restore", dir, names[other], revisionMarker)
}
