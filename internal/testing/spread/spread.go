// Package spread runs a package's tests in one process for each core. It is for tests that only compute.
//
// In a single process they would share one heap, whose collector stops them all and whose pages are returned to the
// kernel and faulted in again. Here each worker has one thread and a small heap of its own, and takes the next test when
// it has finished the last. journal/2027-01-10-quick-ci.md has the measurements.
package spread

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/millrace-io/millrace/internal/platform/machine"
)

const (
	// gcPercent is high because a test's heap is small and its garbage is not.
	gcPercent = 800
	// leastMemory is what the largest test needs, so as not to spend its time collecting.
	leastMemory = 1500 << 20
)

// A Plan orders the tests so that all workers finish together: the longest first, then those that it does not name,
// and then the parts, which are small.
type Plan struct {
	Longest []string
	Parts   []Parts
}

// Parts has a test run so many times, each with another [Share] of its cases.
type Parts struct {
	Test  string
	Count int
}

// A job is part Index of Count parts of a test.
type job struct {
	Test         string
	Index, Count int
}

// Main runs the tests in place of m.Run. It keeps to this process if -run selects tests, or if a flag asks for a list or a profile.
func Main(m *testing.M, plan Plan) (status int) {
	flag.Parse()
	debug.SetGCPercent(gcPercent)
	memory := min(debug.SetMemoryLimit(-1), machine.Own().Memory/2)
	switch {
	case os.Getenv(folderVariable) != "":
		return serve(m)
	case needsOneProcess():
		debug.SetMemoryLimit(memory)
		return m.Run()
	}
	workers := max(1, min(int64(runtime.GOMAXPROCS(0)), memory/leastMemory))
	if err := plan.run(int(workers), memory/workers); err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		return 1
	}
	fmt.Println("PASS")
	return 0
}

func needsOneProcess() (needs bool) {
	flag.Visit(func(f *flag.Flag) {
		name, isGos := strings.CutPrefix(f.Name, "test.")
		needs = needs || isGos && (strings.HasSuffix(name, "profile") || slices.Contains([]string{"run", "list", "bench", "fuzz", "trace", "gocoverdir"}, name))
	})
	return needs
}

func (p Plan) run(workers int, memoryOfEach int64) error {
	listed, err := exec.Command(os.Args[0], "-test.list", "^(Test|Fuzz|Example)").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	jobs, err := p.jobs(strings.Fields(string(listed)))
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "spread-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)

	queue := make(chan job, len(jobs))
	for _, j := range jobs {
		queue <- j
	}
	close(queue)
	var passed atomic.Int64
	var running sync.WaitGroup
	for range workers {
		running.Go(func() {
			w := worker{folder: folder, memory: memoryOfEach}
			defer w.stop()
			for j := range queue {
				output, err := w.do(j)
				if err == nil {
					passed.Add(1)
				} else {
					output += fmt.Sprintf("%s, part %d of %d: %v\n", j.Test, j.Index+1, j.Count, err)
				}
				fmt.Print(output) // One write, so that the lines of two tests do not mix.
			}
		})
	}
	running.Wait()
	if failed := len(jobs) - int(passed.Load()); failed > 0 {
		return fmt.Errorf("%d of %d tests and parts have failed", failed, len(jobs))
	}
	return nil
}

func (p Plan) jobs(tests []string) (jobs []job, err error) {
	take := func(test string, parts int) (taken []job) {
		if !slices.Contains(tests, test) {
			err = cmp.Or(err, fmt.Errorf("the plan in TestMain names %s twice, or there is no such test", test))
		}
		tests = slices.DeleteFunc(slices.Clone(tests), func(other string) bool { return other == test })
		for index := range max(1, parts) {
			taken = append(taken, job{test, index, max(1, parts)})
		}
		return taken
	}
	var last []job
	for _, parts := range p.Parts {
		last = append(last, take(parts.Test, parts.Count)...)
	}
	for _, test := range p.Longest {
		jobs = append(jobs, take(test, 1)...)
	}
	for _, test := range tests {
		jobs = append(jobs, job{Test: test, Count: 1})
	}
	return append(jobs, last...), err
}
