package loop

import (
	"bytes"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// coreTicks returns how long the cores that this process may use have been idle, and
// how long they have been anything. Both are zero if it cannot be told.
func coreTicks() (idle, total int64) {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return 0, 0
	}
	return sumTicks(stat, allowed.IsSet)
}

func sumTicks(stat []byte, allowed func(core int) bool) (idle, total int64) {
	const idleField, ioWaitField, stealField = 4, 5, 8
	for line := range bytes.Lines(stat) {
		rest, isCore := bytes.CutPrefix(line, []byte("cpu"))
		number, _, _ := bytes.Cut(rest, []byte(" "))
		if core, err := strconv.Atoi(string(number)); !isCore || err != nil || !allowed(core) {
			continue
		}
		for n, field := range bytes.Fields(line) {
			ticks, _ := strconv.ParseInt(string(field), 10, 64)
			if n == idleField || n == ioWaitField {
				idle += ticks
			}
			if n <= stealField {
				total += ticks
			}
		}
	}
	return idle, total
}
