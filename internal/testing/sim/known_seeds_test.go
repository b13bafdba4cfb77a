package sim

import (
	"testing"

	"github.com/millrace-io/millrace/internal/testing/knownissue"
)

// requireClean fails a run of a test's seed if its verdict has details, unless that seed shows an open bug.
// A change to the course of all runs ends these cases, so each needs a script of its own before then.
func requireClean(t *testing.T, w *world, v verdict, test string, seed uint64) {
	check := func(t testing.TB) {
		if v.details != "" {
			t.Fatalf("%s\n%s\nreplay: go test ./internal/testing/sim -run '%s$' -seed %d -log -v", w.plan, v.details, test, seed)
		}
	}
	switch {
	case test == "TestSeeds" && seed == writeSetSeeds+356:
		knownissue.Expect(t, "stamp-is-ahead", "is stamped in the future, at 2030-01-01 00:00:51.58 ", check)
	case test == "TestSeedsWithArbiters" && seed == 31:
		knownissue.Expect(t, "returned-disks-still-wait", "shard 2: cannot prove that its disk holds all that it acknowledged", check)
	case test == "TestSeedsWithFences" && seed == writeSetSeeds+17:
		knownissue.Expect(t, "returned-disks-still-wait", "the catalog: has lost its data, and so have nodes [2]", check)
	default:
		check(t)
	}
}
