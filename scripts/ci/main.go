// Command ci runs the targets of `make test` side by side, and prints the time and the slowest tests of each.
// It goes on after a failure, and fails at the end. With the argument 1 or 2, it runs only that stage.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/millrace-io/millrace/internal/tools/localcluster"
)

// Steps start in this order, as soon as they may.
var steps = []step{
	// The first stage has all that does not mind waiting for a core. It makes every build once, so the second makes none.
	{target: "tools"},
	{target: "program"},
	{target: "compile"},
	{target: "compile-race"},
	{target: "earlier"},
	{target: "lint-console", after: "tools"},
	{target: "test-sim", after: "compile", yields: true},
	{target: "test-long", after: "compile", yields: true},
	{target: "test-unit", after: "compile"},
	{target: "lint", after: "compile"},
	{target: "test-bounds", after: "earlier"},
	{target: "compile-nodes", after: "compile earlier"},

	// The second has real nodes, which take a starved core for a fault. So no two targets share one.
	{target: "test-e2e", cores: 16},
	{target: "test-race-nodes", cores: 8},
	{target: "test-race", cores: 4},
	{target: "test-s3", cores: 4},
	{target: "test-disk", cores: 4},
	// These judge times, which even a program that yields makes longer, through the caches and the cores' other threads.
	{target: "test-timed", cores: 8, after: "test-sim test-long"},
	{target: "test-promises", cores: 8, after: "test-sim test-long"},
	{target: "test-cluster", cores: 8, after: "test-sim test-long"},
	{target: "test-open", cores: 8, after: "test-sim test-long"},
}

const logFolder = "bin/logs"

func main() {
	switch strings.Join(os.Args[1:], " ") {
	case "":
	case "1":
		steps = slices.DeleteFunc(steps, func(s step) bool { return s.cores > 0 })
	case "2":
		steps = slices.DeleteFunc(steps, func(s step) bool { return s.cores == 0 })
	default:
		fmt.Fprintln(os.Stderr, "usage: ci [1|2]")
		os.Exit(2)
	}
	began := time.Now()
	s := scheduler{free: ownCores(), run: runTarget}
	s.runAll(steps)
	fmt.Println()
	for _, r := range s.results {
		fmt.Printf("%-16s %-6s from %6s, for %6s\n", r.target, verdict(r.err), r.began.Sub(began).Round(time.Second), r.took.Round(time.Second))
	}
	fmt.Printf("It took %s. The logs are in %s.\n", time.Since(began).Round(time.Second), logFolder)
	if failed := s.targets(false); len(failed) > 0 {
		fmt.Println("FAILED:", strings.Join(failed, " "))
		os.Exit(1)
	}
}

// ownCores lists the cores to share out. It is empty if targets cannot be pinned, or if a quota allows fewer cores than it shows.
func ownCores() []int {
	allowed := localcluster.AllowedCPUs()
	if _, err := exec.LookPath("taskset"); err != nil || runtime.GOMAXPROCS(0) < len(allowed) {
		return nil
	}
	return allowed
}

// runTarget makes one target, without remaking those that are done, and prints a report.
// The tests need not run go vet, since lint does.
func runTarget(target string, cores []int, done []string) error {
	command := []string{"make", "--no-print-directory", "--keep-going", "--jobs", "TEST_FLAGS=-json -vet=off", target}
	for _, other := range done {
		command = append(command, "--assume-old", other)
	}
	if len(cores) > 0 {
		var list []string
		for _, core := range cores {
			list = append(list, strconv.Itoa(core))
		}
		command = append([]string{"taskset", "--cpu-list", strings.Join(list, ",")}, command...)
	}
	fmt.Printf("=== %s has started\n", target)
	began := time.Now()
	cmd := exec.Command(command[0], command[1:]...)
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		output = fmt.Appendln(output, err)
	}
	r := readReport(output)
	summary := fmt.Sprintf("=== %s has %s after %s", target, verdict(err), time.Since(began).Round(time.Second))
	if used := cmd.ProcessState; used != nil {
		summary += fmt.Sprintf(", with %s of user and %s of system time", used.UserTime().Round(time.Second), used.SystemTime().Round(time.Second))
	}
	fmt.Print(summary + "\n" + r.describe(err != nil))
	if err := keepLog(target, r.whole.String()); err != nil {
		fmt.Println("Its log is lost:", err)
	}
	return err
}

func verdict(err error) string {
	if err != nil {
		return "FAILED"
	}
	return "passed"
}

func keepLog(target, text string) error {
	if err := os.MkdirAll(logFolder, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(logFolder, target+".log"), []byte(text), 0o644)
}
