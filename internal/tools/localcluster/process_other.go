//go:build unix && !linux

package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

var errNoPinning = errors.New("only Linux can pin a process to cores: leave the list of cores out")

func volatileFolder() string { return os.TempDir() }

func loopbackHost(_, _ int) string { return "127.0.0.1" }

// spawn starts cmd and calls exited after it ends. There is no death signal
// here, so a shell waits on a pipe from this process and kills the child when
// the pipe closes.
func spawn(cmd *exec.Cmd, cpus []int, exited func()) error {
	if len(cpus) > 0 {
		return errNoPinning
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	guard := exec.Command("/bin/sh", "-c", `read _; kill -9 "$0"`, strconv.Itoa(cmd.Process.Pid))
	guard.SysProcAttr = cmd.SysProcAttr
	_, err := guard.StdinPipe()
	if err == nil {
		err = guard.Start()
	}
	if err != nil {
		return errors.Join(err, cmd.Process.Kill(), cmd.Wait())
	}
	go func() {
		_ = cmd.Wait() // cmd.ProcessState has the outcome.
		_ = guard.Process.Kill()
		_ = guard.Wait()
		exited()
	}()
	return nil
}

// PinSelf keeps this process on cpus, which only Linux can do.
func PinSelf([]int) error { return errNoPinning }

// AllowedCPUs is empty on a system that cannot pin.
func AllowedCPUs() []int { return nil }

// processUsage gives zeros for a process that has just ended. The peak is only
// as good as the sampling, since ps knows none.
func processUsage(pid int) Usage {
	out, _ := exec.Command("ps", "-o", "rss=,time=", "-p", strconv.Itoa(pid)).Output()
	var kib int64
	var minutes, seconds float64
	if _, err := fmt.Sscanf(string(out), "%d %f:%f", &kib, &minutes, &seconds); err != nil {
		return Usage{}
	}
	return Usage{CPU: time.Duration((minutes*60 + seconds) * float64(time.Second)), RSS: kib << 10, PeakRSS: kib << 10}
}

// uncache leaves the page cache as it is, since only Linux can drop one file from it.
func uncache(string) error { return nil }
