package localcluster

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
)

// Windows has no signals with which to stop or pause a node. So spawn refuses to start one, and the rest of
// this file only lets the program's other commands be built.
var errUnsupported = errors.New("a cluster on this machine needs Linux or macOS: on Windows, use WSL or the container image")

const (
	pauseSignal  = syscall.Signal(0)
	resumeSignal = syscall.Signal(0)
)

func volatileFolder() string { return os.TempDir() }

func loopbackHost(_, _ int) string { return "127.0.0.1" }

func spawn(*exec.Cmd, []int, func()) error { return errUnsupported }

// PinSelf keeps this process on cpus, which only Linux can do.
func PinSelf([]int) error { return errUnsupported }

// AllowedCPUs is empty on a system that cannot pin.
func AllowedCPUs() []int { return nil }

func processUsage(int) Usage { return Usage{} }

func uncache(string) error { return nil }
