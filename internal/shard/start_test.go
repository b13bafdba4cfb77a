package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/millrace-io/millrace/internal/schema/api"
)

func erase(instance uint64) *api.Request {
	return &api.Request{Op: &api.Request_Erase{Erase: &api.Erase{InstanceKey: instance}}}
}

// One business id has four runs, which are erased one by one. Each erasure is followed by a whole dedup window.
func TestErasingARunOfABusinessIDHidesNoOther(t *testing.T) {
	for _, order := range [][]int{{3, 2, 1}, {3, 0, 1}, {0, 3, 2}, {1, 2, 3}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			c := newCluster(t)
			c.configure(time.Hour, 24*time.Hour)
			c.deploy("p", "start -> end")
			run := func(n int) uint64 { return c.must(fmt.Sprint("run", n), "order", start("p", "order", nil)) }
			runs := []uint64{run(0), run(1), run(2), run(3)}
			kept := slices.Clone(runs)
			for _, erased := range order {
				c.must("erase", "", erase(runs[erased]))
				kept = slices.DeleteFunc(kept, func(key uint64) bool { return key == runs[erased] })
				c.now += 2 * hour
				c.settle()
				require.ElementsMatch(t, kept, c.home(runs[0]).StartedAs("", "order", 10))
				for _, key := range kept {
					require.Equal(t, key, run(slices.Index(runs, key)), "a repeat gets the first answer")
				}
			}
			require.ElementsMatch(t, append(kept, run(4)), c.home(runs[0]).StartedAs("p", "order", 10))
			c.mustLeaveNothing()
		})
	}
}
