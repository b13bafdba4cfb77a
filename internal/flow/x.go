package flow

import (
	"os"
	"strconv"
)

// X is an experiment's setting.
func X(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return n
	}
	return otherwise
}

var XWriteSets, XPriority, XJobLimit, XWarm, XExec, XByProcess = X("WS", 1) == 1, X("PRIO", 1) == 1, X("JOBS", 1) == 1, X("WARM", 1) == 1, X("EXEC", 1) == 1, X("PROC", 1) == 1
