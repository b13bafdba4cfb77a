// Package statements lets a test bound the time that some code takes, without a clock. It counts the
// statements that the code executes, in a copy of the test binary that is built for coverage.
package statements

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// counted has the packages whose statements count. Those of the standard library are the ones where a long loop could hide.
const counted = "github.com/millrace-io/millrace/...,encoding/xml,encoding/json,maps,slices,sort"

var (
	seeds = flag.Uint64("counted-seeds", 0, "how many inputs to count statements for")
	// A test passes these to its copy.
	copyFolder = flag.String("counted-copy-folder", "", "where the copy leaves its allowance")
	copySeed   = flag.Uint64("counted-copy-seed", 0, "the copy's input")
	copyWorks  = flag.Bool("counted-copy-works", false, "whether the copy runs the work, or only prepares it")
)

// Work runs the code that is measured, and returns how many statements it was allowed.
type Work func() (allowed int)

// Bound requires that the work for each seed stays within its allowance. What prepare executes does not count.
// Building the copy is slow, so the test is skipped without -counted-seeds.
func Bound(t *testing.T, prepare func(t *testing.T, seed uint64) Work) {
	if *copyFolder != "" {
		if work := prepare(t, *copySeed); *copyWorks {
			require.NoError(t, os.WriteFile(filepath.Join(*copyFolder, "allowed"), fmt.Append(nil, work()), 0o600))
		}
		return
	}
	if *seeds == 0 {
		t.Skip("this test needs -counted-seeds, and runs in make soak")
	}
	binary := filepath.Join(t.TempDir(), "counting.test")
	output, err := exec.Command("go", "test", "-c", "-o", binary, "-covermode", "atomic", "-coverpkg", counted).CombinedOutput()
	require.NoError(t, err, "%s", output)
	only := "-test.run=^" + t.Name() + "$"
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			folder := t.TempDir()
			input := fmt.Sprint("-counted-copy-seed=", seed)
			executed := count(t, binary, folder, only, input, "-counted-copy-works") - count(t, binary, folder, only, input)
			allowed := number(t, read(t, folder, "allowed"))
			t.Logf("%d statements of %d", executed, allowed)
			require.LessOrEqual(t, executed, allowed)
		})
	}
}

// count runs the copy once, and returns all the statements that it has executed.
func count(t *testing.T, binary, folder string, flags ...string) (executed int) {
	flags = append(flags, "-counted-copy-folder="+folder, "-test.coverprofile="+filepath.Join(folder, "profile"))
	output, err := exec.Command(binary, flags...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for line := range strings.Lines(read(t, folder, "profile")) {
		// After the heading, a line has a block's place, its number of statements, and how often it ran.
		if fields := strings.Fields(line); len(fields) == 3 {
			executed += number(t, fields[1]) * number(t, fields[2])
		}
	}
	return executed
}

func read(t *testing.T, folder, name string) string {
	content, err := os.ReadFile(filepath.Join(folder, name))
	require.NoError(t, err)
	return string(content)
}

func number(t *testing.T, text string) int {
	n, err := strconv.Atoi(text)
	require.NoError(t, err)
	return n
}
