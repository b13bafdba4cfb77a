package bench

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACombinerLosesNoUpdate(t *testing.T) {
	const callers, each = 16, 5000
	var c combiner
	var total int
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			var own, seen int
			for range each {
				c.do(func() {
					total++
					own++
				})
			}
			c.await(func() { seen = own })
			if seen != each {
				t.Errorf("a caller sees %d of its own %d updates", seen, each)
			}
		})
	}
	running.Wait()
	require.Equal(t, callers*each, total)
}
