package bench

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func meetAll(t *testing.T, generators int) []*run {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, free.Close())
	runs := make([]*run, generators)
	for i := range runs {
		runs[i] = &run{cfg: Config{Generator: i, Generators: generators, Meet: free.Addr().String()}}
		runs[i].ctx, runs[i].abort = context.WithCancelCause(t.Context())
	}
	sideBySide(runs, func(r *run) {
		var err error
		r.rendezvous, err = meet(r.ctx, r.cfg)
		assert.NoError(t, err)
	})
	return runs
}

func sideBySide(runs []*run, f func(*run)) {
	var all sync.WaitGroup
	for _, r := range runs {
		all.Go(func() { f(r) })
	}
	all.Wait()
}

func TestEveryGeneratorJudgesByTheMeasurementsOfAll(t *testing.T) {
	runs := meetAll(t, 3)
	runs[2].wrongCount = 1
	sideBySide(runs, func(r *run) {
		own := newMeter()
		own.add(countRefused, 1+r.cfg.Generator)
		assert.EqualValues(t, 6, r.pool(own).Counts[countRefused])
		assert.False(t, r.allSound())
	})
}

func TestAGeneratorThatStopsEndsTheOthers(t *testing.T) {
	runs := meetAll(t, 3)
	runs[1].abort(nil)
	sideBySide(runs, func(r *run) { r.together(0) })
	require.ErrorContains(t, context.Cause(runs[2].ctx), "another generator has stopped")
}
