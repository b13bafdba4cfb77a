package main

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryTargetRunsOnceAndNoneSharesItsCores(t *testing.T) {
	for _, count := range []int{0, 2, 6, 32} {
		t.Run(fmt.Sprint(count, " cores"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				users := map[int]int{}
				use := func(target string, cores []int, change int) {
					mu.Lock()
					defer mu.Unlock()
					if count == 0 && slices.ContainsFunc(steps, func(s step) bool { return s.target == target && s.cores > 0 }) {
						cores = []int{0}
					}
					for _, core := range cores {
						users[core] += change
						assert.LessOrEqual(t, users[core], 1, target)
					}
				}
				s := scheduler{run: func(target string, cores []int, done []string) error {
					assert.True(t, target != "test-sim" || slices.Contains(done, "compile"))
					assert.True(t, target != "test-e2e" || slices.Contains(done, "compile-nodes"))
					use(target, cores, 1)
					defer use(target, cores, -1)
					time.Sleep(time.Duration(len(target)) * time.Second)
					return map[string]error{"tools": errors.New("no network")}[target]
				}}
				for core := range count {
					s.free = append(s.free, core)
				}
				s.runAll(steps)
				require.Len(t, s.results, len(steps))
				require.Len(t, users, max(1, count))
				require.Equal(t, []string{"tools"}, s.targets(false))
			})
		})
	}
}

func TestAReportShowsOnlyWhatWentWrong(t *testing.T) {
	r := readReport([]byte(`Note: no disk
{"Action":"build-output","ImportPath":"x/q","Output":"does not compile\n"}
{"Action":"output","Package":"x/p","Test":"TestGood/a","Output":"chatter\n"}
{"Action":"output","Package":"x/p","Test":"TestBad","Output":"the reason\n"}
{"Action":"output","Package":"x/p","Test":"TestHung","Output":"panic: test timed out\n"}
{"Action":"pass","Package":"x/p","Test":"TestGood/a","Elapsed":2}
{"Action":"pass","Package":"x/p","Test":"TestGood/b","Elapsed":3}
{"Action":"pass","Package":"x/p","Test":"TestGood"}
{"Action":"fail","Package":"x/p","Test":"TestBad","Elapsed":1}
{"Action":"fail","Package":"x/p"}
`))
	require.Equal(t, `does not compile
the reason
panic: test timed out
Note: no disk
It has 2 tests, and skipped 0 tests or subtests. The slowest, with their subtests:
     5.0 s  p.TestGood
     1.0 s  p.TestBad
`, r.describe(true))
	require.Contains(t, r.whole.String(), "chatter")
}
